/**
 * The mathematics of the coded shuffle: who stores a chunk ({@link carpool.coding.Layout}, {@link
 * carpool.coding.Chunking}), who maps it ({@link carpool.coding.Mappers}), who reduces a partition
 * ({@link carpool.coding.Ownership}), and who sends which bytes ({@link carpool.coding.Split}).
 *
 * <p>Everything here is a pure function of its arguments, so processes that start from the same
 * inputs agree without talking.
 */
package carpool.coding;
