package carpool.spark.driver

import carpool.exchange.driver.Tally
import carpool.pool.Figures
import carpool.spark.plan.Stage

/** From the exchange's running counts to the figures of a report. */
private object Accounts {
  def of(tally: Tally, stage: Stage): Figures = {
    val nobody = java.util.Set.of[Integer]()
    new Figures(
      tally.measuredBytes,
      tally.computedBytes,
      tally.theoryBytes.round,
      tally.uncodedBytes.round,
      tally.copyBytes,
      tally.frameBytes,
      tally.pullBytes,
      tally.pulls,
      tally.repairPulls,
      tally.mapsRun,
      tally.mapsReused,
      if (stage.scans.nonEmpty) tally.ranOn else nobody,
      if (stage.inputs.nonEmpty) tally.ranOn else nobody
    )
  }

  /** One payer's part of what `total` has beyond `charged`. */
  def share(total: Figures, charged: Figures, payers: Int): Figures = {
    def part(figure: Figures => Long) = (figure(total) - figure(charged)) / payers
    new Figures(
      part(_.shuffleBytes),
      part(_.computedShuffleBytes),
      part(_.theoryShuffleBytes),
      part(_.uncodedShuffleBytes),
      part(_.outputCopyBytes),
      part(_.frameBytes),
      part(_.pullBytes),
      part(_.pulls),
      part(_.repairPulls),
      part(_.mapsRun),
      part(_.mapsReused),
      total.mappedOn,
      total.reducedOn
    )
  }

  /** For a job whose output still holds: it ran nothing, and reused all. */
  def allReused(maps: Long): Figures = {
    val tally = Figures.NONE
    new Figures(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, maps, tally.mappedOn, tally.reducedOn)
  }
}
