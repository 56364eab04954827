package carpool.spark.task

import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.execution.{BinaryExecNode, SparkPlan}

/**
 * Joins a chunk's rows with their replies, by the rows' numbers. A row comes out once for each of its
 * replies, so one that has none is dropped.
 *
 * The task fails, before its output is kept, unless the rows that got replies have the very values
 * that the owners were sent for them.
 *
 * @param output some columns of either side
 * @param requested as in the [[ReplyExec]]
 * @param keepsRows whether each row has exactly one reply
 * @param left the rows as they were numbered for the request
 * @param right the rows of a [[ReplyExec]], sorted by their numbers
 */
final case class AttachExec(
    output: Seq[Attribute],
    requested: Seq[Attribute],
    keepsRows: Boolean,
    left: SparkPlan,
    right: SparkPlan
) extends BinaryExecNode
    with MakesChoices {
  override def requiredChildOrdering: Seq[Seq[SortOrder]] =
    Seq(Nil, Seq(SortOrder(right.output(ReplyExec.NumberColumn), Ascending)))

  override def choices: Seq[Choice] = {
    val values = Seq(s"${requested.size} columns requested", s"${right.output.size - 3} replied")
    Seq(Choice("replies", requested.map(_.name).mkString("request for ", ", ", ""), values))
  }

  override protected def doExecute(): RDD[InternalRow] = {
    val both = left.output ++ right.output
    val hash = ReplyExec.hashOf(right.output(ReplyExec.NumberColumn), requested)
    val (boundOutput, boundHash) =
      (BindReferences.bindReferences(output, both), BindReferences.bindReference(hash, both))
    val wantsEveryRow = keepsRows
    left.execute().zipPartitions(right.execute()) { (rows, replies) =>
      new AttachExec.Attached(rows, replies, boundOutput, boundHash, wantsEveryRow)
    }
  }

  override protected def withNewChildrenInternal(rows: SparkPlan, replies: SparkPlan): SparkPlan =
    copy(left = rows, right = replies)
}

object AttachExec {

  /** Nothing that a user writes can cause it. It means a bug, or a machine that computes wrongly. */
  final class MismatchException(what: String)
      extends IllegalStateException(s"a reply does not match the rows of its chunk: $what")

  private final class Attached(
      rows: Iterator[InternalRow],
      replies: Iterator[InternalRow],
      output: Seq[Expression],
      hash: Expression,
      wantsEveryRow: Boolean
  ) extends Iterator[InternalRow] {
    private val project = UnsafeProjection.create(output)
    private val hashOf = UnsafeProjection.create(Seq(hash))
    private val joined = new JoinedRow
    private var rowsRead = 0L
    private var repliesRead = 0L
    private var unmatched = 0L

    override def hasNext: Boolean = replies.hasNext || {
      if (unmatched != 0) throw new MismatchException("its request had other values")
      // The rows may have had replies attached before, which are verified only at their end.
      rowsRead += rows.foldLeft(0L)((count, _) => count + 1)
      if (wantsEveryRow && repliesRead != rowsRead)
        throw new MismatchException("a row has no reply, or two")
      false
    }

    override def next(): InternalRow = {
      val reply = replies.next()
      val number = reply.getLong(ReplyExec.NumberColumn)
      while (rowsRead <= number) {
        if (!rows.hasNext) throw new MismatchException(s"there is no row $number")
        joined.withLeft(rows.next())
        rowsRead += 1
      }
      joined.withRight(reply)
      repliesRead += 1
      unmatched += hashOf(joined).getLong(0)
      if (!reply.isNullAt(ReplyExec.ChecksumColumn))
        unmatched -= reply.getLong(ReplyExec.ChecksumColumn)
      project(joined)
    }
  }
}
