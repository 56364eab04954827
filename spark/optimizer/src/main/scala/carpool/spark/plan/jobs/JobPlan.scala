package carpool.spark.plan.jobs

import java.time.Instant
import java.util.UUID

import scala.collection.immutable.BitSet
import scala.jdk.CollectionConverters._
import scala.util.Random

import carpool.link.Digest
import carpool.metadata.catalog.Table
import carpool.metadata.common.{Names, UserError}
import carpool.metadata.jobs.{CodeInSql, Decisions, Job, PlanRevisions}
import carpool.spark.output.ParquetPart
import carpool.spark.plan.{
  CachedTables,
  Draft,
  FixedParts,
  JobSettings,
  KeyStripes,
  Recursion,
  Shortcuts,
  Snapshot,
  Stage,
  StageCutter,
  StoredTable
}
import carpool.spark.plan.exchanges.QueryUse
import carpool.spark.plan.rules.{HiddenRandomness, TodaysDate, UserFunctions, WithoutCodegen}
import carpool.spark.plan.sandbox.SqlSandbox
import carpool.spark.plan.text.SeedsAndClock
import carpool.spark.task.{AttachExec, PartFormat}
import org.apache.spark.sql.{classic, AnalysisException, SparkSession}
import org.apache.spark.sql.catalyst.expressions.Alias
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.trees.TreePattern.{CURRENT_LIKE, EXPRESSION_WITH_RANDOM_SEED}
import org.apache.spark.sql.catalyst.util.DateTimeUtils
import org.apache.spark.sql.execution._
import org.apache.spark.sql.execution.exchange.ShuffleExchangeExec
import org.apache.spark.sql.execution.joins.CartesianProductExec
import org.apache.spark.sql.internal.SQLConf

/**
 * A job, as far as Spark plans it.
 *
 * @param executed as Spark planned it, without code generation
 * @param prepared the same, made independent of memory
 * @param isRepeatable false if the job's own logic can give other rows each time
 * @param codeSalt part of the name of each of its stages, if it runs users' code
 * @param statements those of an SQL job, with their variables filled in
 * @param withoutReply present if a reply has taken the place of its only shuffle
 */
