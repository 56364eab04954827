/**
 * What operators see. Nothing is gathered until someone looks: an {@link
 * carpool.dashboard.SnapshotCollector} then asks ZooKeeper, the nodes and the drivers, and its
 * {@link carpool.dashboard.Snapshot} becomes the page, the saved report or the metrics.
 */
package carpool.dashboard;
