package carpool.node.store;

/**
 * The file systems that a node's blobs are on. Nodes of one host may share them, and then cannot
 * all have the room that each of them reports.
 *
 * @param device tells the first of them from the host's others
 */
public record Volume(long device, long freeBytes) {}
