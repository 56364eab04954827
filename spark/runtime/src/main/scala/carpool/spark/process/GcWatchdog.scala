package carpool.spark.process

import java.lang.management.{ManagementFactory, MemoryType}

import scala.collection.mutable
import scala.jdk.CollectionConverters._

/**
 * Tells when a process does little but collect garbage. The JVM gives up only when 98% of its time
 * frees under 2% of its heap, and short of that a task can crawl for hours. See
 * journal/out-of-memory.md.
 */
private[spark] final class GcWatchdog {
  import GcWatchdog._

  /** The first is the latest that is old enough to compare with, if any is. */
  private val samples = mutable.Queue.empty[Sample]

  def isThrashingAfter(now: Sample): Boolean = {
    def isOldEnough(earlier: Sample) =
      now.atMillis - earlier.atMillis >= WindowMillis &&
        now.fullCollections - earlier.fullCollections >= MinFullCollections
    if (now.oldGenerationUsed < MinOldGenerationUsed || samples.size > MaxSamples) samples.clear()
    samples += now
    while (samples.size > 1 && isOldEnough(samples(1))) samples.dequeue()
    val first = samples.head
    isOldEnough(first) &&
    now.collectingMillis - first.collectingMillis >= MinShare * (now.atMillis - first.atMillis)
  }
}

private[spark] object GcWatchdog {
  private val WindowMillis = 15000
  private val MinShare = 0.85

  /** One collection of a large heap may take longer than the window. */
  private val MinFullCollections = 5

  /** Code that asks for collections is slow, but is not short of memory. */
  private val MinOldGenerationUsed = 0.8

  private val SampleMillis = 500L
  private val MaxSamples = 2000

  /** @param oldGenerationUsed the part of it that the last full collection left in use */
  final case class Sample(
      atMillis: Long,
      collectingMillis: Long,
      fullCollections: Long,
      oldGenerationUsed: Double
  )

  /** Blocks until this process is thrashing. */
  def awaitThrashing(): Unit = {
    val collectors = ManagementFactory.getGarbageCollectorMXBeans.asScala.toSeq
    val full = collectors.maxBy(_.getMemoryPoolNames.length)
    val old = ManagementFactory.getMemoryPoolMXBeans.asScala
      .filter(_.getType == MemoryType.HEAP)
      .maxBy(_.getUsage.getMax)
    def sample() = Sample(
      System.nanoTime / 1000000,
      collectors.map(_.getCollectionTime).sum,
      full.getCollectionCount,
      old.getCollectionUsage.getUsed.toDouble / old.getUsage.getMax
    )
    val watchdog = new GcWatchdog
    def isThrashing =
      try watchdog.isThrashingAfter(sample())
      catch { case _: OutOfMemoryError => false } // A task will meet that error too.
    while (!isThrashing) Thread.sleep(SampleMillis)
  }
}
