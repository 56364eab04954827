package carpool.spark.stage

import scala.collection.immutable.BitSet
import scala.concurrent.Future
import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._

import carpool.link.{Digest, Meter}
import carpool.metadata.common.Variable
import carpool.metadata.index.IndexPolicy
import carpool.spark.kept._
import carpool.spark.plan.{ByList, ByStripes, ChunkScan, IndexStage, RunOrder, Stage}
import carpool.spark.runs.Span
import carpool.spark.stage.context.StageContext
import carpool.spark.task.RowsBroadcast
import org.apache.spark.sql.catalyst.expressions.InSet
import org.apache.spark.sql.catalyst.plans.physical.{
  HashPartitioning,
  ShufflePartitionIdPassThrough
}
import org.apache.spark.sql.execution.FilterExec

/**
 * A stage whose runs are kept for later nights, with what earlier nights have left of it. It says
 * what is left to shuffle. See journal/kept-runs.md.
 *
 * @param name of the data of a shuffle of the whole stage
 * @param whole the stage, bound to all its chunks
 * @param family its name in any generation
 */
private[stage] final class KeptStage private (
    podContext: StageContext,
    name: Digest,
    whole: StageInputs,
    val family: Digest,
    val sortedBy: Seq[Int],
    val cover: RunSearch.Cover
) {
  import cover.{directory, parts, places}

  private val stage = whole.stage
  private val reused = parts.filter(_.isKept).map(_.slice)
  private val runsOf = directory.runsOf(reused)

  val spans: Map[Digest, Span] = DroppedRows.spansOf(stage.scans.head.snapshot.table, places, parts)

  def chunks: Int = parts.map(_.slice.chunks).sum

  def reusedChunks: Int = reused.map(_.chunks).sum

  val reusedBytes: Long =
    (0 until stage.partitions).iterator.flatMap(runsOf).map(_.bytes).sum

  /**
   * New rows go to the nodes that keep the old ones. Stages that are joined need no such care: they
   * are dealt alike every night, until the pod changes and their runs are copied once.
   */
  private val destinations =
    if (reused.isEmpty || !whole.destinations.isFree) whole.destinations
    else {
      val rules = ShareRules.of(podContext)
      val (usual, turns) = (whole.destinations.turns, rules.firstTurns)
      val owners = rules.deal(usual.max + 1)
      val pinned = usual.indices.map { partition =>
        val keepers = KeptPartitions.keepers(runsOf(partition)).filter(turns.contains)
        if (keepers.contains(owners(usual(partition)))) usual(partition)
        else keepers.headOption.fold(usual(partition))(turns)
      }
      whole.destinations.copy(turns = pinned, followsChunks = true)
    }

  /** Which partner of their pairs, 0 or 1, most of the runs' keepers are. */
  val keepingSide: Option[Int] = {
    val sides = podContext.pod.pairs.asScala.flatMap(_.asScala.map(_.toInt).zipWithIndex).toMap
    (0 until stage.partitions)
      .flatMap(partition => KeptPartitions.keepers(runsOf(partition)).flatMap(sides.get))
      .groupMapReduce(identity)(_ => 1)(_ + _)
      .maxByOption(_._2)
      .map(_._1)
  }

  /** The name and the inputs of tonight's shuffle, which has the slices that are not kept. */
  def fresh: Future[(Digest, StageInputs)] =
    if (reused.isEmpty && places.size == whole.count) Future.successful(name -> whole)
    else only(parts.indices.filterNot(parts(_).isKept).to(BitSet), 0 until stage.partitions)

  /** The same for a shuffle of these slices, by their positions, for at least these partitions. */
  def only(slices: BitSet, partitions: Iterable[Int]): Future[(Digest, StageInputs)] =
    podContext.background {
      val wanted = slices.iterator.flatMap(parts(_).chunks).map(places).to(BitSet)
      val part = stage.plan.session.withActive {
        val rows = stage.plan.transformUp { case scan: ChunkScan =>
          scan.copy(snapshot = scan.snapshot.only(wanted))
        }
        def sample = RowsBroadcast.decode(whole.fetched(stage.sample.get), stage.sample.get.schema)
        val id = stage.partitioning.filter(_ => partitions.size < stage.partitions).collect {
          case hash: HashPartitioning => hash.partitionIdExpression
          case striped: ByStripes => striped.partitionId(sample)
          case lanes: ShufflePartitionIdPassThrough => lanes.partitionIdExpression
          case ranges: ByList => ranges.partitionId
        }
        stage.withPlan(id.fold(rows)(it => FilterExec(InSet(it, partitions.toSet[Any]), rows)))
      }
      val inputs = whole.rebound(part, destinations)
      val own = partitions.foldLeft(Digest.hasher.putDigest(name).putDigest(part.id))(_.putLong(_))
      inputs.shares.qualify(own.finish) -> inputs
    }
}

