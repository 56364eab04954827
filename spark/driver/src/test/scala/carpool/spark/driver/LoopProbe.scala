package carpool.spark.driver

import java.lang.management.ManagementFactory
import java.util.concurrent.CompletableFuture

import scala.collection.mutable
import scala.concurrent.duration._
import scala.jdk.CollectionConverters._
import scala.util.Try

import com.sun.management.GarbageCollectorMXBean

/**
 * Asks a driver's loop a question every few milliseconds, and keeps the longest time between two
 * answers. That includes the garbage collector's pauses.
 */
private[spark] final class LoopProbe(podContext: PodContext) {
  private val threads = ManagementFactory.getThreadMXBean
  private val loop = CompletableFuture.supplyAsync(() => Thread.currentThread, podContext.loop).join
  private val startNanos = System.nanoTime
  private var answeredNanos = startNanos
  @volatile private var longestNanos = 0L
  @volatile private var longestCpuNanos = 0L
  @volatile private var heapBytes = 0L

  @volatile private var longSilences = 0
  @volatile private var longestPauseMillis = 0L

  private def cpuNanos = threads.getThreadCpuTime(loop.getId)

  private def whereTheLoopIs = loop.getStackTrace
    .filter(_.getClassName.startsWith("carpool."))
    .distinctBy(_.getFileName)
    .take(5)
    .map(frame => s"${frame.getFileName}:${frame.getLineNumber}")
    .mkString(" < ")

  podContext.every(5) {
    val cpuBefore = cpuNanos
    val answer = CompletableFuture.runAsync(() => (), podContext.loop)
    val places = mutable.Buffer.empty[String]
    while (Try(answer.get(50, MILLISECONDS)).isFailure) places += whereTheLoopIs
    val cpuMillis = (cpuNanos - cpuBefore) / 1000000
    if (cpuMillis > 500) {
      val mostly = places.groupBy(identity).toSeq.sortBy(-_._2.size).take(3).map(_._1)
      println(
        s"The loop worked for $cpuMillis ms on end, mostly in:${mostly.map("\n  " + _).mkString}"
      )
    }
    val nowNanos = System.nanoTime
    longestNanos = longestNanos.max(nowNanos - answeredNanos)
    if (nowNanos - answeredNanos > 1.second.toNanos) longSilences += 1
    answeredNanos = nowNanos
    val pauses = ManagementFactory.getPlatformMXBeans(classOf[GarbageCollectorMXBean]).asScala
    for (collector <- pauses; last <- Option(collector.getLastGcInfo))
      longestPauseMillis = longestPauseMillis.max(last.getDuration)
    longestCpuNanos = longestCpuNanos.max(cpuNanos - cpuBefore)
    val pools = ManagementFactory.getMemoryPoolMXBeans.asScala.filter(_.getName.contains("Old"))
    heapBytes = heapBytes.max(pools.map(_.getUsage.getUsed).sum)
  }

  podContext.every(60000)(println(report())) // A large run takes many minutes.

  def report(): String =
    s"In ${(System.nanoTime - startNanos) / 1000000000} s the loop worked for ${cpuNanos / 1000000} ms. " +
      s"It was deaf for at most ${longestNanos / 1000000} ms, and for ${longestCpuNanos / 1000000} ms " +
      s"by its own work. It was deaf for over a second $longSilences times. The longest pause for " +
      s"garbage took $longestPauseMillis ms. The old generation held at most ${heapBytes >> 20} MB, garbage included."
}
