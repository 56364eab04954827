package carpool.spark.driver

import scala.concurrent.Future
import scala.jdk.CollectionConverters._
import scala.jdk.FutureConverters._

import carpool.exchange.driver.Trial
import carpool.spark.plan.Stage
import carpool.spark.task.{Sample, SampleWriter}
import org.slf4j.LoggerFactory

/**
 * Chooses each stage's r. Unless it is forced, a few chunks are mapped on trial, and r is the one
 * at which the stage would occupy the link and the cores least. See journal/choosing-r.md.
 */
private final class CodingPolicy(cluster: Cluster) {
  import CodingPolicy._
  import cluster.onLoop

  private def keyShares = cluster.nodes
    .map(node => Int.box(node.id) -> Double.box(node.cores.toDouble / cluster.cores))
    .toMap
    .asJava

  def choose(stage: Stage, inputs: StageInputs, tactics: Tactics): Future[Coding] = {
    def uncoded(reason: String) = Future.successful(Coding.uncoded(reason))
    val copies = inputs.layouts.values.map(_.r).maxOption.getOrElse(1)
    val tableBytes = inputs.layouts.keys.toSeq.map(inputs.bytes).sum
    if (inputs.layouts.isEmpty) uncoded("its input is not a table, so only one node has it")
    else if (stage.partitions == 1) uncoded("all its rows go to one node")
    else if (tactics.coding == 1) uncoded("--coding 1")
    else if (tactics.coding > 1) Future.successful(Coding(math.min(tactics.coding, copies), None))
    else if (!cluster.multicast.works) uncoded("this network has no multicast")
    else if (!stage.isDeterministic) uncoded("its replicas might differ")
    else if (tactics.prices.isTooSmallToCode(tableBytes.toDouble)) uncoded(Small)
    else byTrial(stage, inputs, tableBytes, tactics)
  }

  private def byTrial(stage: Stage, inputs: StageInputs, tableBytes: Long, tactics: Tactics) = {
    val prices = tactics.prices
    val label = StageLabel(tactics.jobs, stage.id, stage)
    val chunks = inputs.layouts.keys.toIndexedSeq.sorted
    val tried = (0 until Trials).map(i => chunks((2 * i + 1) * chunks.size / (2 * Trials)))
    val writer = SampleWriter(stage.schema, inputs.bound.router)
    val work =
      new SparkWork[Sample, Sample](cluster, s"trial of $label", -1, inputs, writer, identity)
    Trial.run(cluster.pod, work, tried.map(Int.box).asJava).asScala.map { samples =>
      val scaled = samples.asScala.toSeq.map { case (input, sample) =>
        val scale = tableBytes.toDouble / inputs.bytes(input)
        (sample.outputBytes * scale, sample.cpuNanos * scale / 1e9)
      }
      val (bytes, cpuSeconds) = (scaled.map(_._1).sum / scaled.size, scaled.map(_._2).min)
      val layout = inputs.layouts.values.maxBy(_.r)
      val r = prices.cheapestR(layout.r, layout.theoryLoad(_, keyShares), bytes, cpuSeconds)
      val figures = f"${bytes / 1e6}%.1f MB for $cpuSeconds%.1f CPU seconds, on a link of " +
        f"${prices.linkBytesPerSecond * 8e-6}%.0f Mbit/s"
      log.info(s"r=$r for $label: $figures")
      Coding(r, Option.when(r == 1)(s"mapping twice would cost more than it saves: $figures"))
    }
  }
}

private object CodingPolicy {
  private val log = LoggerFactory.getLogger(classOf[CodingPolicy])
  private val Trials = 2
  private val Small = "the link would carry its whole table in a moment"
}
