package carpool.metadata.membership;

/**
 * A daemon that a command has decided to stop. The record outlasts that command's session, because
 * a command that is paused or cut off may stop the node at any later time.
 *
 * @param startedAtMillis tells the daemon from the node's later ones
 */
public record PendingRestart(int node, long startedAtMillis) {}
