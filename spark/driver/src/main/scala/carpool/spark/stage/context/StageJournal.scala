package carpool.spark.stage.context

import carpool.link.Digest

/**
 * Keeps the accepted map output checksums of one pod's stages, so that a later driver accepts the
 * same outputs. A stage is named as its data is named on the nodes. Every method blocks, and a write
 * throws once another driver has taken over the pod.
 */
trait StageJournal {
  def checksums(stage: Digest): Option[Seq[Digest]]

  /** Returns the first checksums that any driver has proposed for the stage. They are durable. */
  def propose(stage: Digest, checksums: Seq[Digest]): Seq[Digest]

  def forget(stage: Digest): Unit

  /** The stages that have checksums. */
  def stages(): Set[Digest]
}
