package carpool.spark.plan

import scala.collection.concurrent.TrieMap

import carpool.link.Digest
import carpool.metadata.common.UserError
import carpool.metadata.spec.StoredFile
import carpool.shuffle.tasks.Reruns
import carpool.spark.common.{Identified, Settings}
import carpool.spark.operators.CheaperExpressions
import carpool.spark.plan.rules.{HiddenRandomness, KnownDeterministic, PlanFlaws, TodaysDate}
import carpool.spark.task._
import org.apache.spark.broadcast.Broadcast
import org.apache.spark.carpool.core.Internals
import org.apache.spark.rdd.RDD
import org.apache.spark.scheduler.carpool.ExecutorNeed
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.CallMethodViaReflection
import org.apache.spark.sql.catalyst.expressions.{
  Attribute,
  BindReferences,
  Expression,
  InputFileName,
  Literal,
  SparkPartitionID
}
import org.apache.spark.sql.catalyst.plans.physical._
import org.apache.spark.sql.execution._
import org.apache.spark.sql.types.StructType

/** Gives a stage the data that it names. Stages it asks about have been run, or are run now. */
trait Binder {
  def rules: StageRules

  def chunk(file: StoredFile): BlockSource
  def partition(stage: Stage, partition: Int): RowSource

  /** The blocks of a stage that has one partition. */
  def fetch(stage: Stage): Array[Byte]

  /** The same blocks, if every node has been sent them. */
  def delivered(stage: Stage): Option[JoinRows.Delivered] = None

  /** Whether a last stage's rows all go to a [[PartFormat]], and so need not be unsafe rows. */
  def writesFiles: Boolean = false

  /** Whether the stage's tasks go straight from this process to the executors. */
  def sendsBytecode: Boolean = false

  /** The stage's plan, or one that gives the same bytes with less work. */
  def planOf(stage: Stage): SparkPlan = stage.plan
}

/**
 * The operators between two exchanges. Stages with the same id give the same bytes, so one can
 * stand in for another, in any job and any attempt.
 *
 * @param partitioning of its output, or none for a job's last stage, which writes files
 * @param sample of its keys, if it is partitioned by range or by stripes
 * @param isSpreadOnPurpose false if its rows are shuffled only to bring equal or near keys together,
 *   and not because the user asked for them to be spread over the nodes
 * @param isBroadcast whether a join will read all its rows on every node
 */