final class JobPlan private (
    executed: Option[SparkPlan],
    private[plan] val prepared: SparkPlan,
    val decisions: Decisions,
    val isRepeatable: Boolean,
    val format: PartFormat,
    codeSalt: Option[String] = None,
    statements: Seq[String] = Nil,
    withoutReply: Option[() => JobPlan] = None
) {

  /** The number of partitions of its shuffles: the job's own choice, or else the pool's. */
  def partitions: Int = JobPlan.partitions(prepared.session, decisions)

  /**
   * False if a script or a function may give other rows tomorrow. Another job must then not take the
   * map outputs that a failed run of this one has left.
   */
  def mayShareStages: Boolean =
    codeSalt.isEmpty && !HiddenRandomness.isIn(prepared)

  /** Whether [[stages]] can't be run as they are, and say nothing of what the recursion reads. */
  val isRecursive: Boolean = Recursion.isIn(prepared)

  /** Stripes change the order of rows, and which of them a task that reads several partitions gets. */
  def mayHaveStripes: Boolean =
    PlanRules.Stripes.isOn(prepared.conf) && isRepeatable && mayShareStages && executed.exists {
      query =>
        new FixedParts(query).allowsNewShuffles && !query.exists {
          case _: CoalesceExec | _: CartesianProductExec => true
          case _ => false
        }
    }

  private val stripes = Option(decisions.stripedKey)
    .filter(_ => mayHaveStripes)
    .flatMap(KeyStripes.find(_, partitions, prepared))

  val physical: SparkPlan = prepared.session.withActive(PlanRules.withStripes(prepared, stripes))

  /** A shuffle that a sort shares has whole rows, and so costs a job less than any request. */
  private[plan] lazy val forStripes: JobPlan = withoutReply.fold(this)(_())

  private[spark] def withStripes(key: Decisions.StripedKey): JobPlan =
    deciding(decisions.withStripedKey(key))

  /** Present if the job could read an index in place of sending a request. */
  private[plan] def givingUpItsReply: Option[JobPlan] =
    withoutReply.map(_ => forStripes.deciding(decisions.withoutReply(true)))

  private[plan] def frozenCuts: Map[String, Seq[String]] =
    decisions.cuts.asScala.view.mapValues(_.asScala.toSeq).toMap

  /** It can no longer give up its reply, so this comes after the other choices. */
  private[plan] def withCuts(more: Map[String, Seq[String]]): JobPlan =
    deciding(decisions.withCuts((frozenCuts ++ more).view.mapValues(_.asJava).toMap.asJava))

  private def deciding(changed: Decisions) =
    new JobPlan(executed, prepared, changed, isRepeatable, format, codeSalt, statements)

  /** The last of the stages that the job has by itself. */
  val stages: Stage = cut(decisions.salt)

  /**
   * Names the job's output: plans with the same name give the same bytes. The stages' ids are not
   * enough, since the rules that plan a job again also read its hints and the sorts that Spark dropped.
   */
  def outputId: String = {
    val name =
      Digest.hasher
        .putDigest(stages.id)
        .putLong(PlanRevisions.OF_JOBS.toLong)
        .putLong(partitions.toLong)
    val cuts = frozenCuts.toSeq.sortBy(_._1).flatMap { case (of, values) => of +: values }
    (statements ++ cuts).foldLeft(name)(_.putString(_)).finish.hex
  }

  /**
   * Whether a task reads shuffled partitions of different numbers. They are sent to the few nodes that
   * read them, in shares that are cut to match, so no other job can use the same map outputs.
   */
  val regroupsPartitions: Boolean = JobPlan.regroupsPartitions(physical)

  /**
   * Blocks. The last stage, once its recursions have been run: see [[Recursion]].
   *
   * @param beforeLevel may throw, to end it
   */
  def unrolled(fetch: Stage => Array[Byte], beforeLevel: () => Unit = () => ()): Stage =
    if (!isRecursive) stages
    else
      physical.session.withActive {
        def planOf(level: LogicalPlan) = {
          beforeLevel()
          physical.session.sessionState.executePlan(level).executedPlan
        }
        val whole = new Recursion(PlanRules, salted(decisions.salt), planOf, fetch).unroll(physical)
        new StageCutter(PlanRules, salted(decisions.salt), _ => None).lastStage(whole)
      }

  def cut(salt: String, shortcuts: Shortcuts = Shortcuts.Absent): Stage =
    physical.session.withActive {
      executed.filter(_ => !isRecursive) match {
        case Some(query) =>
          new Draft(PlanRules, query, salted(salt), shortcuts, stripes, frozenCuts)
            .asPlanned(physical)
        case None =>
          new StageCutter(PlanRules, salted(salt), shortcuts.in(physical)).lastStage(physical)
      }
    }

  private def salted(salt: String) = salt + codeSalt.getOrElse("")
}

object JobPlan {

  /**
   * @param assignments the commands that gave the query's variables their values
   * @param hasReadTheClock in a place that these plans no longer show
   */
  final case class Analysed(
      query: LogicalPlan,
      assignments: Seq[LogicalPlan],
      hasReadTheClock: Boolean
  )

  /** Spark itself drops hints that it does not know, so the same text runs there too. */
  private val SkewHint = """(?i)/\*\+[^*]*\bSKEW\b""".r

