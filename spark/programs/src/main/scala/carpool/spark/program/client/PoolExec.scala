package carpool.spark.program.client

import java.util.UUID

import carpool.metadata.index.Demand
import carpool.spark.plan.{ChunkScan, Recursion, Shortcuts, Stage}
import carpool.spark.plan.exchanges.{QueryUse, Replies}
import carpool.spark.plan.jobs.{AdaptivePlanner, Choices, JobPlan, PlanRules}
import carpool.spark.program.client.reads.IndexReads
import carpool.spark.program.protocol.{IndexSource, Request}
import org.apache.spark.sql.catalyst.plans.physical.HashPartitioning
import carpool.spark.plan.rules.UserFunctions
import org.apache.spark.carpool.core.Internals
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.plans.physical.UnspecifiedDistribution
import org.apache.spark.sql.execution._
import org.apache.spark.sql.execution.command.{DataWritingCommandExec, ExecutedCommandExec}
import org.apache.spark.sql.execution.datasources.WriteFilesExec
import org.apache.spark.sql.execution.datasources.v2.V2CommandExec
import org.apache.spark.sql.execution.exchange.{Exchange, ShuffleExchangeLike}
import org.apache.spark.sql.execution.python.EvalPythonUDTFExec

/**
 * A whole query, which is cut into stages like a SQL job's. Its RDD is that of its last stage, so
 * whatever the program then does with the rows happens in that stage's tasks.
 *
 * @param isWritten whether its rows are only saved, so that no code of the program sees its partitions
 */
