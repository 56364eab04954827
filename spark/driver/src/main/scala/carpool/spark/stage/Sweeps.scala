package carpool.spark.stage

import java.nio.file.{Files, Path}
import java.util.concurrent.CompletableFuture

import scala.collection.mutable
import scala.jdk.CollectionConverters._
import scala.util.Try

import carpool.planner.Limits
import carpool.spark.stage.context.StageContext
import org.apache.spark.scheduler.carpool.Sweep

/**
 * The [[Sweep]]s over one shuffle's partitions. Jobs that users have given different priorities are
 * in different ones. See journal/sweep.md. For the loop.
 */
private[stage] final class Sweeps(from: Shuffled) {
  import Sweeps._

  private final class Band {
    val sweep = new Sweep
    val opened = new CompletableFuture[Void]
    var readers = 0
  }
  private val bands = mutable.Map.empty[Int, Band]

  /** For a stage that is about to read the partitions. */
  private def join(podContext: StageContext, priority: Int): Place = {
    val band = bands.getOrElseUpdate(priority / StageOptions.PrioritiesInBand, new Band)
    band.readers += 1
    // The first job would take all the cores, and every partition that it began would be read twice.
    if (band.readers >= from.jobs) band.opened.complete(null)
    else if (band.readers == 1) {
      val readingSeconds = from.totalBytes * from.jobs / BytesPerCpuSecond / podContext.cores
      val waitMillis =
        (1000 * readingSeconds * WaitedPart).toLong.max(MinWaitMillis).min(MaxWaitMillis)
      podContext.loop.schedule(waitMillis, () => band.opened.complete(null))
    }
    Place(from, band.sweep, band.opened, isShared = from.jobs > 1 || band.readers > 1)
  }
}

private[stage] object Sweeps {

  /**
   * @param opened completes when the stage's tasks may start
   * @param isShared whether other stages are expected to read what they read
   */
  final case class Place(
      from: Shuffled,
      sweep: Sweep,
      opened: CompletableFuture[Void],
      isShared: Boolean
  )

  /** A sweep waits for its other jobs for about this part of the least time that it could take. */
  private val WaitedPart = 0.02
  private val BytesPerCpuSecond = 20e6
  private val MinWaitMillis = 1000L
  private val MaxWaitMillis = 10000L

  /**
   * None if the page cache can keep the rows from one job to the next. Jobs then keep their own
   * order, in which some end early and give the link work.
   */
  def placeFor(podContext: StageContext, reader: StageInputs, priority: Int): Option[Place] =
    reader.shufflesRead
      .maxByOption(_.totalBytes)
      .filter(_ => priority >= 0 && reader.stage.scans.isEmpty && reader.bound.executors.isEmpty)
      .filter(from => from.shares.partitions > 1 && from.totalBytes > minBytes(podContext))
      .map(_.sweeps.join(podContext, priority))

  private def minBytes(podContext: StageContext): Long =
    Option(java.lang.Long.getLong("carpool.sweep.min.bytes")).map(_.toLong).getOrElse {
      val planned = podContext.nodes.map(node => Limits.pageCacheBytes(node.memoryBytes)).sum
      val hosts = podContext.nodes.map(_.host).distinct.size
      Limits.maxUnsweptBytes(availableBytesHere.fold(planned)(bytes => planned.min(bytes * hosts)))
    }

  /** Other programs may have taken the memory that the pool file leaves to the page cache. */
  private def availableBytesHere: Option[Long] = Try {
    Files.readAllLines(Path.of("/proc/meminfo")).asScala.collectFirst {
      case s"MemAvailable:$kibibytes kB" => kibibytes.trim.toLong << 10
    }
  }.toOption.flatten
}
