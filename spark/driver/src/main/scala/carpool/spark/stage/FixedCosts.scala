package carpool.spark.stage

import carpool.link.TcpCalls
import carpool.metadata.metrics.StageReport

/**
 * What a coded stage puts on the link however few rows it has: reports of map outputs, lists of
 * sizes, and the driver's calls. On a wide pod that can break P6. See journal/choosing-r.md.
 */
private[spark] final case class FixedCosts(nodes: Int, inputs: Int, shares: Int) {
  import FixedCosts._

  /** An estimate. */
  def bytes(r: Int): Double = {
    val reports = r * (ReportBytes + ReportBytesPerShare * shares)
    val sizeLists = ListBytesPerOwner * math.min(shares, nodes)
    inputs * (reports + sizeLists) + nodes * (CallBytes + CallBytesPerNode * nodes) + ofSmallFrames
  }

  /** On a wide pod a frame carries few units, and nearly every two nodes exchange acks. */
  private def ofSmallFrames: Double =
    if (nodes < WidePodNodes) 0
    else UnitBytes * inputs * math.min(shares, nodes) + AckBytes * nodes * nodes

  /**
   * Below this size a stage is better sent to one node, uncoded and with no round: its fixed costs
   * would break P6, and they are more than coding would save.
   *
   * @param load the part of its bytes that would otherwise cross the link
   */
  def maxGatheredBytes(r: Int, load: Double): Long =
    if (nodes < MinNodesToGather) 0
    else {
      val owners = math.min(shares, nodes).toDouble
      val handshake = if (nodes > TcpCalls.MAX_MESHED_NODES) HandshakeBytes else 0
      val ofFetches = FetchBytesPerInput * inputs + (FetchBytesPerNode + handshake) * nodes
      val spread = bytes(r) + (if (r == 1 && nodes < WidePodNodes) owners * ofFetches else 0)
      val saved = spread - inputs * r * (ReportBytes + ReportBytesPerShare * shares) - ofFetches
      val breaksP6 = spread / ((StageReport.P6_RATIO - WireFactor) * load)
      breaksP6.min(saved / (1 - load)).min(MaxGatheredBytes).max(0).toLong
    }

  def breakP6(r: Int, computedBytes: Double): Boolean =
    bytes(r) > (StageReport.P6_RATIO - WireFactor) * computedBytes
}

private[spark] object FixedCosts {

  /**
   * The largest map output that rides to the driver in its task's result. The bytes are wasted if the
   * other inputs turn out large, so all of a stage's together are few.
   */
  def maxRidingBytes(inputs: Int): Int = math.min(1024, (64 << 10) / inputs)

  /** With their headers and acknowledgements, frames take this many times the computed load. */
  private val WireFactor = 1.05

  private val ReportBytes = 50.0
  private val ReportBytesPerShare = 1.5
  private val ListBytesPerOwner = 3.0
  private val CallBytes = 3000.0
  private val CallBytesPerNode = 6.0

  private val FetchBytesPerInput = 60.0
  private val FetchBytesPerNode = 400.0
  private val HandshakeBytes = 2900.0

  /** A smaller pod's fixed costs are some tens of kilobytes, and one owner would save little. */
  private val MinNodesToGather = 9

  /** As much as Spark's adaptive execution would give a single task. */
  private val MaxGatheredBytes = 64e6

  private val WidePodNodes = 34
  private val UnitBytes = 24.0
  private val AckBytes = 110.0
}
