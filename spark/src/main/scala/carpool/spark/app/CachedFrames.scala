package carpool.spark.app

import carpool.spark.plan.{ChunkScan, Identified, StoredTable}
import carpool.spark.task.BlockScanExec
import com.google.common.cache.CacheBuilder
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.planning.PhysicalOperation
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, Project}
import org.apache.spark.sql.catalyst.plans.physical.{
  HashPartitioning,
  Partitioning,
  UnknownPartitioning
}
import org.apache.spark.sql.catalyst.trees.TreePattern.CURRENT_LIKE
import org.apache.spark.sql.execution._
import org.apache.spark.sql.execution.columnar.InMemoryRelation
import org.apache.spark.sql.vectorized.ColumnarBatch

/**
 * Spark keeps the list of cached DataFrames, and finds them in queries. Their rows are a stage of the
 * pool's, which lasts until Spark's entry is garbage.
 */
private object CachedFrames extends SparkStrategy {
  private val frames = CacheBuilder.newBuilder.weakKeys.build[AnyRef, CachedFrame]()

  override def apply(plan: LogicalPlan): Seq[SparkPlan] = plan match {
    case PhysicalOperation(projections, filters, cached: InMemoryRelation) =>
      val entry = cached.cacheBuilder
      val frame = frames.get(entry, () => new CachedFrame(PoolExec.of(entry.cachedPlan)))
      Seq(StoredTable.narrowScan(projections, filters, cached.output)(CachedScanExec(frame, _, _)))
    case _ => Nil
  }

  /**
   * A frame that only picks and computes from a table's rows is read from the table each time. That is
   * about as fast, and only a table's copies let the next shuffle be coded.
   */
  def bypassPlain(session: SparkSession)(plan: LogicalPlan): LogicalPlan = plan.transformUp {
    case cached: InMemoryRelation if isPlain(cached) =>
      val optimised = session.sessionState.optimizer.execute(cached.cacheBuilder.logicalPlan)
      // The same frame may be on both sides of a join.
      val apart = optimised.transformUpWithNewOutput { case table: StoredTable =>
        val fresh = table.newInstance()
        fresh -> table.output.zip(fresh.output)
      }
      val columns = apart.output.lazyZip(cached.output).map((a, b) => Alias(a, b.name)(b.exprId))
      Project(columns, apart)
  }

  private def isPlain(cached: InMemoryRelation): Boolean =
    !cached.cacheBuilder.logicalPlan.containsPattern(CURRENT_LIKE) &&
      !PoolExec.of(cached.cacheBuilder.cachedPlan).query.exists {
        case _: ChunkScan => false
        case step @ (_: ProjectExec | _: FilterExec) => step.expressions.exists(isWorthKeeping)
        case _ => true
      }

  private def isWorthKeeping(expression: Expression): Boolean =
    !expression.deterministic || expression.exists {
      case _: UserDefinedExpression | _: PlanExpression[_] => true
      case _ => false
    }
}

/** Computed by the first action that reads it. */
private final class CachedFrame(val plan: PoolExec) {
  lazy val stage: Shipped = Application.current.actions.keep(plan.lastStage)
}

/** Some columns of a cached frame. */
private final case class CachedScanExec(
    @transient frame: CachedFrame,
    columns: Seq[Int],
    output: Seq[Attribute]
) extends LeafExecNode
    with Identified {
  override def identity: String = s"cached ${frame.plan.lastStage.id} ${columns.mkString(",")}"

  override def supportsColumnar: Boolean = true

  /** A frame that was cached by a key need not be shuffled by that key again. */
  override val outputPartitioning: Partitioning = {
    val renamed = AttributeMap(columns.map(frame.plan.output).zip(output))
    frame.plan.query.outputPartitioning match {
      case hash: HashPartitioning if hash.references.forall(renamed.contains) =>
        hash.copy(expressions = hash.expressions.map(_.transform { case a: Attribute =>
          renamed(a)
        }))
      case _ => UnknownPartitioning(0)
    }
  }

  override protected def stringArgs: Iterator[Any] = Iterator(output)

  override protected def doExecuteColumnar(): RDD[ColumnarBatch] = {
    val sources = (0 until frame.stage.partitions).map(Wanted.partition(frame.stage, _))
    BlockScanExec(output, frame.plan.schema, columns, sources).executeColumnar()
  }

  override protected def doExecute(): RDD[InternalRow] =
    throw new IllegalStateException("blocks are read as columns")
}
