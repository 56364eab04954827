package carpool.spark.stage

import java.time.Instant
import java.time.temporal.ChronoUnit

import scala.concurrent.duration._
import scala.jdk.CollectionConverters._
import scala.jdk.FutureConverters._
import scala.jdk.OptionConverters._

import carpool.link.Digest
import carpool.metadata.common.Variable
import carpool.metadata.jobs.JobRecord
import carpool.shuffle.protocol.Eviction
import carpool.shuffle.retention.StageRetention
import carpool.shuffle.retention.StageRetention.Verdict
import carpool.spark.stage.context.StageContext

/**
 * Carries out what [[StageRetention]] decides: deletes stages from the nodes and the journal, and
 * tells the nodes which stages are in use and how long to keep the others.
 *
 * @param inUse the names of the data of the stages that running jobs have claimed
 * @param evictable those of them that the nodes may treat as unused
 */
private[spark] final class UnusedStages(
    podContext: StageContext,
    inUse: () => Seq[Digest],
    evictable: () => Seq[Digest]
) {
  import UnusedStages._
  import podContext.onLoop

  private val retention = new StageRetention(KeptFor.toMillis)
  private var isSweepDue = false
  private var periodicSweeps = 0L

  /** @param isResuming whether a job of an earlier driver's may have stages left to find */
  def follow(records: Seq[JobRecord], isResuming: Boolean): Unit = {
    val ofFailedJobs = records.filter(_.state.endedShort).flatMap(_.stages.asScala).map(_.id)
    retention.recordJobs(ofFailedJobs.toSet.asJava, isResuming)
  }

  /**
   * Records that one job has stopped using a stage. Returns true if its data should be passed to
   * [[delete]] once the job's outcome is in the journal.
   */
  def release(stage: Digest, mayTryAgain: Boolean, usersLeft: Int): Boolean = {
    val verdict = retention.release(stage, mayTryAgain, usersLeft)
    if (verdict == Verdict.KEEP) sweepSoon()
    verdict == Verdict.DELETE
  }

  /** Deletes the data of these stages, unless it is still wanted. */
  def delete(stages: Seq[Digest]): Unit = {
    val unwanted = retention.deletable(stages.asJava, inUse().toSet.asJava).asScala
    if (unwanted.nonEmpty) podContext.pod.drop(false, unwanted.asJava)
    if (unwanted.size < stages.size) sweepSoon()
    podContext.background(
      unwanted.foreach(podContext.stageJournal.forget)
    )
  }

  private def pinned = inUse().diff(evictable()).asJava

  /** Call it when a stage that is kept has gone out of use. */
  def sweepSoon(): Unit = if (!isSweepDue) {
    isSweepDue = true
    podContext.loop.execute { () =>
      isSweepDue = false
      podContext.pod.sweeper.sweep(pinned, retention.keepMillis)
    }
  }

  /** Now and then this also forgets the accepted checksums of the stages that no node has kept. */
  def sweepPeriodically(): Unit = {
    periodicSweeps += 1
    if (periodicSweeps % SweepsBetweenListings != 0) sweepSoon()
    else
      for {
        journalled <- podContext.background(podContext.stageJournal.stages())
        listed <- podContext.pod.sweeper.sweepAndList(pinned, retention.keepMillis).asScala
        kept <- listed.toScala
      } {
        val stale = journalled -- kept.asScala -- inUse()
        podContext.background(stale.foreach(podContext.stageJournal.forget))
      }
  }
}

private[spark] object UnusedStages {
  private val SweepsBetweenListings = 6

  /** By default long enough to look into a failure, and to run other jobs meanwhile. */
  val KeptFor: FiniteDuration = Variable.CARPOOL_KEEP_STAGES_SECONDS.value.toScala
    .flatMap(_.toIntOption)
    .fold(1.day)(_.max(1).seconds)

  /** A sentence for each reason that nodes had to evict a stage. */
  def explain(
      podContext: StageContext,
      stage: String,
      evictions: Seq[(Integer, Eviction)]
  ): Seq[String] =
    evictions.groupBy(_._2.getReason).toSeq.sortBy(_._1.ordinal).map { case (reason, same) =>
      val (node, first) = same.minBy(_._2.getAtMillis)
      val nodes = podContext.pod.name(node) + (if (same.size > 1) s" and ${same.size - 1} more"
                                               else "")
      val at = Instant.ofEpochMilli(first.getAtMillis).truncatedTo(ChronoUnit.SECONDS)
      val why = reason match {
        case Eviction.Reason.DISK => "the disk needed the room"
        case Eviction.Reason.MEMORY => "the daemon had too many unused stages to keep in memory"
        case _ => s"no job had used them for ${KeptFor.toCoarsest}"
      }
      s"an earlier attempt's map outputs for '$stage' were given up on $nodes at $at, because $why"
    }
}
