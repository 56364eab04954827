package carpool.spark.task

import java.lang.ref.{Cleaner, Reference, SoftReference}

import scala.collection.concurrent.TrieMap

import org.apache.spark.TaskContext
import org.apache.spark.sql.catalyst.plans.physical.BroadcastMode

/**
 * The tables that this process has built from broadcast rows. Spark's memory manager does not count
 * them, so a table is held firmly only while a task uses it. Between tasks the JVM may free it if
 * memory is short, and the next task builds it again. It goes for good when Spark drops the rows.
 * Thread-safe. See journal/broadcast-tables.md.
 */
private object BroadcastTables {

  /** Joins may build tables of the same rows on different keys. */
  private type Tables = TrieMap[BroadcastMode, SoftReference[Any]]

  private val byRows = new java.util.WeakHashMap[Array[Byte], Tables]
  private val cleaner = Cleaner.create()

  def getOrBuild(rows: Array[Byte], mode: BroadcastMode)(build: => Any): Any = rows.synchronized {
    val tables = byRows.synchronized(byRows.computeIfAbsent(rows, newTables))
    val table = tables.get(mode).flatMap(kept => Option(kept.get)).getOrElse(build)
    tables(mode) = new SoftReference(table)
    // A join holds only a view of the table, which would not keep a second one from being built.
    for (task <- Option(TaskContext.get()))
      task.addTaskCompletionListener[Unit](_ => Reference.reachabilityFence(table))
    table
  }

  private def newTables(rows: Array[Byte]): Tables = {
    val tables: Tables = TrieMap.empty
    // A WeakHashMap drops a value only when the map is next used.
    cleaner.register(rows, () => tables.clear())
    tables
  }
}
