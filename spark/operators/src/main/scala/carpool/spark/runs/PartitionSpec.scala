package carpool.spark.runs

import carpool.link.Digest
import carpool.shuffle.protocol.{Messages, PartitionHandle, RunKey}

/**
 * What a task needs to know to read one reduce partition.
 *
 * @param slot which of the share's partitions it is, as a `BlockDecoder` is told
 * @param sharePartitions the partitions of its share, by slot; or only itself, if it is to be divided alone
 * @param jobs how many read its stage
 * @param sortedBy the columns that the reader gets its rows in order of, ascending and with nulls
 *   first. Rows that are equal in them, or all rows if there are none, come in the order of the
 *   stage's inputs.
 * @param kept present if its runs are kept for later nights
 * @param stripeShift present if its sorted runs are to be cut at the edges of stripes of this width
 */
final case class PartitionSpec(
    share: PartitionHandle,
    partition: Int,
    slot: Int,
    sharePartitions: Seq[Int],
    shareBytes: Long,
    jobs: Int,
    sortedBy: Seq[Int] = Nil,
    kept: Option[KeptSlices] = None,
    stripeShift: Option[Int] = None
) {

  /**
   * For a shuffle that has the rows of only these partitions. A share with any other must not be divided
   * as a whole, since that would keep empty runs under the other's name.
   */
  def amongOnly(shuffled: Int => Boolean): PartitionSpec =
    if (sharePartitions.forall(shuffled)) this else copy(sharePartitions = Seq(partition))
}

/**
 * Consecutive chunks of a table, whose rows have runs of their own.
 *
 * @param id covers the names of all its chunks, in order
 * @param firstChunk the digest of the first
 */
final case class Slice(id: Digest, firstChunk: Digest, chunks: Int) {
  def keyIn(partition: Int): RunKey =
    RunKey.newBuilder.setPartition(partition).setSlice(Messages.bytes(id)).build
}

/** A table's chunks from a slice's first to its last. If the table has these, it has the slice's rows. */
final case class Span(chunks: Int, hash: Long)

object Span {
  def of(chunks: Seq[Digest]): Span =
    Span(chunks.size, chunks.foldLeft(Digest.hasher)(_.putDigest(_)).finish.low)
}

/**
 * The slices whose rows make up a partition, each once and in the table's order.
 *
 * @param family names what the stage makes of any chunk
 * @param stage the id of the stage that reads the table tonight
 * @param slices each with the first of its inputs in tonight's shuffle, or none if the shuffle has
 *   left it out because its runs were kept
 * @param spans by the id of each slice that is shuffled tonight
 */
final case class KeptSlices(
    family: Digest,
    stage: Digest,
    slices: Seq[(Slice, Option[Int])],
    spans: Map[Digest, Span]
) {

  /** The name in the file of a slice's runs, so that no other file can pass for it. */
  def fileName(slice: Slice, partition: Int): Digest =
    Digest.hasher.putDigest(family).putDigest(slice.id).putLong(partition).finish
}
