package carpool.spark.program.client

import java.lang.ref.WeakReference

import scala.collection.mutable

import carpool.metadata.catalog.Table
import carpool.spark.plan.Snapshot

/**
 * The tables that this process has loaded from files, by their names. Not thread-safe.
 *
 * @param keepsAll false for a notebook's server, which may run for days. It keeps the latest copy of
 *   each source, and an earlier one only while a plan or a stage refers to its `Table`.
 */
private final class FileCopies(keepsAll: Boolean) {

  /** None for files that could not be loaded. */
  private val known = mutable.Map.empty[String, Option[FileCopies.Copy]]
  private val latest = mutable.Map.empty[String, Snapshot]

  def contains(name: String): Boolean = known.contains(name)

  /** @param source is the same for all versions of the same files */
  def getOrLoad(name: String, source: String)(load: => Option[Snapshot]): Option[Snapshot] = {
    val snapshot =
      if (known.get(name).contains(None)) None
      else known.get(name).flatten.flatMap(_.snapshot).orElse(load)
    known(name) = snapshot.map(new FileCopies.Copy(_))
    snapshot.foreach(latest(if (keepsAll) name else source) = _)
    snapshot
  }

  /** Forgets each earlier copy that nothing can read any more, once `drop` has dropped it. */
  def dropUnreachable(drop: String => Unit): Unit = {
    val earlier = known.keySet.filter(known(_).nonEmpty).toSet -- latest.values.map(_.table.name)
    if (earlier.nonEmpty) System.gc()
    for (name <- earlier if known(name).exists(_.isUnreachable)) {
      drop(name)
      known -= name
    }
  }
}

private object FileCopies {

  /** A plan may hold another snapshot of the same table, with only some of its chunks. */
  private final class Copy(of: Snapshot) {
    private val whole = new WeakReference(of)
    private val table = new WeakReference[Table](of.table)

    def snapshot: Option[Snapshot] =
      Option(whole.get).orElse(Option(table.get).map(new Snapshot(_)))

    def isUnreachable: Boolean = table.get == null
  }
}
