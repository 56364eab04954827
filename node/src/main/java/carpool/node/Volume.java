package carpool.node;

/**
 * The file system that a node's blobs are on. Nodes of one host may share it, and then cannot all
 * have the room that each of them reports.
 *
 * @param device tells it from the host's others
 */
public record Volume(long device, long freeBytes) {}
