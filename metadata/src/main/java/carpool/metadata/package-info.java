/**
 * Membership, the catalog and the job journal, in ZooKeeper. Start at {@link
 * carpool.metadata.Pool}.
 *
 * <p>From the bottom up: {@code Session} retries, {@code Writer} makes a write apply once and
 * fences it, {@code Documents} stores values of any size, and the public classes give them meaning.
 * {@link carpool.metadata.zookeeper.EmbeddedZooKeeper} is the embedded server.
 */
package carpool.metadata;
