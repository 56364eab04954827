package carpool.spark.runs

import java.nio.file.Path

import carpool.link.Digest
import carpool.metadata.spec.NodeSpec
import carpool.shuffle.worker.LocalShuffle

/** What runs need of the node that they are on. */
trait RunHost {
  def spec: NodeSpec

  def exchange: LocalShuffle

  /** Blocks. With all that the daemon could evict. */
  def freeDiskBytes(): Long

  /** A folder for so many bytes of temporary files, and the position of its disk among the node's. */
  def scratchFor(bytes: Long): (Path, Int)

  /** Whether the daemon still has the stage's data. It does not ask the daemon. */
  def holds(stage: Digest): Boolean
}
