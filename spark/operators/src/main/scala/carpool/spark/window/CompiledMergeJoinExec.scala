package carpool.spark.window

import carpool.spark.operators.{GroupSizeLimitExec, GroupSizeLimits, PagedRows, PageRowsExec}
import carpool.spark.sort.PageRow
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.BindReferences.bindReference
import org.apache.spark.sql.catalyst.expressions.codegen.{CodegenContext, ExprCode}
import org.apache.spark.sql.catalyst.plans._
import org.apache.spark.sql.execution.{CodegenSupport, ProjectExec, SparkPlan}
import org.apache.spark.sql.execution.joins.{JoinCodegenSupport, ShuffledJoin, SortMergeJoinExec}

/**
 * Gives the rows of `SortMergeJoinExec`, in its order, without making unsafe rows of either side. The
 * streamed side pushes its rows, and the buffered side's are read from pages. See journal/paged-rows.md.
 */
final case class CompiledMergeJoinExec(
    leftKeys: Seq[Expression],
    rightKeys: Seq[Expression],
    joinType: JoinType,
    condition: Option[Expression],
    isSkewJoin: Boolean,
    left: SparkPlan,
    right: SparkPlan
) extends ShuffledJoin
    with JoinCodegenSupport {

  /** It begins the names in generated code, so it cannot have Spark's "(skew=true)". */
  override def nodeName: String = "CompiledMergeJoin"

  /** The streamed side's, and then the buffered side's; or the other way round. */
  private def bySide[T](ofLeft: T, ofRight: T) =
    if (joinType == RightOuter) (ofRight, ofLeft) else (ofLeft, ofRight)

  private def streamed = bySide(left, right)._1
  private def buffered = bySide(left, right)._2

  private def sparksJoin = {
    def unsafe(side: SparkPlan) = ProjectExec(side.output, side)
    SortMergeJoinExec(leftKeys, rightKeys, joinType, condition, unsafe(left), unsafe(right))
  }

  override def outputOrdering: Seq[SortOrder] = sparksJoin.outputOrdering

  override def requiredChildOrdering: Seq[Seq[SortOrder]] = sparksJoin.requiredChildOrdering

  /** Where code is not generated, Spark's own operator does the work. */
  override protected def doExecute(): RDD[InternalRow] =
    GroupSizeLimits.guard(sparksJoin, firstIndex = 0).execute()

  override def inputRDDs(): Seq[RDD[InternalRow]] = {
    val pages = buffered.collectFirst { case rows: PageRowsExec => rows.pages() }
    // The generated code knows what the elements are.
    streamed.asInstanceOf[CodegenSupport].inputRDDs() :+ pages.get.asInstanceOf[RDD[InternalRow]]
  }

  override def needCopyResult: Boolean = true

  override protected def doProduce(ctx: CodegenContext): String =
    streamed.asInstanceOf[CodegenSupport].produce(ctx, this)

  override def doConsume(ctx: CodegenContext, input: Seq[ExprCode], row: ExprCode): String = {
    val matches = addMatches(ctx)
    val (index, end) = (ctx.freshName("index"), ctx.freshName("end"))
    val (other, isFound) = (ctx.freshName("other"), ctx.freshName("isFound"))
    val search = findKey(ctx, input, matches, s"$index = $matches.start(); $end = $matches.end();")
    val nextMatch = s"$other = $matches.at($index);\n${skipUnlessMet(ctx, input, other)}"
    def emitBoth(mayBeMissing: Boolean) = {
      val (first, second) = bySide(input, genOneSideJoinVars(ctx, other, buffered, mayBeMissing))
      consume(ctx, first ++ second)
    }
    val emit = joinType match {
      case LeftSemi | LeftAnti =>
        s"""for (; $index < $end && !$isFound; $index++) {
           |  $nextMatch
           |  $isFound = true;
           |}
           |if ($isFound == ${joinType == LeftSemi}) {
           |  ${consume(ctx, input)}
           |}""".stripMargin
      case LeftOuter | RightOuter =>
        s"""for (; $index < $end || !$isFound; $index++) {
           |  $other = null;
           |  if ($index < $end) {
           |    $nextMatch
           |  }
           |  $isFound = true;
           |  ${emitBoth(mayBeMissing = true)}
           |}""".stripMargin
      case _ =>
        s"""for (; $index < $end; $index++) {
           |  $nextMatch
           |  ${emitBoth(mayBeMissing = false)}
           |}""".stripMargin
    }
    s"""long $index = 0L, $end = 0L;
       |boolean $isFound = false;
       |${classOf[PageRow].getName} $other = null;
       |$search
       |$emit""".stripMargin
  }

  private def bufferedColumns = bySide(leftKeys, rightKeys)._2
    .map(bindReference(_, buffered.output).asInstanceOf[BoundReference])

  /** Returns the name of the field that has the [[JoinMatches]]. */
  private def addMatches(ctx: CodegenContext): String = {
    val (kind, schema) =
      (classOf[JoinMatches].getName, ctx.addReferenceObj("schema", buffered.schema))
    val keys = bufferedColumns.map(_.ordinal).mkString("new int[] {", ", ", "}")
    val needsOneRow = (joinType == LeftSemi || joinType == LeftAnti) && condition.isEmpty
    val create = s"new $kind($schema, inputs[1], $keys, ${if (needsOneRow) 1L else Long.MaxValue}L)"
    ctx.addMutableState(kind, "matches", it => s"$it = $create;", forceInline = true)
  }

  /** Moves the buffered side up to the streamed row's key. A key with a null equals no other. */
  private def findKey(
      ctx: CodegenContext,
      input: Seq[ExprCode],
      matches: String,
      whenFound: String
  ): String = {
    val streamedKeys = bySide(leftKeys, rightKeys)._1
    val (head, sign) = (ctx.freshName("head"), ctx.freshName("sign"))
    ctx.currentVars = input
    val own = streamedKeys.map(bindReference(_, streamed.output).genCode(ctx))
    ctx.currentVars = null
    ctx.INPUT_ROW = head
    val comparisons = own.lazyZip(bufferedColumns).map { (key, column) =>
      val other = column.genCode(ctx)
      s"""if ($sign == 0) {
         |  ${other.code}
         |  $sign = ${other.isNull} ? 1 : ${ctx.genComp(column.dataType, key.value, other.value)};
         |}""".stripMargin
    }
    s"""${evaluateVariables(own)}
       |while (${own.map(key => s"!${key.isNull} && ").mkString} $matches.head() != null) {
       |  ${classOf[PageRow].getName} $head = $matches.head();
       |  int $sign = 0;
       |  ${comparisons.mkString("\n")}
       |  if ($sign == 0) {
       |    $whenFound
       |  }
       |  if ($sign <= 0) break;
       |  $matches.nextKey();
       |}""".stripMargin
  }

  private def skipUnlessMet(ctx: CodegenContext, input: Seq[ExprCode], other: String): String =
    condition.fold("") { test =>
      val fields = genOneSideJoinVars(ctx, other, buffered, setDefaultValue = false)
      val read = evaluateRequiredVariables(buffered.output, fields, test.references)
      ctx.currentVars = input ++ fields
      ctx.INPUT_ROW = null
      val isMet = bindReference(test, streamed.output ++ buffered.output).genCode(ctx)
      s"""$read
         |${isMet.code}
         |if (${isMet.isNull} || !${isMet.value}) continue;""".stripMargin
    }

  override protected def withNewChildrenInternal(l: SparkPlan, r: SparkPlan): SparkPlan =
    copy(left = l, right = r)
}