  /**
   * Throws [[UserError]] or Spark's own errors.
   *
   * @param decide is told which tables the job reads
   * @param seed for samples and random functions that have none of their own
   * @param clock the time that the job sees, instead of the real one
   * @param codeSalt keeps a job that runs users' code from reusing a run that had another
   * @param check sees an SQL job's analysed statements in its session, and may throw
   */
  def apply(
      root: SparkSession,
      job: Job,
      tables: Seq[Table],
      decide: Seq[Snapshot] => Decisions,
      seed: Option[Long] = None,
      clock: Option[Decisions.Clock] = None,
      codeSalt: String = "",
      check: Analysed => Unit = _ => ()
  ): JobPlan = {
    val session = root.newSession().asInstanceOf[classic.SparkSession]
    session.withActive {
      job.kind match {
        case Job.SQL | Job.PREPARE =>
          val now = clock.fold(Instant.now)(it => DateTimeUtils.microsToInstant(it.micros))
          TodaysDate.setNight(session, now)
          val fixed = new SeedsAndClock(session, seed.getOrElse(Random.nextLong()), now)
          ofSql(session, job, tables, decide, fixed, codeSalt, check)
        case Job.STREAM =>
          job.settings.forEach(JobSettings.set(session, _, _))
          ofStream(new StreamPlan(job), tables, decide, codeSalt)
        case other => throw new UserError(s"this pool can't run a job of the kind '$other'")
      }
    }
  }

  private def ofStream(
      job: StreamPlan,
      tables: Seq[Table],
      decide: Seq[Snapshot] => Decisions,
      codeSalt: String
  ) = {
    val inputs = job.inputs.map { name =>
      val table = tables.find(_.name == name).filterNot(_ => Names.isCopyOfFiles(name))
      new Snapshot(table.getOrElse(throw noSuchTable(name)))
    }
    val decisions = decide(inputs)
    val physical =
      PlanRules.beforeCutting(job.physical(inputs, partitions(SparkSession.active, decisions)))
    new JobPlan(
      None,
      physical,
      decisions,
      isRepeatable = true,
      PartFormat.Text,
      Some(codeSalt)
    )
  }

  private def ofSql(
      session: classic.SparkSession,
      job: Job,
      tables: Seq[Table],
      decide: Seq[Snapshot] => Decisions,
      fixed: SeedsAndClock,
      codeSalt: String,
      check: Analysed => Unit
  ) = {
    session.experimental.extraStrategies = Seq(StoredTable.Strategy, CachedTables.Strategy)
    session.experimental.extraOptimizations = Seq(PlanRules.AfterSparksOptimizer)
    SqlSandbox.install(session, job)
    if (CodeInSql.isAllowed(job)) session.conf.set(JobSettings.CallerKey, s"${UUID.randomUUID}")
    val script = new SqlScript(session, tables, fixed)
    job.settings.forEach(script.set(_, _))
    if (SkewHint.findFirstIn(job.text).nonEmpty) JobSettings.splitAnyHotKey(session)
    val query = analyse(session, script, job)
    check(Analysed(script.sources.last, script.sources.init.toSeq, fixed.wasNeededEarly))
    ParquetPart.check(ParquetPart.withDistinctNestedNames(query.analyzed.schema))
    val decisions = decide(tablesRead(session, query.analyzed, script.tablesNamed))
    session.conf.set(SQLConf.SHUFFLE_PARTITIONS.key, partitions(session, decisions).toLong)
    val executed = PlanRules.exchanges(query.executedPlan, QueryUse.OfAnSqlJob)
    val names = query.analyzed.output.map(_.name)
    def planOf(chosen: SparkPlan, withoutReply: Option[() => JobPlan]) = session.withActive {
      val physical = named(PlanRules.beforeCutting(chosen), names)
      new JobPlan(
        Some(named(WithoutCodegen(chosen), names)),
        physical,
        decisions,
        !script.dependsOnItsNight && script.sources.forall(isRepeatable) &&
          !TodaysDate.mayBeReadBy(physical),
        PartFormat.Parquet(ParquetPart.withDistinctNestedNames(physical.schema)),
        Option.when(script.sources.exists(UserFunctions.areCalledBy))(codeSalt),
        script.statements.toSeq,
        withoutReply
      )
    }
    val shuffles = query.executedPlan.collect { case exchange: ShuffleExchangeExec => exchange }
    if (shuffles.size > 1 || !executed.exists(_.isInstanceOf[AttachExec])) planOf(executed, None)
    else if (decisions.stripedKey != null || decisions.withoutReply)
      planOf(query.executedPlan, None)
    else planOf(executed, Some(() => planOf(query.executedPlan, None)))
  }

