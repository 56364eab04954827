package carpool.spark.explain

import carpool.spark.OneProcess
import carpool.spark.columnar.Shares
import carpool.spark.plan.{Snapshot, Stage}
import carpool.spark.plan.jobs.AdaptivePlanner
import carpool.spark.plan.rules.RuleLog

/**
 * What a stage would give and take on all its rows.
 *
 * @param isRough whether it reads stages that were only sampled
 */
private final case class Estimate(bytes: Double, cpuSeconds: Double, isRough: Boolean)

/**
 * Scales samples up. A stage that maps chunks grows with its tables. A later one may not grow at all
 * (few groups) or with the square (a join), so its growth is measured, between two sizes of sample.
 * See journal/explain.md.
 */
private final class Estimator(process: OneProcess, sharesOf: Stage => Shares) {
  import Estimator._

  private val sample = new Sampling(process, shareOf, sharesOf)
  private val smaller = new Sampling(process, table => math.pow(shareOf(table), 1.5), sharesOf)

  def of(stage: Stage): Estimate = {
    val tables = stage.scans.map(_.snapshot)
    val cpuSeconds = sample.cpuNanosPerByte(stage) * tables.map(_.bytes).sum / 1e9
    val earlier = stage.inputs ++ stage.fetched.diff(stage.sample.toSeq)
    val isRough = tablesOf(earlier).exists(table => sample.scale(Seq(table)) > 1)
    val bytes = if (isRough) sample.bytes(stage) * growth(stage) else sample.bytesOfAllChunks(stage)
    Estimate(bytes, cpuSeconds, isRough)
  }

  /** The last stage as a driver would probably plan it, once it has seen the hot keys. */
  def foresee(last: Stage): Stage = {
    def scaleOf(stage: Stage) = sample.scale(tablesOf(Seq(stage)).maxByOption(_.bytes).toSeq)
    AdaptivePlanner.foresee(last, scaleOf).await(stage => RuleLog.unwatched(sample.blocks(stage)))
  }

  private def growth(stage: Stage): Double = {
    val largest = Seq(tablesOf(Seq(stage)).maxBy(_.bytes))
    val scale = sample.scale(largest)
    val power = math.log(sample.bytes(stage).max(1).toDouble / smaller.bytes(stage).max(1)) /
      math.log(smaller.scale(largest) / scale)
    math.pow(scale, if (power.isNaN) 1 else power.max(0).min(2))
  }
}

private object Estimator {
  private val BytesOfATable = 16e6

  private def shareOf(table: Snapshot): Double =
    math.min(
      1,
      math.max(BytesOfATable / table.bytes, ChunkSample.MinChunks.toDouble / table.chunks.size)
    )

  private def tablesOf(stages: Seq[Stage]) =
    stages.flatMap(_.lineage).flatMap(_.scans).map(_.snapshot)
}
