package carpool.spark.task

import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.codegen.{CodegenContext, ExprCode}
import org.apache.spark.sql.execution.{BinaryExecNode, CodegenSupport, SparkPlan}
import org.apache.spark.sql.execution.joins.ShuffledJoin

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
    with CodegenSupport
    with MakesChoices {
  override def requiredChildOrdering: Seq[Seq[SortOrder]] =
    Seq(Nil, Seq(SortOrder(right.output(ReplyExec.NumberColumn), Ascending)))

  override def choices: Seq[Choice] = {
    val values = Seq(s"${requested.size} columns requested", s"${right.output.size - 3} replied")
    Seq(Choice("replies", requested.map(_.name).mkString("request for ", ", ", ""), values))
  }

  private def both = left.output ++ right.output

  private def boundOutput = BindReferences.bindReferences[Expression](output, both)

  private def boundHash = BindReferences
    .bindReference(ReplyExec.hashOf(right.output(ReplyExec.NumberColumn), requested), both)

  override protected def doExecute(): RDD[InternalRow] = {
    val (columns, hash, wantsEveryRow) = (boundOutput, boundHash, keepsRows)
    left.execute().zipPartitions(right.execute()) { (rows, sorted) =>
      val replies = new AttachExec.Replies(sorted, wantsEveryRow)
      val (project, hashOf) = (UnsafeProjection.create(columns), UnsafeProjection.create(Seq(hash)))
      val joined = new JoinedRow
      new Iterator[InternalRow] {
        override def hasNext: Boolean = {
          while (!replies.hasNext && rows.hasNext) {
            joined.withLeft(rows.next())
            replies.startRow()
          }
          if (!replies.hasNext) replies.finish()
          replies.hasNext
        }

        override def next(): InternalRow = {
          joined.withRight(if (hasNext) replies.next() else Iterator.empty.next())
          replies.addRequest(hashOf(joined).getLong(0))
          project(joined)
        }
      }
    }
  }

  override def supportCodegen: Boolean =
    !right.isInstanceOf[CodegenSupport] && !left.exists(_.isInstanceOf[ShuffledJoin])

  /**
   * Generated code has two inputs at most, and may attach several replies. So each row of its second
   * input holds all the rows of one reply, beginning with that of the topmost operator.
   */
  override def inputRDDs(): Seq[RDD[InternalRow]] = {
    val below = left.asInstanceOf[CodegenSupport].inputRDDs()
    val own = right.execute().mapPartitions(sorted => Iterator(InternalRow(sorted)))
    Seq(below.head, below.tail.foldLeft(own)(_.zipPartitions(_)(_ ++ _)))
  }

  override def needCopyResult: Boolean =
    !keepsRows || left.asInstanceOf[CodegenSupport].needCopyResult

  override def usedInputs: AttributeSet = left.outputSet

  override protected def canCheckLimitNotReached: Boolean = true

  /** The name of the generated field that has the replies. */
  private var replies: String = _

  override protected def doProduce(ctx: CodegenContext): String = {
    val kind = classOf[AttachExec.Replies].getName
    replies = ctx.addMutableState(
      kind,
      "replies",
      it => s"$it = new $kind((InternalRow) inputs[1].next(), $keepsRows);",
      true
    )
    s"""${left.asInstanceOf[CodegenSupport].produce(ctx, this)}
       |$shouldStopCheckCode
       |if ($limitNotReachedCond true) $replies.finish();""".stripMargin
  }

  override def doConsume(ctx: CodegenContext, input: Seq[ExprCode], row: ExprCode): String = {
    val reply = ctx.freshName("reply")
    val ofRow = evaluateVariables(input)
    ctx.currentVars = null
    ctx.INPUT_ROW = reply
    val replied =
      BindReferences.bindReferences[Expression](right.output, right.output).map(_.genCode(ctx))
    val ofReply = evaluateVariables(replied)
    ctx.currentVars = input ++ replied
    ctx.INPUT_ROW = null
    val (hash, columns) = (boundHash.genCode(ctx), boundOutput.map(_.genCode(ctx)))
    s"""$ofRow
       |$replies.startRow();
       |while ($replies.hasNext()) {
       |  InternalRow $reply = $replies.next();
       |  $ofReply
       |  ${hash.code}
       |  $replies.addRequest(${hash.value});
       |  ${consume(ctx, columns)}
       |}""".stripMargin
  }

  override protected def withNewChildrenInternal(rows: SparkPlan, replies: SparkPlan): SparkPlan =
    copy(left = rows, right = replies)
}

object AttachExec {

  /** Nothing that a user writes can cause it. It means a bug, or a machine that computes wrongly. */
  final class MismatchException(what: String)
      extends IllegalStateException(s"a reply does not match the rows of its chunk: $what")

  /**
   * Gives the replies to one row of a chunk after another, and verifies them. It is public because
   * generated code calls it.
   */
  final class Replies(sorted: Iterator[InternalRow], wantsEveryRow: Boolean) {
    def this(holder: InternalRow, wantsEveryRow: Boolean) =
      this(holder.get(0, null).asInstanceOf[Iterator[InternalRow]], wantsEveryRow)

    private var rowsRead, repliesRead, unmatched = 0L

    /** The reply that was read last, and the number of its row until it is taken. */
    private var ahead: InternalRow = _
    private var number = 0L
    private var isTaken = true

    def startRow(): Unit = rowsRead += 1

    /** Whether the current row has another reply. The one before is then no longer valid. */
    def hasNext: Boolean = {
      if (isTaken && sorted.hasNext) {
        ahead = sorted.next()
        number = ahead.getLong(ReplyExec.NumberColumn)
        isTaken = false
        if (number < 0) throw new MismatchException(s"there is no row $number")
      }
      !isTaken && number == rowsRead - 1
    }

    def next(): InternalRow = {
      isTaken = true
      repliesRead += 1
      if (!ahead.isNullAt(ReplyExec.ChecksumColumn))
        unmatched -= ahead.getLong(ReplyExec.ChecksumColumn)
      ahead
    }

    /** Call it for each reply, with the hash of what its row would have requested. */
    def addRequest(hash: Long): Unit = unmatched += hash

    /** Call it after the last row's replies. */
    def finish(): Unit = {
      if (hasNext || !isTaken) throw new MismatchException(s"there is no row $number")
      if (unmatched != 0) throw new MismatchException("its request had other values")
      if (wantsEveryRow && repliesRead != rowsRead)
        throw new MismatchException("a row has no reply, or two")
    }
  }
}
