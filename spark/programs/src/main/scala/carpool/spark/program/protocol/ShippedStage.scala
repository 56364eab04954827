package carpool.spark.program.protocol

import java.nio.ByteBuffer

import scala.collection.immutable.BitSet
import scala.jdk.CollectionConverters._

import carpool.link.Digest
import carpool.metadata.spec.StoredFile
import carpool.shuffle.tasks.Reruns
import carpool.spark.common.{Identified, Schemas}
import carpool.spark.plan.{Binder, BroadcastCost, ChunkScan, Snapshot, Stage, StageScan, ToHolders}
import carpool.spark.task.{PartitionSource, RowSource}
import org.apache.spark.SparkContext
import org.apache.spark.broadcast.Broadcast
import org.apache.spark.carpool.PackedValue
import org.apache.spark.rdd.RDD
import org.apache.spark.scheduler.carpool.ExecutorNeed
import org.apache.spark.scheduler.carpool.InputMetrics
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.catalyst.plans.physical.UnknownPartitioning
import org.apache.spark.sql.catalyst.types.DataTypeUtils
import org.apache.spark.sql.execution.SparkPlan

/**
 * A stage of an application. Its plan says only what it reads, for its code is opened in tasks.
 *
 * @param earlier by the application's numbers
 * @param datedRun present if it may read the date. It is the same for the tries that may share a date.
 * @param tenure names the program's executors, which end with its try and with their driver. It is not 0.
 */
