package carpool.node.store;

/**
 * How one node's disk is doing.
 *
 * @param usedBytes by blobs, transfers under way and the exchange
 * @param freeBytes what the node would still accept
 * @param missingCopies blobs that the node should hold, and lacks or has found corrupt
 * @param caughtUp whether the node, since it started, has fetched all that it lacked and could have
 */
public record StoreStats(
    long usedBytes,
    long freeBytes,
    int blobs,
    int missingCopies,
    boolean caughtUp,
    Volume volume) {}
