package carpool.spark.stage

import carpool.shuffle.coordinator.Audience

/** Chooses who hears a stage's frames besides its partitions' owners. */
private[spark] object Audiences {

  /** No last stage is faster than this, since it must at least write its files. */
  private val WrittenBytesPerCpuSecond = 20e6

  def of(inputs: StageInputs, options: StageOptions): Audience =
    if (!inputs.destinations.feedsOutput) Audience.OWNERS
    else new Audience.OwnersAndReplicaWriters(listeningPays(options, _), options.isNeeded)

  /**
   * Listening costs only an inbox, so it is enough that replica writers could pay. Whether they do
   * is decided once the first files have been timed.
   */
  def listeningPays(options: StageOptions, stageBytes: Double): Boolean =
    options.outputs.map(_.bytes(stageBytes)).exists { outputBytes =>
      options.prices.twinsPay(outputBytes, outputBytes / WrittenBytesPerCpuSecond)
    }
}
