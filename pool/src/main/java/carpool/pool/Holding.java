package carpool.pool;

/**
 * A file that the pool must keep.
 *
 * @param owner whose it is, for messages: "table trips" or "job late_loads"
 * @param isShipped whether it came with a job
 */
public record Holding(String owner, StoredFile file, boolean isShipped) {}
