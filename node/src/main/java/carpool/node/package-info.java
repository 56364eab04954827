/**
 * A node: the {@link carpool.node.Daemon}, and the store of content-addressed blobs in which it
 * keeps chunks and output files. Other processes reach the store through {@link
 * carpool.node.store.StoreClient} and {@link carpool.node.client.Uploader}.
 */
package carpool.node;
