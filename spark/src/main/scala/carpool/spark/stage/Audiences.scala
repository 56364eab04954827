package carpool.spark.stage

import scala.jdk.CollectionConverters._

import carpool.shuffle.coordinator.Audience
import carpool.spark.plan.{Stage, ToHolders}

/** Chooses who hears a stage's frames besides its partitions' owners. */
private[spark] object Audiences {

  /** No last stage is faster than this, since it must at least write its files. */
  private val WrittenBytesPerCpuSecond = 20e6

  def of(pod: StageContext, stage: Stage, inputs: StageInputs, options: StageOptions): Audience =
    ToHolders.of(stage) match {
      case Some(table) =>
        val receivers = inputs.holdersOf(table).zipWithIndex.map { case (holders, chunk) =>
          // Without multicast each receiver costs a copy. So does a chunk that must be borrowed.
          val nodes = if (holders.nonEmpty) holders else pod.nodes.map(_.id)
          if (pod.hasMulticast && holders.nonEmpty) nodes else Seq(nodes(chunk % nodes.size))
        }
        new Audience.Holders(receivers.map(_.map(Int.box).asJava).asJava)
      case None if inputs.destinations.feedsOutput =>
        new Audience.OwnersAndReplicaWriters(listeningPays(options, _), options.isNeeded)
      case None => Audience.OWNERS
    }

  /**
   * Listening costs only an inbox, so it is enough that replica writers could pay. Whether they do
   * is decided once the first files have been timed.
   */
  private def listeningPays(options: StageOptions, stageBytes: Double): Boolean =
    options.outputs.map(_.bytes(stageBytes)).exists { outputBytes =>
      options.prices.twinsPay(outputBytes, outputBytes / WrittenBytesPerCpuSecond)
    }
}
