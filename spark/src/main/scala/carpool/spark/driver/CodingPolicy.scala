package carpool.spark.driver

import scala.concurrent.Future
import scala.jdk.CollectionConverters._

import carpool.spark.columnar.codebook.Codebook
import carpool.spark.plan.Stage
import carpool.spark.task.{Sample, SampleWriter}
import org.slf4j.LoggerFactory

/**
 * Chooses each stage's r. Unless it is forced, a few chunks are mapped on trial, and r is the one
 * at which the stage would occupy the link and the cores least. See journal/choosing-r.md.
 */
private final class CodingPolicy(cluster: StageContext) {
  import CodingPolicy._
  import cluster.onLoop

  private def rules = new CodingRules(cluster.nodes)

  def choose(
      stage: Stage,
      inputs: StageInputs,
      codebook: Option[Codebook],
      tactics: Tactics,
      sampling: Sampling
  ): Future[Coding] = {
    import tactics.{coding => forced, prices}
    val layout = inputs.layouts.values.maxByOption(_.r)
    val tableBytes = inputs.layouts.keys.toSeq.map(inputs.bytes).sum
    rules
      .withoutTrial(stage, layout, tableBytes, forced, cluster.hasMulticast, prices)
      .fold(byTrial(stage, inputs, codebook, tableBytes, tactics, sampling))(Future.successful)
  }

  private def byTrial(
      stage: Stage,
      inputs: StageInputs,
      codebook: Option[Codebook],
      tableBytes: Long,
      tactics: Tactics,
      sampling: Sampling
  ) = {
    val prices = tactics.prices
    val label = StageLabel(tactics.jobs, stage.id, stage)
    val chunks = inputs.layouts.keys.toIndexedSeq.sorted
    val tried = (0 until Trials).map(i => chunks((2 * i + 1) * chunks.size / (2 * Trials)))
    val writer = SampleWriter(stage.schema, inputs.bound.router, inputs.shares, codebook)
    val work =
      new SparkWork[Sample, Sample](
        cluster,
        s"trial of $label",
        -1,
        inputs,
        writer,
        identity,
        sampling.meter
      )
    val (layout, rulesNow) = (inputs.layouts.values.maxBy(_.r), rules)
    val load = cluster.background(rulesNow.load(stage, layout))
    sampling.run(work, tried).zip(load).map { case (samples, loadAt) =>
      val scaled = samples.asScala.toSeq.map { case (input, sample) =>
        val scale = tableBytes.toDouble / inputs.bytes(input)
        (sample.outputBytes * scale, sample.cpuNanos * scale / 1e9)
      }
      val (bytes, cpuSeconds) = (scaled.map(_._1).sum / scaled.size, scaled.map(_._2).min)
      val fixedCosts = FixedCosts(cluster.nodes.size, inputs.count, inputs.shares.count)
      val size = CodingRules.Size(bytes, cpuSeconds, fixedCosts)
      val coding =
        CodingRules.cheapest(layout, loadAt, size, tactics.outputs, prices)
      log.info(s"r=${coding.r} for $label: ${CodingRules.figures(bytes, cpuSeconds, prices)}")
      coding
    }
  }
}

private object CodingPolicy {
  private val log = LoggerFactory.getLogger(classOf[CodingPolicy])
  private val Trials = 2
}
