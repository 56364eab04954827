/**
 * A stable sort that keeps rows in columns.
 *
 * <p>Rows travel in {@link carpool.spark.sort.Page}s. A {@link carpool.spark.sort.PageBuffer}
 * gathers them and sorts them in memory, {@link carpool.spark.sort.MergedPages} merges sorted
 * inputs, and {@link carpool.spark.sort.StableSorter} does both within a task's memory. The reasons
 * and measurements are in journal/stable-sort.md and journal/columnar-sort.md.
 */
package carpool.spark.sort;
