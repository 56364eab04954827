package carpool.spark.stage

import carpool.metadata.metrics.{CostMetrics, RunBytes, UnicastCopies}
import carpool.metadata.spec.NodeSpec
import carpool.shuffle.coordinator.ShuffleMetrics
import carpool.spark.plan.Stage
import scala.jdk.CollectionConverters._

/**
 * What a stage's tasks brought across the link besides shuffled rows: broadcasts, and chunks that
 * their nodes do not hold. It also has what they read of runs.
 *
 * @param broadcastBytes no code makes them smaller, so they are part of every load alike
 * @param computedChunkBytes the part of `chunkBytes` that the tasks could not have done without
 */
private[spark] final case class InputTraffic(
    broadcastBytes: Long,
    chunkBytes: Long,
    computedChunkBytes: Long,
    runBytes: RunBytes = RunBytes.NONE
) {
  def plus(broadcasts: Long = 0, chunks: Long = 0, computedChunks: Long = 0): InputTraffic =
    InputTraffic(
      broadcastBytes + broadcasts,
      chunkBytes + chunks,
      computedChunkBytes + computedChunks,
      runBytes
    )
}

private[spark] object InputTraffic {
  val None: InputTraffic = InputTraffic(0, 0, 0)
}

/** From the exchange's running counts to the figures of a report. */
private[spark] object StageAccounting {

  /**
   * @param inLargeBlocks the part of its bytes that the stage's rows would take in large blocks.
   *   The uncoded figure is that of the best uncoded shuffle, which would have such blocks.
   */
  def of(
      tally: ShuffleMetrics,
      stage: Stage,
      nodes: Seq[NodeSpec],
      inputs: InputTraffic,
      inLargeBlocks: Double = 1
  ): CostMetrics = {
    val nobody = java.util.Set.of[Integer]()
    new CostMetrics(
      tally.total(_.measuredBytes) + inputs.broadcastBytes,
      tally.total(_.computedBytes) + inputs.broadcastBytes,
      (tally.theoryBytes * tally.countedPart).round + inputs.broadcastBytes,
      (tally.uncodedBytes * tally.countedPart * inLargeBlocks).round + inputs.broadcastBytes,
      tally.copyBytes,
      tally.total(_.frameBytes),
      tally.total(_.frameHeaderBytes),
      tally.total(_.pullBytes),
      tally.total(_.pulls),
      tally.total(_.repairPulls),
      if (stage.countsAsMaps) tally.mapsRun else 0,
      if (stage.countsAsMaps) tally.mapsReused else 0,
      if (stage.scans.nonEmpty) millisByClass(tally, nodes) else java.util.Map.of(),
      if (stage.scans.nonEmpty) tally.ranOn else nobody,
      if (stage.inputs.nonEmpty) tally.ranOn else nobody,
      new UnicastCopies(tally.total(_.extraCopyBytes), tally.total(_.computedExtraCopyBytes)),
      inputs.chunkBytes,
      inputs.computedChunkBytes,
      inputs.runBytes
    )
  }

  private def millisByClass(tally: ShuffleMetrics, nodes: Seq[NodeSpec]) =
    nodes
      .groupBy(_.nodeClass)
      .map { case (nodeClass, same) =>
        val millis = same.map(node => tally.taskMillis.getOrDefault(node.id, 0L).toLong).sum
        nodeClass -> Long.box(millis / same.map(_.cores).sum)
      }
      .asJava

  /** One payer's part of what `total` has beyond `charged`. */
  def share(total: CostMetrics, charged: CostMetrics, payers: Int): CostMetrics = {
    def part(figure: CostMetrics => Long) = (figure(total) - figure(charged)) / payers
    new CostMetrics(
      part(_.shuffleBytes),
      part(_.computedShuffleBytes),
      part(_.theoryShuffleBytes),
      part(_.uncodedShuffleBytes),
      part(_.outputCopyBytes),
      part(_.frameBytes),
      part(_.frameHeaderBytes),
      part(_.pullBytes),
      part(_.pulls),
      part(_.repairPulls),
      part(_.mapsRun),
      part(_.mapsReused),
      total.mapMillis.asScala.map { case (nodeClass, _) =>
        nodeClass -> Long.box(part(_.mapMillis.getOrDefault(nodeClass, 0L)))
      }.asJava,
      total.mappedOn,
      total.reducedOn,
      new UnicastCopies(part(_.unicastCopies.shuffleBytes), part(_.unicastCopies.computedBytes)),
      part(_.fetchedChunkBytes),
      part(_.computedChunkBytes),
      new RunBytes(part(_.runBytes.taken), part(_.runBytes.fromFiles))
    )
  }

  /** For a job whose output still holds: it ran nothing, and reused all. */
  def allReused(maps: Long): CostMetrics = {
    val tally = CostMetrics.NONE
    new CostMetrics(
      0,
      0,
      0,
      0,
      0,
      0,
      0,
      0,
      0,
      0,
      0,
      maps,
      tally.mapMillis,
      tally.mappedOn,
      tally.reducedOn,
      tally.unicastCopies,
      0,
      0,
      tally.runBytes
    )
  }
}