private final case class PoolExec(@transient query: SparkPlan, isWritten: Boolean = false)
    extends SparkPlan {
  override val output: Seq[Attribute] = query.output

  /** Where Spark looks for what `observe()` found. They never run. */
  @transient override val children: Seq[SparkPlan] =
    ObserveExec.shown(query.collectWithSubqueries { case observer: ObserveExec => observer }) ++
      query.collectWithSubqueries { case cached: CachedScanExec =>
        cached.frame.plan.children
      }.flatten

  override protected def withNewChildrenInternal(others: IndexedSeq[SparkPlan]): SparkPlan = this

  override def innerChildren: Seq[SparkPlan] = Seq(query)

  override protected def stringArgs: Iterator[Any] = Iterator.empty

  /**
   * Whether Spark would by default run this query with adaptive execution, which computes the whole of
   * each cache that it reads. These are the rules of its `InsertAdaptiveSparkPlan`.
   */
  @transient lazy val isAdaptiveInSpark: Boolean = query.exists {
    case _: Exchange => true
    case cached: CachedScanExec => cached.frame.plan.isAdaptiveInSpark
    case step =>
      step.subqueries.nonEmpty || step.requiredChildDistribution.exists(
        _ != UnspecifiedDistribution
      )
  }

  @transient lazy val lastStage: Stage = adapted(keepsLayout = false)

  /** For a cache, whose readers were planned to rely on its partitioning if that is by a key. */
  @transient lazy val lastStageToCache: Stage =
    adapted(keepsLayout = query.outputPartitioning.isInstanceOf[HashPartitioning])

  private def adapted(keepsLayout: Boolean): Stage = {
    val last = Internals.withSpareIds(sparkContext) {
      val adaptive = AdaptivePlanner(planned, keepsLayout).await(Application.current.actions.fetch)
      Application.current.listener.foreach(_.notePlan(withExchanges))
      adaptive
    }
    // A program has no recorded plan from which its report could take these.
    Choices.explain(last).foreach(text => Application.current.host(Request.Note(text)))
    last
  }

  @transient private lazy val planned: Stage = {
    if (isAdaptiveInSpark)
      query
        .collectWithSubqueries { case cached: CachedScanExec => cached.frame }
        .foreach(_.keepWhole())
    // Queries share the stages whose ids are equal, but a function may give each of them other rows.
    val own = Option.when(UserFunctions.areIn(query))(UUID.randomUUID)
    val salt = (Shipper.settingsOf(session) ++ own).mkString
    def planOf(level: LogicalPlan) =
      PoolExec.inside(session.sessionState.executePlan(level).executedPlan)
    val recursion = new Recursion(PlanRules, salt, planOf, Application.current.actions.fetch)
    session.withActive {
      val shortcuts = indexReads
      JobPlan.stagesOf(recursion.unroll(withExchanges), salt, shortcuts)
    }
  }

  /** Files that have changed are read in place, and so have no index. */
  private def indexReads: Shortcuts = {
    val application = Application.current
    val source = new IndexSource {
      private lazy val mayAsk = !hasChangedFiles
      override def serving(demands: Seq[Demand]) =
        if (mayAsk) application.host(Request.AskForIndexes(demands)) else Nil
      override def mayFound(demand: Demand) =
        mayAsk && application.host(Request.MayFoundAnIndex(demand))
    }
    if (!application.launch.takesPlans) Shortcuts.Absent
    else
      IndexReads.of(
        application.job.name,
        withExchanges,
        source,
        application.actions.fetch,
        isWritten
      ) { table =>
        application.host(Request.MayCodeWithoutFunctions(table.bytes))
      }
  }

  private def hasChangedFiles: Boolean = Application.current.fileTables
    .changesTo(query.collect { case scan: ChunkScan => scan.snapshot })
    .nonEmpty

  /**
   * The query with Carpool's exchanges. It keeps no reply if its files have changed, since a reply needs
   * the very chunks that the request came from. No rule may ask that, for the asking can fail.
   */
  @transient lazy val withExchanges: SparkPlan = {
    val use = QueryUse(isOnlySaved = isWritten, isObserved = children.nonEmpty)
    val planned = session.withActive(PlanRules.exchanges(query, use))
    Replies
      .originalOf(planned)
      .filter(_ => hasChangedFiles)
      .getOrElse(planned)
  }

  def asWritten: PoolExec = session.withActive(copy(isWritten = true))

  override protected def doExecute(): RDD[InternalRow] =
    Application.current.actions.bind(lastStage).rows

  private var wasCollected = false

  /** All the rows of which a limit takes the first or the last. */
  @transient private lazy val unlimited = session.withActive(PoolExec(query.children.head))

  /**
   * Spark looks for the first or last rows in one partition, and in more only if it has too few. It
   * finds the top rows without a shuffle, and so reads its files each time.
   */
  override def executeCollect(): Array[InternalRow] = query match {
    case CollectLimitExec(limit, _, offset) =>
      Application.current.actions.withOneVersionOfFiles {
        (if (limit < 0) unlimited.executeCollect() else unlimited.executeTake(limit)).drop(offset)
      }
    case CollectTailExec(limit, _) =>
      Application.current.actions.withOneVersionOfFiles(unlimited.executeTail(limit))
    case _: TakeOrderedAndProjectExec
        if wasCollected && !query.exists(_.isInstanceOf[ShuffleExchangeLike]) =>
      session.withActive(PoolExec(query)).executeCollect()
    case _ =>
      wasCollected = true
      super.executeCollect()
  }
}

private object PoolExec {
  def around(plan: SparkPlan, isWritten: Boolean = false): SparkPlan = plan match {
    case _: LocalTableScanExec | _: CommandResultExec | _: ExecutedCommandExec => plan
    case _: V2CommandExec | _: DataWritingCommandExec | _: WriteFilesExec =>
      plan.mapChildren(around(_, isWritten = true))
    case _ =>
      // Its subqueries were prepared first, as queries of their own.
      PoolExec(
        adapted(plan).transformAllExpressions { case subquery: ExecSubqueryExpression =>
          subquery.withNewPlan(subquery.plan.mapChildren(inside).asInstanceOf[BaseSubqueryExec])
        },
        isWritten
      )
  }

  /** Even for local rows, which [[around]] leaves to this process. */
  def of(plan: SparkPlan): PoolExec = plan match {
    case whole: PoolExec => whole
    case rows => rows.session.withActive(PoolExec(rows))
  }

  private def adapted(plan: SparkPlan): SparkPlan = plan.transformUp {
    case stock: CollectMetricsExec => ObserveExec.of(stock)
    case function: EvalPythonUDTFExec => UnlessEmptyExec(function)
  }

  def inside(plan: SparkPlan): SparkPlan = plan match {
    case PoolExec(query, _) => query
    case other => other
  }
}
