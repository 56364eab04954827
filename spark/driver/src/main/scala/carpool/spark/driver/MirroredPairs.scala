package carpool.spark.driver

import java.util.concurrent.atomic.AtomicBoolean

import scala.jdk.CollectionConverters._

import carpool.coding.Family
import carpool.metadata.Pool
import carpool.shuffle.health.NodeTracker

/**
 * Tells the shuffle a pod's pairs, for as long as the pod stores a mirrored table. All of its stages
 * then deal their partitions to pairs, so that the two sides of a join meet.
 */
private[spark] final class MirroredPairs(pool: Pool, podId: Int, pod: NodeTracker) {
  private val isStale = new AtomicBoolean(true)

  pool.catalog.watch(() => isStale.set(true))
  pool.specStore.follow(_ => isStale.set(true))

  /** Call it before a stage is bound. It may block, to read the catalog. */
  def refresh(): Unit = synchronized {
    if (isStale.getAndSet(false)) {
      try pod.setPairs(pairs.map(_.map(Int.box).asJava).asJava)
      catch {
        case failure: Throwable =>
          isStale.set(true)
          throw failure
      }
    }
  }

  private def pairs: Seq[Seq[Int]] = {
    val spec = pool.spec
    val isMirrored = pool.catalog.tables.asScala.flatMap(_.segments.asScala).exists { segment =>
      segment.layoutIn(spec, podId).filter(_.family == Family.MIRRORED).isPresent
    }
    if (isMirrored) spec.pairsOf(podId).asScala.toSeq.map(_.members.asScala.toSeq.map(_.node))
    else Nil
  }
}
