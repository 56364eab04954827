package carpool.spark.night

import scala.concurrent.Future
import scala.jdk.CollectionConverters._
import scala.jdk.FutureConverters._
import scala.jdk.OptionConverters._

import carpool.metadata.jobs.JobRecord
import carpool.metadata.jobs.JobRecord.State
import carpool.metadata.journal.Recomputation
import carpool.metadata.spec.StoredFile

/**
 * Looks into a failure that another pod or node might cure. None would if the job's own files, or
 * the outputs that it needs, are out of reach. See journal/out-of-reach.md.
 */
private[spark] final class LostInputRecovery(podContext: NightContext) {
  import LostInputRecovery._
  import podContext.{onLoop, pool}

  /** Has the outputs that are out of reach made again, if that would let the job go on. */
  def restore(name: String, plannedChunks: Seq[StoredFile]): Future[Verdict] = for {
    (job, needed, live) <- podContext.background {
      val job = pool.journal.job(name).get.job
      val needed = job.needs.values.asScala.toSeq.distinct.sorted.map(pool.journal.job(_).get)
      (job, needed, pool.membership.live)
    }
    (complete, pending) = needed.partition(_.runState == State.COMPLETE)
    (shipped, outputs) <- missing(job.files, live)
      .zip(
        Future.traverse(complete)(other => missing(other.output.files, live).map(_.map(other -> _)))
      )
    verdict <- podContext.background {
      val lost = outputs.flatten
      val reasons = shipped.map(file => s"${whereIs(file)}, and it came with the job") ++
        lost.flatMap { case (other, file) =>
          Recomputation
            .obstacle(pool, other)
            .toScala
            .map(why => s"it needs the output of ${other.job.name}, but ${whereIs(file)}, and $why")
        }
      if (reasons.nonEmpty) Hopeless(s"${reasons.head}. $Remedy")
      else {
        lost.foreach { case (other, file) =>
          makeAgain(other, s"$name needs it, and ${whereIs(file)}")
        }
        def stored = pool.holdings.all.asScala.map(_.file)
        if (lost.isEmpty && pending.isEmpty && !anyHasMoved(plannedChunks, stored, live)) InReach
        else Coming
      }
    }
  } yield verdict

  /**
   * One of the files of which no holder has an intact copy to show. A member that does not answer may
   * have one, for this driver may be the one that is cut off.
   */
  private def missing(
      files: java.util.List[StoredFile],
      live: java.util.Set[Integer]
  ): Future[Option[StoredFile]] = {
    def isShown(file: StoredFile) = {
      val answers = file.holders.asScala.toSeq.map { node =>
        podContext.store
          .verify(node, file.digest)
          .asScala
          .map(_.booleanValue)
          .recover(_ => live.contains(node))
      }
      Future.find(answers)(identity).map(_.nonEmpty)
    }
    val blobs = files.asScala.toSeq.filter(_.bytes > 0)
    Future.traverse(blobs)(isShown).map(blobs.zip(_).collectFirst { case (file, false) => file })
  }

  private def makeAgain(other: JobRecord, reason: String): Unit =
    if (pool.journal.recompute(other))
      pool.journal.logs.append(other.job.name, s"its output is being made again: $reason")

  private def whereIs(file: StoredFile) = Recomputation.describeLoss(pool.spec, file)
}

private[spark] object LostInputRecovery {
  sealed trait Verdict

  /** The failure had another cause. */
  case object InReach extends Verdict

  /** The job should be planned again: its chunks have moved, or jobs that it needs are running again. */
  case object Coming extends Verdict

  final case class Hopeless(reason: String) extends Verdict

  /** Whether a chunk has lost all the holders that the plan knows, but was copied in time. */
  def anyHasMoved(
      chunks: Seq[StoredFile],
      stored: => Iterable[StoredFile],
      live: java.util.Set[Integer]
  ): Boolean = {
    def isHeld(file: StoredFile) = file.holders.asScala.exists(live.contains)
    // Another file with the same bytes is no help: a new plan would still name the stranded one.
    def key(file: StoredFile) = (file.name, file.digest)
    val stranded = chunks.filterNot(isHeld).map(key).toSet
    stranded.nonEmpty && stored.exists(file => stranded(key(file)) && isHeld(file))
  }

  private val Remedy = "Bring one back with `carpool up` if you can, and run the night again."
}