final class ShippedStage(
    sc: SparkContext,
    val number: Long,
    spec: StageSpec,
    packed: ShippedStage.Packed,
    tables: Seq[Snapshot],
    earlier: Map[Long, Stage],
    cargo: Cargo,
    executors: Option[ExecutorNeed],
    broadcasts: Seq[BroadcastCost],
    salt: String,
    datedRun: Option[Long],
    tenure: Long,
    reply: Option[ToHolders],
    allowed: ShippedStage.Repeats
) extends Stage(
      ShippedStage.outline(spec, tables, spec.earlier.map(earlier)),
      reply.orElse(Option.when(spec.partitions > 0)(UnknownPartitioning(spec.partitions))),
      None,
      salt,
      spec.isSpreadOnPurpose
    ) {
  private val reported = sc.collectionAccumulator[(Int, Array[Byte])]
  private var isCounted = false

  /** The inputs whose updates the program has had, when an action failed before the stage's end. */
  @volatile private[protocol] var countedInputs = BitSet.empty

  /** Whether the program has had results from it under an earlier driver. */
  @volatile private[protocol] var isInherited = false

  /** Known once its news have been taken: whether it has reused a task that set static fields. */
  @volatile private[protocol] var wereStaticsSetElsewhere = false

  /** Its executors, if its tasks may count on what earlier ones have put in static fields. */
  private[protocol] def keeperOfStatics: Option[ExecutorNeed] = executors.filter(_.kind.keepsState)

  def shippedId: Digest = spec.id

  /** The broadcasts that its records may hold. */
  def heldValues: Map[String, Broadcast[PackedValue]] = cargo.values

  override def isDeterministic: Boolean = spec.isDeterministic

  /** Whether another run on the same inputs could give other rows. */
  def mayDiffer: Boolean = !spec.isDeterministic || spec.holdsFunctions || spec.mayReadTheDate

  /** An unfinished input would add too little to the program's accumulators. */
  override def mayBeSampled: Boolean = false

  /** An action runs again on purpose. Unless it reads a loaded table, it is a reducer or a save's delivery. */
  override def countsAsMaps: Boolean = !spec.isAction || tables.exists(_.partFormat.isEmpty)

  /** Whatever the action is called, the program's code in its last tasks may be sending rows. */
  override def reruns: Reruns =
    if (spec.reruns == Reruns.FREELY && spec.isAction && spec.runsUserCode) Reruns.IF_LOST
    else spec.reruns

  override def runsOnce: Boolean = spec.callsOwnFunctions && !allowed.all

  override def mayBeDuplicated: Boolean =
    reruns == Reruns.FREELY && (!runsOnce || allowed.speculation)

  /** Nobody can tell how often any other task has run, so the pool's own rules hold for those. */
  override def maxTries: Option[Int] =
    allowed.maxTries.filter(_ => spec.callsOwnFunctions || reruns != Reruns.FREELY)

  override def mayRunAnew: Boolean = spec.reruns == Reruns.FREELY

  /**
   * A file that an earlier driver had written has no memo with its updates. It may also be from an
   * earlier write of the same query, for which a function gave other rows.
   */
  override def isReusable: Boolean =
    !spec.isAction && !(spec.partitions == 0 && (spec.hasOwnAccumulators || spec.holdsFunctions))

  /** A map that has set static fields must run again in new executors, for the tasks after it. */
  override def saltIfOutdated(memos: => Seq[Array[Byte]]): Option[Long] = {
    lazy val all = memos
    val ofDate = datedRun.filter { own =>
      val current = Seq(None, Some(own)).map(ShippedStage.mark)
      !all.forall(memo => current.exists(memo.startsWith(_, InputMetrics.Bytes)))
    }
    if (keeperOfStatics.isEmpty || spec.isAction || isInherited) ofDate
    else Option.when(ofDate.nonEmpty || all.exists(hasSetStaticsElsewhere))(tenure)
  }

  private def hasSetStaticsElsewhere(memo: Array[Byte]) = memo.nonEmpty &&
    !Seq(None, Some(tenure))
      .map(ShippedStage.mark)
      .exists(memo.startsWith(_, ShippedStage.TenureAt))

  override def keepsPartitions: Boolean = spec.keepsPartitions

  override def readsSorted(from: Digest): Boolean = isOnlyReadSorted.getOrElse(from, false)

  private lazy val isOnlyReadSorted: Map[Digest, Boolean] = spec.inputs
    .flatMap(_.reads.values.collect { case read: Read.Partition => read })
    .groupMapReduce(read => earlier(read.stage).id)(_.sortedBy.nonEmpty)(_ && _)

  override def partitionsRead: Seq[Seq[(Digest, Int)]] = spec.inputs.map {
    _.reads.values.toSeq.collect {
      case Read.Partition(stage, p, _) if ToHolders.of(earlier(stage)).isEmpty =>
        earlier(stage).id -> p
    }
  }

  override def chunksRead: Seq[Seq[StoredFile]] = {
    val chunks = chunksByTable
    spec.inputs.map {
      _.reads.values.toSeq.collect { case Read.Chunk(table, name, digest) =>
        chunks(table)((name, digest))
      }
    }
  }

  private def chunksByTable =
    tables.map(_.table.chunks.asScala.map(c => (c.name, c.digest) -> c).toMap)

  override def toString: String = spec.title

  override def bind(binder: Binder): Stage.Bound = {
    val chunks = chunksByTable
    def sourceOf(read: Read): RowSource = read match {
      case Read.Chunk(table, name, digest) => binder.chunk(chunks(table)((name, digest)))
      case Read.Partition(stage, partition, sortedBy) =>
        binder.partition(earlier(stage), partition) match {
          case source: PartitionSource => source.sorted(sortedBy)
          case source => source.ensuring(_.sortedBy == sortedBy)
        }
    }
    val inputs = spec.inputs.zipWithIndex.map { case (input, index) =>
      ShippedInput(index, packed.splits(index), input.reads.transform((_, read) => sourceOf(read)))
    }
    Stage.Bound(
      new ShippedRDD(
        sc,
        packed.code,
        spec.labels,
        cargo,
        reported,
        reruns != Reruns.FREELY,
        mayBeDuplicated,
        datedRun,
        keeperOfStatics.filter(_ => spec.runsUserCode || spec.callsOwnFunctions).map(_ => tenure),
        inputs
      ),
      ShippedRDD.router(partitions, packed.router, cargo),
      broadcasts = broadcasts,
      executors = executors
    )
  }

  /**
   * What the inputs measured and added to the program's accumulators, once it has run. Each input is told of once, however many
   * holders, trials, retries and twins ran it.
   *
   * @param memos by input, of its map outputs. Those may be an earlier attempt's, and then no task ran.
   */
  def takeNews(memos: => Seq[Array[Byte]]): Option[StageNews] = synchronized {
    Option.unless(isCounted) {
      val kept = memos.zipWithIndex.collect { case (memo, input) if memo.nonEmpty => input -> memo }
      val all = (kept ++ reported.value.asScala).distinctBy(_._1).sortBy(_._1)
      val ranHere = reported.value.asScala.map(_._1).toSet
      val reused = kept.collect { case (input, memo) if !ranHere(input) => memo }
      if (reused.exists(ShippedStage.hadHooks))
        cargo.executorsWithHooks.add(ShippedStage.EarlierExecutors)
      wereStaticsSetElsewhere = reused.exists(hasSetStaticsElsewhere)
      isCounted = true
      StageNews(
        number,
        all.map { case (input, memo) => input -> memo.take(InputMetrics.Bytes) },
        uncounted(all)
      )
    }
  }

  /** For a stage that has not finished: what its finished tasks have added since the last call. */
  def takeUpdatesSoFar(): Seq[Update] = synchronized {
    val finished =
      if (isCounted) Nil else reported.value.asScala.toSeq.distinctBy(_._1).sortBy(_._1)
    val updates = uncounted(finished)
    countedInputs ++= finished.map(_._1)
    updates
  }

  private def uncounted(memos: Seq[(Int, Array[Byte])]): Seq[Update] = memos.collect {
    case (input, memo) if !countedInputs(input) && memo.length > ShippedStage.MemoHeaderBytes =>
      Update(spec.accumulators, memo.drop(ShippedStage.MemoHeaderBytes))
  }
}

