/**
 * How bytes travel between nodes: reliable {@link carpool.link.Calls} over TLS, and best-effort
 * {@link carpool.link.Frames} over UDP multicast. Both admit only holders of the {@link
 * carpool.link.PoolSecret}, and neither knows what it carries.
 */
package carpool.link;
