package carpool.spark.task

import scala.collection.mutable

import carpool.metadata.common.UserError
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.unsafe.types.UTF8String

/**
 * What scripts counted, by `group.counter`. Thread-safe.
 *
 * Counts travel among a script's lines, as rows with no key. So they are accepted, reused and
 * delivered with them, exactly once, however often the script ran. See journal/streaming.md.
 */
final class Counters {
  private val totals = mutable.TreeMap.empty[String, Long]

  def add(name: String, amount: Long): Unit = synchronized {
    if (totals.size >= Counters.Most && !totals.contains(name)) {
      throw new UserError(
        s"a job can have ${Counters.Most} counters: emit '$name' as a key instead"
      )
    }
    totals(name) = totals.getOrElse(name, 0L) + amount
  }

  def add(row: InternalRow): Unit = {
    val (amount, name) = row.getString(1).span(_ != ' ')
    add(name.tail, amount.toLong)
  }

  def toMap: Map[String, Long] = synchronized(totals.toMap)

  def toRows: Seq[InternalRow] = synchronized(totals.toSeq).map { case (name, amount) =>
    InternalRow(null, UTF8String.fromString(s"$amount $name"))
  }
}

object Counters {
  private val Most = 1000

  def isCounter(row: InternalRow): Boolean = row.isNullAt(0)
}
