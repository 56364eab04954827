package carpool.spark.task

import scala.collection.mutable

import carpool.link.Digest
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.codegen._
import org.apache.spark.sql.catalyst.expressions.codegen.Block._
import org.apache.spark.sql.execution.{CodegenSupport, SparkPlan, UnaryExecNode}
import org.apache.spark.sql.types.{IntegerType, LongType}

/**
 * Adds the index of each row's input, and the row's number in that input, counted from 0.
 *
 * @param isRequest whether it adds the tag of the input's chunk, in place of that index
 * @param tags by input. They are filled in when its stage is bound.
 */
final case class RowNumbersExec(
    child: SparkPlan,
    isRequest: Boolean = false,
    input: Attribute = AttributeReference("input", IntegerType, nullable = false)(),
    number: Attribute = AttributeReference("row", LongType, nullable = false)(),
    tags: Option[ChunkTags] = None
) extends UnaryExecNode
    with CodegenSupport
    with StreamsRows {
  override def output: Seq[Attribute] = child.output :+ input :+ number

  override def outputOrdering: Seq[SortOrder] = child.outputOrdering

  override def producedAttributes: AttributeSet = AttributeSet(Seq(input, number))

  override def usedInputs: AttributeSet = AttributeSet.empty

  override def inputRDDs(): Seq[RDD[InternalRow]] = child.asInstanceOf[CodegenSupport].inputRDDs()

  override protected def doProduce(ctx: CodegenContext): String =
    child.asInstanceOf[CodegenSupport].produce(ctx, this)

  override def doConsume(ctx: CodegenContext, columns: Seq[ExprCode], row: ExprCode): String = {
    val index = ctx.addMutableState("int", "inputIndex")
    val count = ctx.addMutableState("long", "rowCount")
    val name =
      if (isRequest) s"${ctx.addReferenceObj("tags", tags.get)}.apply(partitionIndex)"
      else "partitionIndex"
    ctx.addPartitionInitializationStatement(s"$index = $name; $count = 0L;")
    val (ownIndex, ownNumber) = (ctx.freshName("input"), ctx.freshName("number"))
    val added = Seq(ownIndex -> IntegerType, ownNumber -> LongType).map { case (name, dataType) =>
      ExprCode(code"", FalseLiteral, JavaCode.variable(name, dataType))
    }
    s"""int $ownIndex = $index;
       |long $ownNumber = $count++;
       |${consume(ctx, columns ++ added)}""".stripMargin
  }

  override protected def doExecute(): RDD[InternalRow] = {
    val (columns, tagOf) = (output, Option.when(isRequest)(tags.get))
    child.execute().mapPartitionsWithIndex { (index, rows) =>
      val toUnsafe = UnsafeProjection.create(columns, columns)
      val (joined, added) = (new JoinedRow, new SpecificInternalRow(Seq(IntegerType, LongType)))
      added.setInt(0, tagOf.fold(index)(_(index)))
      added.setLong(1, -1)
      rows.map { row =>
        added.setLong(1, added.getLong(1) + 1)
        toUnsafe(joined(row, added))
      }
    }
  }

  override protected def withNewChildInternal(newChild: SparkPlan): SparkPlan =
    copy(child = newChild)
}

/**
 * Names a table's chunks in a request. A chunk's tag follows from its digest and not from its place, so
 * a request's kept runs outlast appends and drops.
 */
final class ChunkTags private (tags: Array[Int]) extends Serializable {
  def apply(position: Int): Int = tags(position)

  def only(positions: Iterable[Int]): ChunkTags = new ChunkTags(
    positions.iterator.map(tags).toArray
  )

  /** Gives the position of the chunk with a tag, and throws if there is none. */
  def positions: Long => Int = mutable.LongMap.from(tags.iterator.map(_.toLong).zipWithIndex)
}

object ChunkTags {

  /** No two get the same tag, not even chunks with the same bytes. The earlier one has the first choice. */
  def of(chunks: Iterable[Digest]): ChunkTags = {
    val (taken, tries) = (mutable.Set.empty[Int], mutable.Map.empty[Digest, Iterator[Int]])
    def choicesOf(chunk: Digest) = Iterator.iterate(chunk.low.toInt)(_ + (chunk.high.toInt | 1))
    def tagOf(chunk: Digest) = {
      val choices = tries.getOrElseUpdate(chunk, choicesOf(chunk))
      Iterator.continually(choices.next()).find(taken.add).get
    }
    new ChunkTags(chunks.iterator.map(tagOf).toArray)
  }
}
