package carpool.spark.program.protocol

import scala.collection.mutable

/**
 * Tells when the host may release a program's stages, which it knows by their numbers. A program forgets
 * the stages before a checkpoint, but a lost part of the checkpoint is made again from them. Thread-safe.
 */
private final class StageHolds {
  private val earlier = mutable.Map.empty[Long, Seq[Long]]

  /** One for the program, and one for each unreleased stage that reads it. */
  private val holds = mutable.Map.empty[Long, Int].withDefaultValue(0)

  def add(stage: Long, reads: Seq[Long]): Unit = synchronized {
    earlier(stage) = reads
    (stage +: reads).foreach(holds(_) += 1)
  }

  /** Ends the program's hold. Returns the stages that nothing holds any more, the readers first. */
  def forget(stage: Long): Seq[Long] = synchronized {
    val (free, ending) = (Seq.newBuilder[Long], mutable.Queue(stage).filter(earlier.contains))
    while (ending.nonEmpty) {
      val next = ending.dequeue()
      if (holds.updateWith(next)(_.map(_ - 1).filter(_ > 0)).isEmpty) {
        free += next
        ending ++= earlier.remove(next).getOrElse(Nil)
      }
    }
    free.result()
  }
}
