package org.apache.spark.scheduler.carpool

import java.io.File
import java.lang.management.ManagementFactory

import scala.collection.mutable
import scala.concurrent.duration._
import scala.util.Try

import _root_.carpool.link.Threads
import com.sun.management.HotSpotDiagnosticMXBean
import org.apache.spark.SparkEnv
import org.apache.spark.memory.{MemoryConsumer, MemoryManager, MemoryMode, TaskMemoryManager}

/**
 * Lets a node's executors share the memory of one. Each may grow to nearly all of it, so each gives
 * way while the others work: its sorts and hash tables get what they would if all the node's tasks
 * ran in it, and its collector keeps the heap small. One that is idle gives its heap back. A resident
 * executor that is alone does none of this. See journal/program-executors.md.
 *
 * @param board a folder in which each executor has an empty file, named by its pid and its tasks
 */
private final class SharedMemory(board: File, memory: MemoryManager, isResident: Boolean) {
  import SharedMemory._

  private val pid = ProcessHandle.current.pid
  private var notice = Option.empty[File]
  private val standIns = mutable.Stack.empty[StandIn]
  private var shrinksAt = IdleBeforeShrinking.fromNow
  private var shrunkBytes = IdleHeapBytes
  private var isTight = false

  def look(ownTasks: Int): Unit = {
    val others = tasksOfOthers
    val isShared = !isResident || others.nonEmpty
    if (isShared) post(ownTasks)
    while (standIns.size > others.sum) standIns.pop().close()
    while (standIns.size < others.sum) standIns.push(new StandIn(memory, -2L - standIns.size))
    val heap = Runtime.getRuntime
    keepTight(
      others.sum > 0 && heap.totalMemory > heap.maxMemory / (ownTasks + others.sum) * ownTasks
    )
    if (ownTasks > 0) shrinksAt = IdleBeforeShrinking.fromNow
    else if (isShared && shrinksAt.isOverdue() && heap.totalMemory > shrunkBytes / 4 * 5) {
      keepTight(true)
      // The first collection shrinks the old generation, and the second the young one to match.
      for (_ <- 1 to 2 if heap.totalMemory > IdleHeapBytes) System.gc()
      shrunkBytes = heap.totalMemory.max(IdleHeapBytes)
    }
  }

  private def tasksOfOthers: Seq[Int] = Option(board.listFiles).toSeq.flatten.flatMap { file =>
    Some(file.getName).collect { case s"$other-$tasks" => (other.toLong, tasks.toInt) }.flatMap {
      case (`pid`, _) => None
      case (other, tasks) if ProcessHandle.of(other).isPresent => Some(tasks)
      case _ => file.delete(); None
    }
  }

  private def post(tasks: Int): Unit = {
    val next = new File(board, s"$pid-$tasks")
    if (!next.exists && !notice.exists(_.renameTo(next))) {
      board.mkdirs()
      next.createNewFile()
    }
    notice = Some(next)
  }

  private def keepTight(isWanted: Boolean): Unit = if (isTight != isWanted) {
    isTight = isWanted
    ManagementFactory
      .getPlatformMXBean(classOf[HotSpotDiagnosticMXBean])
      .setVMOption("MaxHeapFreeRatio", if (isWanted) "40" else "100")
  }
}

private object SharedMemory {
  private val LookMillis = 250L
  private val IdleBeforeShrinking = 2.seconds
  private val IdleHeapBytes = 128L << 20

  /** Spark divides its memory evenly among the tasks that hold any, so this holds one byte. */
  private final class StandIn(memory: MemoryManager, taskId: Long)
      extends MemoryConsumer(new TaskMemoryManager(memory, taskId), MemoryMode.ON_HEAP) {
    acquireMemory(1)
    def close(): Unit = freeMemory(getUsed)
    override def spill(bytes: Long, trigger: MemoryConsumer): Long = 0
  }

  def start(env: SparkEnv, isResident: Boolean)(runningTasks: () => Int): Unit = {
    // A node's temporary folders are scratch/executor and scratch/programs/ID.
    val parent = new File(sys.props("java.io.tmpdir")).getParentFile
    val board = new File(if (isResident) new File(parent, "programs") else parent, "tasks")
    // Spark makes its memory manager when the executor registers.
    lazy val shared = new SharedMemory(board, env.memoryManager, isResident)
    Threads.start(
      "shared-memory",
      () =>
        while (true) {
          Thread.sleep(LookMillis)
          if (env.memoryManager != null) Try(shared.look(runningTasks()))
        }
    )
  }
}
