package carpool.spark.host

import scala.collection.concurrent.TrieMap
import scala.jdk.CollectionConverters._
import scala.util.Try
import scala.util.control.NonFatal

import carpool.metadata.index.{Demand, IndexPolicy, TableIndex}
import carpool.metadata.jobs.{FencingToken, ProgramState}
import carpool.spark.program.protocol.IndexSource
import org.apache.spark.internal.Logging

/**
 * Asks the register for one try of a program. A query is given no index that an earlier try of it
 * lacked, and so finds the map outputs which that try has left. See
 * journal/programs-hand-over-plans.md. Thread-safe.
 *
 * @param ask notes demands in the register, and gives all the indexes of their tables
 * @param list gives those of one table, and notes nothing
 * @param roomBytes blocks, and gives what the tables leave of the pod's disks
 * @param found the program's state when this try began
 * @param record changes that state. It is absent if no later try could resume this one.
 */
private[spark] final class ProgramIndexes(
    ask: Seq[Demand] => Seq[TableIndex],
    list: String => Seq[TableIndex],
    roomBytes: () => Long,
    found: ProgramState,
    record: Option[(ProgramState => ProgramState) => Unit]
) extends IndexSource
    with Logging {
  private val answered = TrieMap.from(found.indexesByQuery.asScala)

  /**
   * Blocks. Programs read only indexes by a hash, which change no byte, so they can do without if the
   * register fails.
   *
   * @param demands those of one query, at least one
   */
  override def serving(demands: Seq[Demand]): Seq[TableIndex] =
    try {
      lazy val room = roomBytes()
      val usable = ask(demands).filter { index =>
        demands.exists(it => serves(index, it) && fits(index, it, room))
      }
      record.filter(_ => demands.exists(isLarge)).fold(usable) { change =>
        val (query, names) = (demands.head.reader, usable.map(nameOf).asJava)
        val first = answered.putIfAbsent(query, names)
        if (first.isEmpty) change(_.withIndexes(query, names))
        usable.filter(it => first.forall(_.contains(nameOf(it))))
      }
    } catch {
      case NonFatal(failure) =>
        logWarning(s"${demands.head.reader} reads no index, since the register failed", failure)
        Nil
    }

  override def mayFound(demand: Demand): Boolean =
    isLarge(demand) && Try(list(demand.table)).toOption.exists(!_.exists(serves(_, demand)))

  private def serves(index: TableIndex, demand: Demand) =
    index.routing.stripes == null && index.serves(demand)

  /** A query cannot go back to its own shuffle once it has begun to build an index. */
  private def fits(index: TableIndex, demand: Demand, roomBytes: => Long) = {
    val widths = demand.widths.asScala.view.mapValues(_.toDouble)
    val own = widths.filterKeys(index.columns.contains).values.sum
    val part = if (own > 0) own / widths.values.sum else 1
    val unbuiltBytes = demand.scannedBytes * part - index.bytes
    unbuiltBytes <= 0 || ProgramIndexes.CopiesWhileBuilt * unbuiltBytes <= roomBytes
  }

  private def isLarge(demand: Demand) = demand.scannedBytes >= IndexPolicy.minTableBytes

  private def nameOf(index: TableIndex) = s"${index.table} by ${index.key.asScala.mkString(", ")}"
}

private[spark] object ProgramIndexes {

  /** Each row is in a map output, in an inbox and in a run. */
  private val CopiesWhileBuilt = 3

  /** @param mandate of the try, if a later one could resume it */
  def of(host: HostContext, found: ProgramState, mandate: Option[FencingToken]): ProgramIndexes = {
    val pool = host.pool
    new ProgramIndexes(
      demands => pool.indexes.demand(demands.asJava, System.currentTimeMillis).asScala.toList,
      pool.indexes.of(_).asScala.toList,
      () => host.roomBytes(),
      found,
      mandate.map(it => change => pool.journal.under(it).update(change(_)))
    )
  }
}
