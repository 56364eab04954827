/**
 * A hash aggregate whose result is that of a stable sort and a fold, whatever its memory.
 *
 * <p>Generated code packs each row's keys and arguments into a record of longs. {@link
 * carpool.spark.aggregate.Aggregation} finds the groups of a batch of such records at once, so that
 * their cache misses overlap, and has generated code update the groups' buffers in the order of the
 * rows. The Java classes here know only numbers and bytes, and the Scala classes map Spark's types
 * to those. See journal/batched-aggregate.md.
 */
package carpool.spark.aggregate;
