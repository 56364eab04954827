package carpool.spark.driver

import carpool.pool.StageReport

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

  def breakP6(r: Int, computedBytes: Double): Boolean =
    bytes(r) > (StageReport.P6_RATIO - WireFactor) * computedBytes
}

private[spark] object FixedCosts {

  /** With their headers and acknowledgements, frames take this many times the computed load. */
  private val WireFactor = 1.05

  private val ReportBytes = 50.0
  private val ReportBytesPerShare = 1.5
  private val ListBytesPerOwner = 3.0
  private val CallBytes = 3000.0
  private val CallBytesPerNode = 6.0

  private val WidePodNodes = 34
  private val UnitBytes = 24.0
  private val AckBytes = 110.0
}
