package carpool.spark.host

import scala.collection.concurrent.TrieMap
import scala.jdk.CollectionConverters._
import scala.util.control.NonFatal

import carpool.metadata.Pool
import carpool.metadata.index.{Demand, IndexPolicy, TableIndex}
import carpool.metadata.jobs.{FencingToken, ProgramState}
import org.apache.spark.internal.Logging

/**
 * Asks the register for one try of a program. A query is given no index that an earlier try of it
 * lacked, and so finds the map outputs which that try has left. See
 * journal/programs-hand-over-plans.md. Thread-safe.
 *
 * @param ask notes demands in the register, and gives all the indexes of their tables
 * @param found the program's state when this try began
 * @param record changes that state. It is absent if no later try could resume this one.
 */
private[spark] final class ProgramIndexes(
    ask: Seq[Demand] => Seq[TableIndex],
    found: ProgramState,
    record: Option[(ProgramState => ProgramState) => Unit]
) extends Logging {
  private val answered = TrieMap.from(found.indexesByQuery.asScala)

  /**
   * Blocks. Programs read only indexes by a hash, which change no byte, so they can do without if the
   * register fails.
   *
   * @param demands those of one query, at least one
   */
  def serving(demands: Seq[Demand]): Seq[TableIndex] =
    try {
      val usable =
        ask(demands).filter(it => it.routing.stripes == null && demands.exists(it.serves))
      val isLarge = demands.exists(_.scannedBytes >= IndexPolicy.minTableBytes)
      record.filter(_ => isLarge).fold(usable) { change =>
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

  private def nameOf(index: TableIndex) = s"${index.table} by ${index.key.asScala.mkString(", ")}"
}

private[spark] object ProgramIndexes {

  /** @param mandate of the try, if a later one could resume it */
  def of(pool: Pool, found: ProgramState, mandate: Option[FencingToken]): ProgramIndexes =
    new ProgramIndexes(
      demands => pool.indexes.demand(demands.asJava, System.currentTimeMillis).asScala.toList,
      found,
      mandate.map(it => change => pool.journal.under(it).update(change(_)))
    )
}
