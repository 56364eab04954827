/** What a daemon measures for {@code carpool doctor}: its machine, its disk and its network. */
package carpool.node.checkup;
