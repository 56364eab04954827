package carpool.spark.runs

import java.lang.ref.SoftReference
import java.nio.file.Path

import scala.collection.mutable
import scala.concurrent.duration._

import carpool.planner.Limits
import org.apache.spark.scheduler.carpool.Tasks

/**
 * Holds the bytes of run files that one task has read for the tasks that follow it in a sweep. It uses
 * only memory that Spark has no use for, and the collector may take any page back. The bytes are not
 * trusted: each task verifies its records, wherever they came from. Thread-safe. See journal/sweep.md.
 *
 * @param roomBytes how much it may hold just now
 */
private final class RunPages(roomBytes: () => Long, maxIdle: FiniteDuration = 10.seconds) {
  import RunPages._

  private final class Page(val size: Int) {
    private var bytes = new SoftReference[Array[Byte]](null)

    /** Tasks that come while it is being read wait for that. */
    def get(read: => Array[Byte]): Array[Byte] = synchronized {
      Option(bytes.get).getOrElse {
        val fresh = read
        bytes = new SoftReference(fresh)
        fresh
      }
    }
  }

  /** One task's use of a file. */
  final class Reader private[RunPages] (path: Path, fileBytes: Long, mayAdd: Boolean)
      extends AutoCloseable {
    private val file = RunPages.this.synchronized {
      val known = if (mayAdd) Some(files.getOrElseUpdate(path, new HeldFile)) else files.get(path)
      known.foreach(_.readers += 1)
      known
    }

    /**
     * The page that has this position, and where in the file it starts. It is None if the caller
     * must read the disk for itself.
     *
     * @param read gives so many bytes from a position
     */
    def pageAt(position: Long)(read: (Long, Int) => Array[Byte]): Option[(Long, Array[Byte])] =
      file.filter(_ => position < fileBytes).flatMap { held =>
        val start = position - position % PageBytes
        val size = (fileBytes - start).min(PageBytes).toInt
        val room = if (mayAdd) roomBytes() else 0
        val page = RunPages.this.synchronized {
          val isCurrent = files.get(path).contains(held)
          if (mayAdd && isCurrent && !held.pages.contains(start) && makeRoom(room - size)) {
            held.pages(start) = new Page(size)
            usedBytes += size
          }
          held.pages.get(start).filter(_.size == size)
        }
        page.map(start -> _.get(read(start, size)))
      }

    override def close(): Unit = RunPages.this.synchronized {
      for (held <- file) {
        held.readers -= 1
        held.expiry = maxIdle.fromNow
      }
    }
  }

  private final class HeldFile {
    val pages = mutable.LongMap.empty[Page]
    var readers = 0
    var expiry: Deadline = maxIdle.fromNow
  }

  /** In the order in which they were first opened, which is the order of the sweep. */
  private val files = mutable.LinkedHashMap.empty[Path, HeldFile]
  private var usedBytes = 0L

  def bytes: Long = synchronized(usedBytes)

  /** @param mayAdd false if no other task is expected to read the file */
  def open(path: Path, fileBytes: Long, mayAdd: Boolean): Reader =
    new Reader(path, fileBytes, mayAdd)

  /** Its open readers go on from the disk. */
  def forget(path: Path): Unit = synchronized {
    for (held <- files.remove(path)) {
      usedBytes -= held.pages.values.map(_.size.toLong).sum
      held.pages.clear()
    }
  }

  /** Gives back what nobody has read lately, and whatever the tasks have come to need. */
  def shrink(): Unit = if (synchronized(files.nonEmpty)) {
    val room = roomBytes()
    synchronized {
      files.filter { case (_, it) => it.readers == 0 && it.expiry.isOverdue() }.keys.foreach(forget)
      if (!makeRoom(room)) while (usedBytes > room && files.nonEmpty) forget(files.head._1)
    }
  }

  /**
   * Only files that are closed make way. A partition that is too large thus keeps its first pages,
   * where dropping the oldest would leave the next task none that it needs.
   */
  private def makeRoom(maxBytes: Long): Boolean = {
    def closed = files.collectFirst { case (path, held) if held.readers == 0 => path }
    while (usedBytes > maxBytes && closed.nonEmpty) forget(closed.get)
    usedBytes <= maxBytes
  }
}

private object RunPages {
  val PageBytes: Int = 128 << 10

  /** What it leaves unused lets tasks grow between two calls of `shrink`. */
  val OfThisProcess = new RunPages(() => Limits.sweepBytes(Tasks.unusedMemoryBytes))
}