/** Puts a [[CompiledMergeJoinExec]] in place of each merge join that it can stand in for. */
object CompiledMergeJoins {
  def apply(plan: SparkPlan): SparkPlan = plan.transformUp {
    case join: SortMergeJoinExec if join.conf.wholeStageEnabled && whyNot(join).isEmpty =>
      val (left, right) =
        if (join.joinType == RightOuter) (asBuffered(join.left), asStreamed(join.right))
        else (asStreamed(join.left), asBuffered(join.right))
      import join.{condition, isSkewJoin, joinType, leftKeys, rightKeys}
      CompiledMergeJoinExec(leftKeys, rightKeys, joinType, condition, isSkewJoin, left, right)
  }

  /** For `carpool explain`: a sentence for each merge join of the plan that is left to Spark. */
  def fallbacksIn(plan: SparkPlan): Seq[String] = plan.flatMap {
    case join: SortMergeJoinExec =>
      val keys = join.leftKeys.flatMap(_.references).map(_.name).mkString(", ")
      whyNot(join).map(reason => s"The join on $keys runs in Spark's operator: $reason.")
    case _ => None
  }

  private def whyNot(join: SortMergeJoinExec): Option[String] = join.joinType match {
    case FullOuter => Some("it is a full join")
    case _: ExistenceJoin => Some("it tests whether a match exists within a larger condition")
    case _ if !join.expressions.forall(_.deterministic) => Some("it is not deterministic")
    case kind =>
      (if (kind == RightOuter) join.leftKeys else join.rightKeys).collectFirst {
        case key if !CompiledWindows.equalAsBytes(key.dataType) =>
          s"it has a key of type ${key.dataType.sql}"
        case key if !key.isInstanceOf[Attribute] => "it computes or casts a key"
      }
  }

  private def asBuffered(side: SparkPlan): SparkPlan = side match {
    case limit: GroupSizeLimitExec => PagedRows.of(limit.child)
    case _ => PagedRows.of(side)
  }

  /** Generated code has two inputs at most, so a side that may have two is compiled apart. */
  private def asStreamed(side: SparkPlan): SparkPlan =
    if (side.exists(_.children.size > 1)) PagedRows.apart(side) else side
}
