package carpool.spark.program.protocol

import java.nio.ByteBuffer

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
 */
final class ShippedStage(
    sc: SparkContext,
    number: Long,
    spec: StageSpec,
    packed: ShippedStage.Packed,
    tables: Seq[Snapshot],
    earlier: Map[Long, Stage],
    cargo: Cargo,
    executors: Option[ExecutorNeed],
    broadcasts: Seq[BroadcastCost],
    salt: String,
    datedRun: Option[Long],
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

  /** Known once its news have been taken. The second is true if such a task's rows were reused. */
  @volatile private[protocol] var mayHaveSetStatics, wereStaticsSetElsewhere = false

  /** Whether its tasks may count on what earlier ones have put in static fields. */
  private[protocol] def keepsStatics: Boolean = executors.exists(_.kind.keepsState)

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

  override def saltIfOutdated(memos: => Seq[Array[Byte]]): Option[Long] = datedRun.filter { own =>
    val current = Seq(None, Some(own)).map(ShippedStage.dateMark)
    !memos.forall(memo => current.exists(memo.startsWith(_, InputMetrics.Bytes)))
  }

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
      if (reused.exists(ShippedStage.hasMark(ShippedStage.HookBit)))
        cargo.executorsWithHooks.add(ShippedStage.EarlierExecutors)
      if (keepsStatics) {
        val hasStatics = ShippedStage.hasMark(ShippedStage.StaticsBit) _
        mayHaveSetStatics = all.map(_._2).exists(hasStatics)
        wereStaticsSetElsewhere = reused.exists(hasStatics)
      }
      isCounted = true
      val updates = all.map(_._2.drop(ShippedStage.MemoHeaderBytes)).filter(_.nonEmpty)
      StageNews(
        number,
        all.map { case (input, memo) => input -> memo.take(InputMetrics.Bytes) },
        updates.map(Update(spec.accumulators, _))
      )
    }
  }
}

object ShippedStage {

  /** A memo has its input's metrics, a [[dateMark]], a [[jvmMark]] and any updates to accumulators. */
  val MemoHeaderBytes: Int = InputMetrics.Bytes + java.lang.Long.BYTES + 1

  /** Stands for the executors of earlier drivers, among those with shutdown hooks. */
  private[protocol] val EarlierExecutors = "(an earlier driver's)"

  private val HookBit = 1
  private val StaticsBit = 2

  /**
   * What a task may have left in its executor.
   *
   * @param hasHooks whether a shutdown hook may have yet to send its rows
   * @param hasStatics whether the program's classes have static fields that may change
   */
  private[protocol] def jvmMark(hasHooks: Boolean, hasStatics: Boolean): Array[Byte] =
    Array(((if (hasHooks) HookBit else 0) | (if (hasStatics) StaticsBit else 0)).toByte)

  private def hasMark(bit: Int)(memo: Array[Byte]) = (memo(MemoHeaderBytes - 1) & bit) != 0

  /** @param run the one whose date the rows may hold, if any */
  private[protocol] def dateMark(run: Option[Long]): Array[Byte] =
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
