package carpool.spark.program.compat

import java.io.RandomAccessFile
import java.nio.ByteBuffer
import java.nio.file.{Files, Path}

import scala.concurrent.duration._
import scala.util.control.NonFatal

import carpool.link.Threads
import carpool.metadata.jobs.{DeposedException, ProgramTry}
import carpool.node.program.ProgramSupervisor

/**
 * Keeps a program's process from running beside the try that replaces it. The process asks the
 * journal every few seconds whether it is still the current try, and stops if it is not, or if it
 * has had no answer for [[TryLease.Length]]. A try on another node waits that long before it
 * starts. Thread-safe.
 */
final class TryLease(journal: ProgramTry, job: String) {
  import TryLease._

  /** When the latest question that the journal answered with yes was asked. */
  @volatile private var renewedAtNanos = System.nanoTime()

  /**
   * Holds the machine's uptime at the latest renewal, for the program's Python: see run_script.py.
   * It is written in place, so that a full disk does not stop the renewals.
   */
  val file: Path = Files.write(Files.createTempFile("lease", ""), new Array[Byte](8))
  private val published = new RandomAccessFile(file.toFile, "rw")

  @volatile private var isClosed = false

  /** For a process that outlives its program. */
  def close(): Unit = {
    synchronized { isClosed = true }
    published.close()
  }

  /** @param stop ends this process, and is told why */
  def watch(stop: String => Unit): Unit = {
    def unlessClosed(reason: String) = synchronized(if (!isClosed) stop(reason))
    Threads.start("try-lease-renewal", () => keepRenewing(unlessClosed))
    Threads.start("try-lease-expiry", () => awaitExpiry(unlessClosed))
  }

  /**
   * Throws unless this was the current try a moment ago. It is cheap, but after a pause it waits
   * for the journal's answer.
   */
  def requireFresh(): Unit =
    while (System.nanoTime() - renewedAtNanos > Freshness.toNanos) renew()

  private def renew(): Unit = {
    val askedAtNanos = System.nanoTime()
    val uptimeSeconds = Files.readString(Path.of("/proc/uptime")).split(' ').head.toDouble
    if (!journal.isCurrent) throw new DeposedException(job)
    renewedAtNanos = askedAtNanos
    published.synchronized {
      published.seek(0)
      published.write(ByteBuffer.allocate(8).putDouble(uptimeSeconds).array)
    }
  }

  private def keepRenewing(stop: String => Unit): Unit = while (!isClosed) {
    try renew()
    catch {
      case deposed: DeposedException => stop(deposed.getMessage)
      case NonFatal(_) => () // The lease expires if ZooKeeper stays silent.
    }
    Thread.sleep(RenewalInterval.toMillis)
  }

  /** Counts second by second, so that a pause of this process is not taken for silence. */
  private def awaitExpiry(stop: String => Unit): Unit = {
    var silence = Duration.Zero
    while (silence < Length && !isClosed) {
      val before = renewedAtNanos
      Thread.sleep(1000)
      silence = if (renewedAtNanos == before) silence + 1.second else Duration.Zero
    }
    stop(s"the program's node has not reached ZooKeeper for ${Length.toSeconds} s")
  }
}

object TryLease {

  val Length: FiniteDuration = ProgramSupervisor.LEASE.toSeconds.seconds

  /** So long after a try was deposed, it has stopped, unless its whole machine is paused. */
  val StoppedAfter: FiniteDuration = Length + 2.seconds

  private val RenewalInterval = 1.second
  private val Freshness = 3.seconds
}
