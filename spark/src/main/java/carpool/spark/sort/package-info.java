/**
 * A stable external sort for Spark's rows. Start at {@link carpool.spark.sort.StableSorter}; the
 * reasons and measurements are in journal/stable-sort.md.
 */
package carpool.spark.sort;