private[spark] object KeptStage {

  /**
   * How a job's stages may use kept runs.
   *
   * @param scope stages with different ones share no runs
   * @param mayReuse if false, the stage gives up the runs of its chunks, and makes new ones
   * @param salt stages with the same one give up a run only once between them
   * @param oneOff present if its job may not be worth any new runs
   * @param isSorted whether a program, whose later stages are not known yet, has asked for sorted runs
   */
  final case class Options(
      scope: String,
      mayReuse: Boolean,
      salt: String = "",
      oneOff: Option[OneOff] = None,
      isSorted: Boolean = false
  )

  def isOn: Boolean = !Variable.CARPOOL_KEEP_RUNS.value.toScala.contains("0")

  /** Whether it shuffles a table that is large enough for anyone to want its runs kept. */
  def isCandidate(stage: Stage): Boolean =
    Keepable.applies(stage) && {
      val minBytes = if (stage.isInstanceOf[IndexStage]) 1 else IndexPolicy.minTableBytes
      stage.scans.map(_.snapshot.bytes).sum >= minBytes
    }

  /** For a candidate. It completes "it is not kept because". */
  def whyNot(stage: Stage, options: StageOptions): Option[String] =
    if (!isOn) Some("the driver was started with CARPOOL_KEEP_RUNS=0")
    else if (stage.isInstanceOf[IndexStage]) None
    else if (options.keeping.isEmpty) Some("it belongs to a recursion")
    else Keepable.whyNot(stage)

  /** The columns that the stage's runs are sorted by, if it has these readers. */
  def sortedBy(stage: Stage, readers: Seq[Stage]): Seq[Int] = {
    val order = new RunOrder(stage)
    if (stage.isInstanceOf[IndexStage] || order.suits(readers)) order.columns else Nil
  }

  /** Asks the nodes what they keep of the stage, and deletes what no later night will want. */
  private[stage] def find(
      podContext: StageContext,
      name: Digest,
      whole: StageInputs,
      options: StageOptions,
      control: Meter
  ): Future[Option[KeptStage]] = {
    import podContext.onLoop
    val stage = whole.stage
    def hasAnInputForEachChunk = whole.count == stage.scans.head.snapshot.chunks.size
    if (!isCandidate(stage) || !hasAnInputForEachChunk || whyNot(stage, options).nonEmpty)
      Future.successful(None)
    else {
      val keeping = options.keeping.getOrElse(Options("", mayReuse = true))
      val sortedBy =
        if (keeping.isSorted) new RunOrder(stage).columns
        else KeptStage.sortedBy(stage, options.readers)
      for {
        family <- podContext.background(
          Family.of(stage, whole.bound.router, whole.fetched, sortedBy, keeping.scope)
        )
        _ = freezeRouting(podContext, whole)
        found <- new RunSearch(podContext, stage, family, control).cover(keeping)
        // It reads the whole directory, which nothing else uses yet.
        kept <- podContext.background(
          new KeptStage(podContext, name, whole, family.id, sortedBy, found)
        )
      } yield Some(kept)
    }
  }

  /** Later jobs then keep the stripes or the cuts that these runs have. It does not wait, and may fail unnoticed. */
  private def freezeRouting(podContext: StageContext, whole: StageInputs): Unit =
    whole.stage match {
      case stage: IndexStage if stage.sample.nonEmpty =>
        podContext.background(
          stage.shiftFrom(whole.fetched).foreach(podContext.freezeStripes(stage.index, _))
        )
      case stage: IndexStage if !stage.index.routing.cuts.isEmpty =>
        podContext.background(podContext.freezeCuts(stage.index))
      case _ =>
    }
}
