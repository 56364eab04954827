package carpool.spark.driver

import java.time.Instant
import java.time.temporal.ChronoUnit

import scala.concurrent.duration._
import scala.jdk.CollectionConverters._
import scala.jdk.FutureConverters._
import scala.jdk.OptionConverters._

import carpool.link.Digest
import carpool.pool.{JobRecord, Variable}
import carpool.shuffle.protocol.Eviction

/**
 * The driver's side of the rule that stage files are a cache. It tells the nodes which stages are in
 * use, and they keep the others for a job that is started again, until their time is up or a disk
 * needs the room. See journal/stage-cache.md.
 *
 * @param inUse the names of the data of the stages that running jobs have claimed
 */
private final class UnusedStages(cluster: StageContext, inUse: () => Seq[Digest]) {
  import UnusedStages._
  import cluster.onLoop

  private var ofFailedJobs = Set.empty[String]
  private var mayExpire = false
  private var isSweepDue = false
  private var periodicSweeps = 0L

  /** @param isResuming whether a job of an earlier driver's may have stages left to find */
  def follow(records: Seq[JobRecord], isResuming: Boolean): Unit = {
    ofFailedJobs = records.filter(_.state.endedShort).flatMap(_.stages.asScala).map(_.id).toSet
    mayExpire = !isResuming
  }

  /** Deletes the data of these stages, unless a running job or a failed one has the same stage. */
  def delete(stages: Seq[Digest]): Unit = {
    val unwanted = stages.diff(inUse()).filterNot(stage => ofFailedJobs(stage.hex))
    if (unwanted.nonEmpty) cluster.pod.drop(false, unwanted.asJava)
    if (unwanted.size < stages.size) sweepSoon()
    cluster.background(
      unwanted.foreach(cluster.stageJournal.forget)
    )
  }

  /** Call it when a stage that is kept has gone out of use. */
  def sweepSoon(): Unit = if (!isSweepDue) {
    isSweepDue = true
    cluster.loop.execute { () =>
      isSweepDue = false
      cluster.pod.sweep(inUse().asJava, keepMillis)
    }
  }

  /** Now and then this also forgets the accepted checksums of the stages that no node has kept. */
  def sweepPeriodically(): Unit = {
    periodicSweeps += 1
    if (periodicSweeps % SweepsBetweenListings != 0) sweepSoon()
    else
      for {
        journalled <- cluster.background(cluster.stageJournal.stages())
        listed <- cluster.pod.sweepAndList(inUse().asJava, keepMillis).asScala
        kept <- listed.toScala
      } {
        val stale = journalled -- kept.asScala -- inUse()
        cluster.background(stale.foreach(cluster.stageJournal.forget))
      }
  }

  private def keepMillis = if (mayExpire) KeptFor.toMillis else 0L
}

private object UnusedStages {
  private val SweepsBetweenListings = 6

  /** By default long enough to look into a failure, and to run other jobs meanwhile. */
  private val KeptFor: FiniteDuration = Variable.CARPOOL_KEEP_STAGES_SECONDS.value.toScala
    .flatMap(_.toIntOption)
    .fold(1.day)(_.max(1).seconds)

  /** A sentence for each reason that nodes had to evict a stage. */
  def explain(
      cluster: StageContext,
      stage: String,
      evictions: Seq[(Integer, Eviction)]
  ): Seq[String] =
    evictions.groupBy(_._2.getReason).toSeq.sortBy(_._1.ordinal).map { case (reason, same) =>
      val (node, first) = same.minBy(_._2.getAtMillis)
      val nodes = cluster.pod.name(node) + (if (same.size > 1) s" and ${same.size - 1} more"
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
