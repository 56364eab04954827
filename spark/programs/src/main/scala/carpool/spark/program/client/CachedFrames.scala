package carpool.spark.program.client

import carpool.spark.common.Identified
import carpool.spark.patch.{BytecodePatch, Interception}
import carpool.spark.plan.StoredTable
import carpool.spark.task.BlockScanExec
import com.google.common.cache.CacheBuilder
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.planning.PhysicalOperation
import org.apache.spark.sql.catalyst.plans.logical.{
  Filter,
  LogicalPlan,
  Project,
  SubqueryAlias,
  View
}
import org.apache.spark.sql.catalyst.plans.physical.{
  HashPartitioning,
  Partitioning,
  UnknownPartitioning
}
import org.apache.spark.sql.execution._
import org.apache.spark.sql.execution.columnar.InMemoryRelation
import org.apache.spark.sql.types.NumericType
import org.apache.spark.sql.vectorized.ColumnarBatch

/**
 * Spark keeps the list of cached DataFrames, and finds them in queries. Their rows are stages of the
 * pool's, which last until Spark's entry is garbage.
 */
private object CachedFrames extends SparkStrategy {
  private val frames = CacheBuilder.newBuilder.weakKeys.build[AnyRef, CachedFrame]()
  private val planning = ThreadLocal.withInitial(() => false)

  /** Whether this thread is planning the query that will fill a cache. */
  def isBeingPlanned: Boolean = planning.get

  override def apply(plan: LogicalPlan): Seq[SparkPlan] = plan match {
    case PhysicalOperation(projections, filters, cached: InMemoryRelation) =>
      val entry = cached.cacheBuilder
      val frame = frames.get(entry, () => new CachedFrame(PoolExec.of(entry.cachedPlan)))
      Seq(StoredTable.narrowScan(projections, filters, cached.output)(CachedScanExec(frame, _, _)))
    case _ => Nil
  }

  /**
   * A frame that only picks some of a table's rows and columns is read from the table each time. That is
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

  /** Only what no setting, clock, file or random number can change is on this list. */
  private def isPlain(cached: InMemoryRelation): Boolean = !cached.cacheBuilder.logicalPlan.exists {
    case _: StoredTable | _: SubqueryAlias | _: View => false
    case step @ (_: Project | _: Filter) => step.expressions.exists(_.exists(!isPlain(_)))
    case _ => true
  }

  private def isPlain(expression: Expression): Boolean = expression match {
    case _: AttributeReference | _: Alias | _: Literal => true
    case _: BinaryComparison | _: In | _: IsNull | _: IsNotNull | _: And | _: Or | _: Not => true
    case cast: Cast => Seq(cast.child, cast).forall(_.dataType.isInstanceOf[NumericType])
    case _ => false
  }

  /**
   * When a frame is uncached, Spark plans again each cached frame that reads it, unless that one's
   * buffers are loaded. They never are here, so this tells it about the stages in their place.
   */
  def install(): Unit = {
    Interception.around(BytecodePatch.CacheIsLoaded) { call =>
      Boolean.box(Option(frames.getIfPresent(call.receiver)).exists(_.isLoaded))
    }
    // Spark would take the size of a loaded frame from its buffers, and find it empty.
    Interception.around(BytecodePatch.CacheStatistics) {
      _.receiver.asInstanceOf[InMemoryRelation].statsOfPlanToCache
    }
    Interception.around(BytecodePatch.CachePlanning) { call =>
      val before = planning.get
      planning.set(true)
      try call.proceed()
      finally planning.set(before)
    }
  }
}

/** Each partition is computed by the first action that reads it. */
private final class CachedFrame(val plan: PoolExec) {
  @volatile private var isBound = false
  @volatile private var isWhole = false

  lazy val cache: Cache = {
    val kept =
      Application.current.actions.keep(plan.lastStageToCache, plan.isAdaptiveInSpark, () => isWhole)
    isBound = true
    kept
  }

  /** The next action that reads any partition computes them all. */
  def keepWhole(): Unit = isWhole = true

  def isLoaded: Boolean = isBound && cache.isFull
}

/** Some columns of a cached frame. */
private final case class CachedScanExec(
    @transient frame: CachedFrame,
    columns: Seq[Int],
    output: Seq[Attribute]
) extends LeafExecNode
    with Identified {
  override def identity: String =
    s"cached ${frame.plan.lastStageToCache.id} ${columns.mkString(",")}"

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
    val sources = (0 until frame.cache.partitions).map(frame.cache.source)
    BlockScanExec(output, frame.plan.schema, columns, sources).executeColumnar()
  }

  override protected def doExecute(): RDD[InternalRow] =
    throw new IllegalStateException("blocks are read as columns")
}
