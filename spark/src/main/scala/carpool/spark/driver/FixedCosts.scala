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
    inputs * (reports + sizeLists) + nodes * (CallBytes + CallBytesPerNode * nodes)
  }

  def breakP6(r: Int, computedBytes: Double): Boolean = bytes(r) > (P6Ratio - 1) * computedBytes
}

private[spark] object FixedCosts {
  private val P6Ratio = 1.5

  /** P6 is not promised for a shuffle that is smaller than this. */
  private val MinJudgedBytes = 1e6

  private val ReportBytes = 50.0
  private val ReportBytesPerShare = 1.5
  private val ListBytesPerOwner = 3.0
  private val CallBytes = 2000.0
  private val CallBytesPerNode = 6.0

  /** For a coded stage that broke P6 even without what was fetched to repair it. */
  def warning(stage: StageReport): Option[String] = {
    import stage.figures.{computedShuffleBytes, pullBytes, shuffleBytes}
    val sent = (shuffleBytes - pullBytes).toDouble
    Option.when(
      stage.coding > 1 && sent * stage.sharedBy > MinJudgedBytes &&
        computedShuffleBytes > 0 && sent > P6Ratio * computedShuffleBytes
    ) {
      f"warning: stage '${stage.description}' ran at r=${stage.coding} and sent " +
        f"${sent / computedShuffleBytes}%.1f times its computed load, where P6 allows $P6Ratio. " +
        "It has too few rows for the fixed costs of coding on a pod this wide"
    }
  }
}