  /** The optimiser drops a projection that only changes the case of names, as `SELECT ID` does. */
  private def named(plan: SparkPlan, names: Seq[String]): SparkPlan =
    if (plan.output.map(_.name) == names) plan
    else ProjectExec(plan.output.lazyZip(names).map(Alias(_, _)()), plan)

  private def partitions(session: SparkSession, decisions: Decisions): Int =
    JobSettings.chosenPartitions(session).getOrElse(decisions.partitions)

  /**
   * Each with only the chunks that pruning leaves: they are what the job's size goes by. A table that
   * only an unused view names has none, but is listed, since the script cannot be planned without it.
   */
  private def tablesRead(
      session: classic.SparkSession,
      analysed: LogicalPlan,
      named: Seq[Snapshot]
  ): Seq[Snapshot] = {
    def in(plan: LogicalPlan) = CachedTables.withCachedPlans(plan).flatMap {
      _.collectWithSubqueries { case t: StoredTable => t.snapshot }
    }
    // On a copy, because the query itself must not be optimised before it has its decisions.
    lazy val pruned = in(session.sessionState.optimizer.execute(analysed.clone()))
    val read = in(analysed).map(_.table.name).toSet
    named.map { whole =>
      if (!read(whole.table.name)) whole.only(BitSet.empty)
      else if (!whole.hasFolders) whole
      else {
        val uses = pruned.filter(_.table eq whole.table)
        val rejected = uses.map(_.rejectedFolders).reduceOption(_ & _).getOrElse(Set.empty)
        whole.only(uses.foldLeft(BitSet.empty)(_ | _.places), rejected)
      }
    }
  }

  private def noSuchTable(name: String) =
    new UserError(s"${Names.NO_SUCH_TABLE}$name: see `carpool tables`, or `carpool load` it")

  /** For a stage that was cut while its job ran, and that writes files. */
  def ofStage(last: Stage, decisions: Decisions): JobPlan = {
    val isRepeatable = last.lineage.forall(_.isDeterministic)
    new JobPlan(
      None,
      last.plan,
      decisions,
      isRepeatable,
      PartFormat.Parquet(ParquetPart.withDistinctNames(last.schema))
    )
  }

  /** The last stage of one of an application's queries, which has been through [[PlanRules.exchanges]]. */
  def stagesOf(
      query: SparkPlan,
      salt: String,
      shortcuts: Shortcuts = Shortcuts.Absent
  ): Stage =
    new Draft(PlanRules, WithoutCodegen(query), salt, shortcuts)
      .asPlanned(PlanRules.beforeCutting(query))

  private[jobs] def draftOf(query: SparkPlan, frozenCuts: Map[String, Seq[String]]): Draft =
    new Draft(PlanRules, query, "", Shortcuts.Absent, None, frozenCuts)

  private[plan] def regroupsPartitions(physical: SparkPlan): Boolean = physical
    .collectWithSubqueries { case step @ (_: CoalesceExec | _: CartesianProductExec) => step }
    .exists(_.exists(_.isInstanceOf[ShuffleExchangeExec]))

  def segmentsOf(tables: Seq[Snapshot]): java.util.Map[String, java.util.List[String]] =
    tables.map(snapshot => snapshot.table.name -> snapshot.segmentIds.asJava).toMap.asJava

  private def analyse(session: classic.SparkSession, script: SqlScript, job: Job) =
    try {
      val query =
        session.sessionState.executePlan(script.prepare(job.text), CommandExecutionMode.SKIP)
      query.assertAnalyzed()
      query
    } catch {
      case e: AnalysisException if e.getCondition == "TABLE_OR_VIEW_NOT_FOUND" =>
        throw noSuchTable(e.getMessageParameters.get("relationName"))
    }

  private def isRepeatable(plan: LogicalPlan): Boolean =
    plan.deterministic && !plan.containsAnyPattern(CURRENT_LIKE, EXPRESSION_WITH_RANDOM_SEED) &&
      !HiddenRandomness.isIn(plan)
}
