package carpool.node;

/**
 * How one node's disk is doing.
 *
 * @param usedBytes by blobs, transfers under way and the exchange
 * @param freeBytes what the node would still accept
 * @param missingCopies blobs that the node should hold, and lacks or has found corrupt
 */
public record StoreStats(long usedBytes, long freeBytes, int blobs, int missingCopies) {}
