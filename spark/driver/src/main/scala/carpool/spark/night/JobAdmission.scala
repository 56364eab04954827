package carpool.spark.night

import scala.collection.mutable
import scala.jdk.CollectionConverters._
import scala.jdk.FutureConverters._

import carpool.link.Digest
import carpool.planner.Limits
import carpool.spark.plan.Stage
import carpool.spark.stage.StageRuns

/** Says whether the pod's disks and heaps have room for one more job. For the loop. */
private[spark] final class JobAdmission(podContext: NightContext, runs: StageRuns) {
  import JobAdmission.Demand
  import podContext.onLoop

  private val disks = new DiskAdmission[Digest]

  /** By job, what each of its shuffles of a table takes. A program's are not known. */
  private val demands =
    mutable.Map.empty[Submission, Map[Stage, Demand]].withDefaultValue(Map.empty)

  /** By job, how many chunks each of its stages reads. */
  private val inputs =
    mutable.Map.empty[Submission, Map[Digest, Double]].withDefaultValue(Map.empty)

  private val exempted = mutable.Set.empty[Submission]

  /** @param coding the r that the user forced, or 0 */
  def add(job: Submission, last: Stage, coding: Int): Unit = {
    inputs(job) =
      last.lineage.map(it => it.id -> it.scans.map(_.snapshot.chunks.size.toDouble).sum).toMap
    demands(job) = last.lineage.init
      .filter(_.scans.nonEmpty)
      .map { stage =>
        val layouts =
          stage.scans.flatMap(_.snapshot.table.segments.asScala).flatMap(_.layouts.asScala)
        val r = if (coding > 0) coding else layouts.map(_.r).maxOption.getOrElse(1)
        // A row is in each map output, and in an inbox and a run on each node that receives it.
        val receivers = if (podContext.pod.pairs.isEmpty || r == 2) 1 else 2
        stage -> Demand(
          NightPlan.shuffledBytes(stage) * (r + 2 * receivers),
          MemoryAdmission.pieceBytes(stage, r, podContext.nodes.size)
        )
      }
      .toMap
  }

  /** For a job that will be refused as soon as it starts. Its user should not wait for that. */
  def exempt(job: Submission): Unit = exempted += job

  def remove(job: Submission): Unit = {
    demands -= job
    inputs -= job
    exempted -= job
  }

  /** Nothing waits for the answers, since a node may never give one. */
  def measureDisks(): Unit = {
    val cores = podContext.cores.toDouble
    val repairShare = Limits.repairRoomShare(podContext.spec.failureDomainCount)
    for (node <- podContext.nodes; stats <- podContext.store.stats(node.id).asScala) {
      // The file system may have less room than the node's budget does.
      val budgetBytes = node.diskBytes.min(stats.usedBytes + stats.freeBytes)
      val freeBytes = stats.freeBytes - (repairShare * budgetBytes).toLong
      disks.recordFree(node.id, freeBytes.max(0), node.cores / cores)
    }
  }

  /** @param isUrgent whether it may start however many jobs are running, if their bytes leave room */
  def admits(job: Submission, running: Seq[Submission], isUrgent: Boolean): Boolean =
    exempted(job) || {
      val daemonHeapBytes = podContext.nodes.map(it => Limits.daemonHeapBytes(it.memoryBytes)).sum
      val memory = new MemoryAdmission(Runtime.getRuntime.maxMemory, daemonHeapBytes)
      memory.fitsTheDriver(inputs(job), running.map(inputs), isUrgent) &&
      memory.fitsTheDaemons(heapBytes(job), running.map(heapBytes)) &&
      disks.admits(diskBytes(job), running.map(diskBytes), runs.isReady(_: Digest))
    }

  def mayExceed(job: Submission, roomBytes: Long): Boolean =
    demands(job).keys.exists(NightPlan.shuffledBytes(_) > roomBytes / 2)

  private def heapBytes(job: Submission) = demands(job).map { case (stage, demand) =>
    stage.id -> demand.heapBytes
  }

  private def diskBytes(job: Submission) = demands(job).map { case (stage, demand) =>
    stage.id -> demand.diskBytes
  }
}

private[spark] object JobAdmission {
  private final case class Demand(diskBytes: Double, heapBytes: Double)
}
