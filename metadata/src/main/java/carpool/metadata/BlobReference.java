package carpool.metadata;

import carpool.metadata.spec.StoredFile;

/**
 * A file that the pool must keep.
 *
 * @param owner whose it is, for messages: "table trips" or "job late_loads"
 * @param isShipped whether it came with a job
 */
public record BlobReference(String owner, StoredFile file, boolean isShipped) {}