class Stage(
    val plan: SparkPlan,
    val partitioning: Option[Partitioning],
    val sample: Option[Stage],
    val salt: String,
    val isSpreadOnPurpose: Boolean = true,
    val isBroadcast: Boolean = false
) {
  val schema: StructType = plan.schema

  /** The date goes with them, so that it is also in the code by which a program's stage is known. */
  private val settings = JobSettings(
    jobSettings.values ++
      TodaysDate.ofStage(plan, partitioning).map("carpool.today" -> _)
  )

  /** It is asked while the stage is being made, and so may read no field of a subclass. */
  protected def jobSettings: JobSettings = JobSettings.of(plan.session)

  val id: Digest = name(plan, salt, sample.map(_.id.hex).toSeq, PartialFunction.empty)

  private def name(
      of: SparkPlan,
      salt: String,
      more: Seq[Any],
      renamed: PartialFunction[Identified, String],
      destination: Any = partitioning.getOrElse(schema.json)
  ) = {
    val extra =
      Seq(
        Settings.Identity,
        Settings.StageGeneration,
        salt,
        destination
      ) ++ settings.identity ++ more
    Digest.parse(Fingerprint.of(of, extra, renamed).take(2 * Digest.BYTES))
  }

  /**
   * A name that covers all that [[id]] does, but the salt and the sample. It has `standIn` in place
   * of the plan, and `more` as well.
   */
  def nameWith(standIn: SparkPlan, more: Seq[Any])(
      renamed: PartialFunction[Identified, String]
  ): Digest = name(standIn, "", more, renamed)

  /** The same for some of its operators, wherever their rows go. */
  def nameOfPart(part: SparkPlan, more: Seq[Any])(
      renamed: PartialFunction[Identified, String]
  ): Digest =
    name(part, "", more, renamed, destination = "a part")

  /** A stage that shuffles other rows of the same columns to the same partitions. */
  def withPlan(other: SparkPlan): Stage =
    new Stage(other, partitioning, sample, salt, isSpreadOnPurpose)

  def mayReadTheDate: Boolean = settings.values.contains("carpool.today")

  private val runs = TrieMap.empty[Any, AnyRef]

  /** What stands for this stage's rows, the same for each key as long as its query has the stage. */
  def runFor[T <: AnyRef](key: Any)(start: => T): T =
    runs.getOrElseUpdate(key, start).asInstanceOf[T]

  def shortId: String = id.hex.take(6)

  def partitions: Int = partitioning.fold(0)(_.numPartitions)

  def isByRange: Boolean = partitioning.exists(_.isInstanceOf[RangePartitioning])

  /** Spark calls a row's file name random only so that the optimiser leaves it in its place. */
  def isDeterministic: Boolean = !HiddenRandomness.isIn(plan) &&
    plan.collect { case step => step.expressions }.flatten.forall {
      _.transform { case _: InputFileName | _: KnownDeterministic => Literal("") }.deterministic
    }

  /** Whether an input may be run once more and left unfinished, and would give the same rows. */
  def mayBeSampled: Boolean = isDeterministic && !plan.exists(_.isInstanceOf[RunsExternalCode])

  /** Whether a later try of its job may have a stage of the same name. */
  def isReusable: Boolean = true

  /** Present if its map outputs' memos show that an earlier run's rows would be other rows now. */
  def saltIfOutdated(memos: => Seq[Array[Byte]]): Option[Long] = None

  /** Whether a report has its tasks among the maps that were run or reused. */
  def countsAsMaps: Boolean = true

  /** Whether each input's rows all go to the partition of the same number, as a cache's do. */
  def keepsPartitions: Boolean = false

  /** For a stage of code, whether all of it was compiled for sorted partitions of that stage. */
  def readsSorted(from: Digest): Boolean = false

  def reruns: Reruns = Reruns.FREELY

  /**
   * Whether it calls functions of a program's that nobody has allowed to run more often than on Spark.
   * It then has no trial, no second mapper and no second writer.
   */
  def runsOnce: Boolean = false

  /** See `Work.maxTries`. */
  def maxTries: Option[Int] = None

  /** See `Work.mayBeDuplicated`. */
  def mayBeDuplicated: Boolean = reruns == Reruns.FREELY

  /** Whether all its tasks may run again, if a result was lost and then came out differently. */
  def mayRunAnew: Boolean = true

  val scans: Seq[ChunkScan] = plan.collect { case scan: ChunkScan => scan }

  /** Those of its chunks that are parts of other jobs' outputs. */
  def parts: Seq[StoredFile] = scans.map(_.snapshot).filter(_.partFormat.nonEmpty).flatMap(_.chunks)

  /** The stages whose partitions its tasks read. */
  val inputs: Seq[Stage] = plan.collect { case scan: StageScan => scan.stage }

  /** For each of its tasks' inputs, the partitions that it reads, each with the id of its stage. */
  def partitionsRead: Seq[Seq[(Digest, Int)]] = reads.map(_.flatMap(_.toOption))

  /** For each of its tasks' inputs, the chunks that it reads. */
  def chunksRead: Seq[Seq[StoredFile]] = reads.map(_.flatMap(_.left.toOption))

  private def reads = plan.session.withActive(PartitionsRead.by(plan))

  private val stripeFiles = Some(plan).collect { case files: StripeFilesExec => files }

  /** The stages of which its joins read all the rows in every task. */
  val joined: Seq[Stage] = plan.collect { case broadcast: StageBroadcast => broadcast.stage }

  /** The stages whose rows the driver needs before this one can start. */
  val fetched: Seq[Stage] =
    joined ++
      Subqueries.stagesIn(plan, partitioning) ++ sample ++ stripeFiles.flatMap(_ =>
        inputs.head.sample
      )

  /** This stage and all that it needs, each once, those needed first. */
  lazy val lineage: Seq[Stage] =
    ((fetched ++ inputs).flatMap(_.lineage) :+ this).distinctBy(_.id)

  override def toString: String = {
    val from = (scans.map(_.snapshot.toString) ++ inputs.map(_.shortId)).distinct
    // A column is shown with its table, but without the catalog and the database.
    def shown(key: Expression) = key.transform { case column: Attribute =>
      column.withQualifier(column.qualifier.takeRight(1))
    }.sql
    val to = partitioning.fold("files") {
      case hash: HashPartitioning => hash.expressions.map(shown).mkString("hash(", ", ", ")")
      case range: RangePartitioning =>
        range.ordering.map(key => shown(key.child)).mkString("range(", ", ", ")")
      case ByStripes(key, _) => s"stripes(${shown(key)})"
      case ToHolders(_, chunks, _) => s"the holders of $chunks, as a reply"
      case other =>
        plan
          .collectFirst { case spread: SpreadExec => spread.keys.map(shown) }
          .fold(s"${other.numPartitions} partition(s)")(_.mkString("lanes(", ", ", ")"))
    }
    s"${if (from.isEmpty) "values" else from.mkString(" + ")} to $to"
  }

  /** Generates the stage's code. It may take seconds, and it runs no task. */
  def bind(binder: Binder): Stage.Bound = plan.session.withActive {
    def rowsOf(stage: Stage) = RowsBroadcast.decode(binder.fetch(stage), stage.schema)
    val values = Subqueries.withValues(rowsOf)
    val withValues = Subqueries.withResults(binder.planOf(this), rowsOf)
    val broadcasts = Seq.newBuilder[BroadcastCost]
    val tables = Seq.newBuilder[Broadcast[_]]
    val withTags = withValues.transformUp {
      case numbers: RowNumbersExec if numbers.isRequest =>
        val tables = numbers.collect { case scan: ChunkScan => scan.snapshot }
        numbers.copy(tags = Some(ToHolders.Chunks(tables).tags))
      case reply: ReplyExec => reply.copy(tags = ToHolders.of(this).map(_.tags))
    }
    val bound = withTags.transformUp {
      case ChunkScan(snapshot, columns, output) =>
        val chunks = snapshot.chunks.map(binder.chunk)
        snapshot.partFormat match {
          case Some(format) => PartScanExec(output, format, columns, chunks)
          case None => BlockScanExec(output, snapshot.schema, columns, chunks, isTable = true)
        }
      case StageScan(stage, columns, output) =>
        val partitions = (0 until stage.partitions).map(binder.partition(stage, _))
        BlockScanExec(output, stage.schema, columns, partitions)
      case StageBroadcast(stage, mode, output) =>
        val blocks = binder.fetch(stage)
        val rows = binder.delivered(stage).getOrElse(new JoinRows.Enclosed(blocks))
        val sent = plan.session.sparkContext.broadcast[JoinRows](rows)
        broadcasts += new BroadcastCost(Internals.sentBytes(sent))
        tables += sent
        RowsBroadcastExec(output, new RowsBroadcast(sent, blocks, stage.schema, mode))
      case files: StripeFilesExec => files.child
      case operator: Bindable => operator.bind(binder.chunk)
    }
    PlanFlaws.requireNone("Binding", PlanFlaws.inAStage(stripeFiles.fold(plan)(_.child), bound))
    val output =
      if (partitioning.nonEmpty) StageOutput.Shuffle
      else if (binder.writesFiles) StageOutput.Files
      else StageOutput.Rows
    val rows = binder.rules.compiled(bound, output, binder.sendsBytecode)
    val keys = partitioning.map(Subqueries.inKeys(_)(values))
    val route = router(keys, sample.map(rowsOf))
    val cuts =
      stripeFiles.fold[FileCuts](FileCuts.OneForEachInput)(_.cuts(rowsOf(inputs.head.sample.get)))
    Stage.Bound(
      Stage.withAnInput(settings.around(rows)),
      route,
      broadcasts.result(),
      tables.result(),
      cuts,
      executors
    )
  }

  /** A Java method that a job calls may change anything in its JVM. */
  private def executors: Option[ExecutorNeed] =
    plan.session.conf.getOption(JobSettings.CallerKey).map(ExecutorNeed.forJavaCalls).filter { _ =>
      val keys = partitioning.collect { case expression: Expression => expression }
      (plan.flatMap(_.expressions) ++ keys)
        .exists(_.exists(_.isInstanceOf[CallMethodViaReflection]))
    }

  private def router(keys: Option[Partitioning], samples: Option[Array[InternalRow]]): Router =
    keys match {
      case Some(hash: HashPartitioning) =>
        val id = BindReferences.bindReference(hash.partitionIdExpression, plan.output)
        Router.ByExpression(partitions, CheaperExpressions.in(id))
      case Some(direct: ShufflePartitionIdPassThrough) =>
        val id = BindReferences.bindReference(direct.partitionIdExpression, plan.output)
        Router.ByExpression(partitions, id)
      case Some(range: RangePartitioning) =>
        val order = BindReferences.bindReferences(range.ordering, plan.output)
        Router.byRange(partitions, order, samples.get)
      case Some(grouped: KeyGroupedPartitioning) =>
        val bound = BindReferences.bindReferences(grouped.expressions, plan.output)
        Router.ByValues(partitions, bound, grouped.uniquePartitionValues)
      case Some(striped: ByStripes) =>
        val id = BindReferences.bindReference(striped.partitionId(samples.get), plan.output)
        Router.ByExpression(partitions, id)
      case Some(direct: DirectPartitioning) =>
        Router.ByExpression(
          partitions,
          BindReferences.bindReference(direct.partitionId, plan.output)
        )
      case Some(SinglePartition | _: RoundRobinPartitioning) | None => Router.InTurn(partitions)
      case Some(_) if keepsPartitions => Router.ByExpression(partitions, SparkPartitionID())
      case Some(other) => throw new UserError(s"Carpool can't shuffle by $other")
    }
}

object Stage {

  /**
   * The partitions of `rows` are the stage's inputs.
   *
   * @param joinTables the broadcasts that were made for this stage alone
   * @param executors none if its tasks run in the resident executors
   */
  final case class Bound(
      rows: RDD[InternalRow],
      router: Router,
      broadcasts: Seq[BroadcastCost] = Nil,
      joinTables: Seq[Broadcast[_]] = Nil,
      cuts: FileCuts = FileCuts.OneForEachInput,
      executors: Option[ExecutorNeed] = None
  ) {

    /** Frees the executors' copies. A task that is still running can fetch them again. */
    def unpersistBroadcasts(): Unit = joinTables.foreach(_.unpersist(blocking = false))
  }

  /** A stage needs one, if only to write its empty output. */
  def withAnInput(rows: RDD[InternalRow]): RDD[InternalRow] =
    if (rows.getNumPartitions > 0) rows else rows.context.parallelize(Seq.empty[InternalRow], 1)
}
