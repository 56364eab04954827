package carpool.pool;

/**
 * A file that the pool must keep.
 *
 * @param owner whose it is, for messages: "table trips" or "job late_loads"
 */
public record Holding(String owner, StoredFile file) {}
