package carpool.spark.explain

import carpool.link.Digest
import carpool.metadata.spec.StoredFile

/**
 * Chooses the chunks that stand for a table. They are spread evenly over its bytes, since its rows
 * are often in order of time, and the chunks of unequal nodes differ much in size.
 */
private object ChunkSample {
  val MinChunks = 3

  /** Large chunks are chosen more often, so a sample may be this many times its share. */
  private val MaxExcess = 2

  /**
   * The chosen chunks, each with how many times its own bytes it stands for. There is one at least.
   *
   * @param share how much of the table to take
   */
  def weights(chunks: Seq[StoredFile], share: Double): Map[Digest, Double] = {
    val wanted = (chunks.size * share).round.max(1)
    if (wanted >= chunks.size) chunks.map(_.digest -> 1.0).toMap
    else {
      val all = chunks.toIndexedSeq
      val sizes = all.map(_.bytes.toDouble)
      val ends = sizes.scanLeft(0.0)(_ + _).tail
      val meanChosenBytes = sizes.map(size => size * size).sum / ends.last
      val count = wanted.min((MaxExcess * share * ends.last / meanChosenBytes).round.max(MinChunks))
      val stepBytes = ends.last / count
      val bytesByDigest = all.groupMapReduce(_.digest)(_.bytes)(_ + _)
      (0L until count)
        .map(i => all(ends.search((i + 0.5) * stepBytes).insertionPoint).digest)
        .groupMapReduce(identity)(stepBytes / bytesByDigest(_))(_ + _)
    }
  }
}
