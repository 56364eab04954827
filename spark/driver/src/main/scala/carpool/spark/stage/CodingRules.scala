package carpool.spark.stage

import scala.jdk.CollectionConverters._

import carpool.coding.{Batch, Family, Layout, MirroredPadding}
import carpool.metadata.spec.NodeSpec
import carpool.planner.Prices
import carpool.spark.plan.{Stage, ToHolders}

/** Which r suits a stage in a pod of these nodes. See journal/choosing-r.md. */
private[spark] final class CodingRules(nodes: Seq[NodeSpec]) {
  import CodingRules._

  private val cores = nodes.map(_.cores).sum

  val keyShares: java.util.Map[Integer, java.lang.Double] =
    nodes.map(node => Int.box(node.id) -> Double.box(node.cores.toDouble / cores)).toMap.asJava

  /** Work is dealt by cores, so the disks that are slowest for each core set the pod's pace. */
  def prices(linkBytesPerSecond: Double): Prices = {
    val speeds = nodes.flatMap(node => Option(node.diskBytesPerSecond).map(_.toDouble / node.cores))
    new Prices(linkBytesPerSecond, cores, speeds.minOption.fold(Double.PositiveInfinity)(_ * cores))
  }

  /**
   * The choice, unless it takes a trial.
   *
   * @param layout the one with most copies among its chunks'
   * @param forced the user's r, or 0
   */
  def withoutTrial(
      stage: Stage,
      layout: Option[Layout],
      tableBytes: Long,
      forced: Int,
      hasMulticast: Boolean,
      prices: Prices
  ): Option[Coding] = {
    def uncoded(reason: String) = Some(Coding.uncoded(reason))
    if (ToHolders.of(stage).nonEmpty) uncoded(Reply)
    else if (layout.isEmpty) uncoded(whyNoCopies(stage))
    else if (stage.partitions == 1) uncoded("all its rows go to one node")
    else if (forced == 1) uncoded("--coding 1")
    else if (layout.get.r == 1) uncoded("its table was loaded with --coding 1")
    else if (forced > 1) Some(Coding(choices(layout.get).filter(_ <= forced).max, None))
    else if (!hasMulticast) uncoded("this network has no multicast")
    else if (!stage.isDeterministic) uncoded("its replicas might differ")
    else if (prices.isTooSmallToCode(tableBytes.toDouble)) uncoded(Small)
    else if (stage.runsOnce) uncoded(OwnFunctions)
    else None
  }

  /** By r, the share of a stage's bytes that would cross the link. */
  def load(stage: Stage, layout: Layout): Int => Double = {
    val allBytes = stage.scans.map(_.snapshot.bytes).sum.max(1).toDouble
    val shareOfChunks = 1 - stage.parts.map(_.bytes).sum / allBytes
    // An output's pairs of holders may be too few for the closed form to hold.
    val ofParts = new PartCopies(nodes).codedBytes(stage.parts, keyShares) / allBytes
    val padding =
      if (layout.family != Family.MIRRORED) 1
      else {
        val chunks = stage.scans.map(_.snapshot).filter(_.partFormat.isEmpty).flatMap(_.chunks)
        MirroredPadding.of(layout, chunks.map(c => new Batch(c.holders, c.bytes.toDouble)).asJava)
      }
    r => {
      val theory = layout.theoryLoad(r, keyShares)
      if (r == 1) theory else theory * padding * shareOfChunks + ofParts
    }
  }
}

private[spark] object CodingRules {

  /** What a stage shuffles, what mapping it once takes and reads, and what coding costs besides. */
  final case class Size(
      bytes: Double,
      cpuSeconds: Double,
      fixedCosts: FixedCosts,
      scannedBytes: Double
  )

  /** A third copy of a mirrored table's map output would serve nobody. */
  private def choices(layout: Layout): Seq[Int] =
    if (layout.family == Family.MIRRORED) Seq(1, 2, 4) else 1 to layout.r

  private val Reply = "it returns only the new columns, in one multicast to all holders, so that " +
    "the other columns need not travel and the next shuffle can be coded"

  private val OwnFunctions = "coding would repeat the side effects of the program's own " +
    "functions. If that does no harm, make the job restartable, or force coding"

  private val Small = "the link would carry its whole table in a moment"

  /**
   * The r at which a stage of this size would occupy the link, the cores and the disks least, among
   * those at which its fixed costs leave P6 intact.
   *
   * @param outputs those that its jobs write straight from its rows
   */
  def cheapest(
      layout: Layout,
      loadAt: Int => Double,
      size: Size,
      outputs: Seq[ExpectedOutput],
      prices: Prices
  ): Coding = {
    import size.{bytes, cpuSeconds, fixedCosts}
    // On a mirrored table both partners hear the rows, except at r=2, where only one of them works.
    // An output's second copy is then made by copying the files, or by sending the rows uncoded.
    def secondCopies(r: Int) =
      if (layout.family != Family.MIRRORED || r != 2) 0.0
      else outputs.map(output => math.min(output.bytes(bytes), bytes * loadAt(1))).sum
    val once = new Prices.Mapping(size.scannedBytes, bytes, cpuSeconds)
    def best(among: Seq[Int]) =
      among.minBy(r =>
        prices.stageSeconds(layout.family, r, bytes * loadAt(r) + secondCopies(r), once)
      )
    val r = best(choices(layout).filter(r => r == 1 || !fixedCosts.breakP6(r, bytes * loadAt(r))))
    val why =
      if (best(choices(layout)) == 1) "mapping twice would cost more than it saves"
      else "it has too few rows for the fixed costs of coding on a pod this wide"
    Coding(r, Option.when(r == 1)(s"$why: ${figures(bytes, cpuSeconds, prices)}"))
  }

  def figures(bytes: Double, cpuSeconds: Double, prices: Prices): String =
    f"${bytes / 1e6}%.1f MB for $cpuSeconds%.1f CPU seconds, on a link of " +
      f"${prices.linkBytesPerSecond * 8e-6}%.0f Mbit/s" +
      Some(prices.diskBytesPerSecond / 1e6)
        .filter(_.isFinite)
        .fold("")(speed => f" and disks of $speed%.0f MB/s in all")

  private def whyNoCopies(stage: Stage) =
    if (stage.parts.nonEmpty) {
      "its input is another job's output, of which this pod has no two copies"
    } else "its input is not a table, so only one node has it"
}