object ShippedStage {

  private val TenureAt = InputMetrics.Bytes + java.lang.Long.BYTES

  /** A memo has its input's metrics, the [[marks]] of its task, and any updates to accumulators. */
  val MemoHeaderBytes: Int = TenureAt + java.lang.Long.BYTES + 1

  /** Stands for the executors of earlier drivers, among those with shutdown hooks. */
  private[protocol] val EarlierExecutors = "(an earlier driver's)"

  /**
   * What stands in the way of reusing a task's rows.
   *
   * @param datedRun the run whose date the rows may hold, if any
   * @param tenure that of its executor, if the task may have set static fields
   * @param hasHooks whether a shutdown hook may have yet to send its rows
   */
  private[protocol] def marks(
      datedRun: Option[Long],
      tenure: Option[Long],
      hasHooks: Boolean
  ): Array[Byte] = mark(datedRun) ++ mark(tenure) :+ (if (hasHooks) 1 else 0).toByte

  private def hadHooks(memo: Array[Byte]) = memo(MemoHeaderBytes - 1) != 0

  private def mark(run: Option[Long]): Array[Byte] =
    ByteBuffer.allocate(java.lang.Long.BYTES).putLong(run.getOrElse(0L)).array

  /**
   * How far the user lets the program's own functions be repeated when nothing has failed.
   *
   * @param all whether the job is restartable, or its coding is forced
   * @param speculation whether it has turned Spark's speculation on
   * @param maxTries its limit for a task that fails, if it has set one
   */
  final case class Repeats(all: Boolean, speculation: Boolean, maxTries: Option[Int])

  /** The parts of a stage's spec that may hold local data, which the spec then no longer has. */
  final case class Packed(code: HeldBytes, router: HeldBytes, splits: IndexedSeq[HeldBytes])

  private def outline(spec: StageSpec, tables: Seq[Snapshot], earlier: Seq[Stage]): SparkPlan = {
    val scans = tables.map { table =>
      ChunkScan(table, table.schema.indices, DataTypeUtils.toAttributes(table.schema))
    }
    val schema = Schemas.fromJson(spec.schemaJson)
    Outline(
      s"shipped ${spec.id}",
      DataTypeUtils.toAttributes(schema),
      scans ++ earlier.map(StageScan(_))
    )
  }

  private final case class Outline(
      identity: String,
      output: Seq[Attribute],
      children: Seq[SparkPlan]
  ) extends SparkPlan
      with Identified {
    override protected def doExecute(): RDD[InternalRow] =
      throw new IllegalStateException("only tasks open a shipped stage")

    override protected def withNewChildrenInternal(others: IndexedSeq[SparkPlan]): SparkPlan =
      copy(children = others)
  }
}
