package carpool.spark.stage.context

import java.io.InputStream
import java.util.concurrent.CompletableFuture

import carpool.link.Digest
import carpool.metadata.BlobReference
import carpool.metadata.catalog.Table
import carpool.node.store.Receipt
import carpool.shuffle.output.OutputCommitter
import carpool.shuffle.protocol.PartitionHandle

/** What a stage needs of the pool's store: to find its inputs, and to copy its output files. */
trait StageFiles extends OutputCommitter.Copier {

  /** Blocks. The latest tables come first, and then the snapshots that nights still read. */
  def tables(): Seq[Table]

  /** Blocks. Every stored file, with the holders that it has now. */
  def all(): Seq[BlobReference]

  /** Blocks. Opens a shuffled partition that is whole on a node of the driver's own machine. */
  def openLocal(node: Int, partition: PartitionHandle): InputStream

  /** The node's list of that name, without the receipts whose files it has lost. */
  def receipts(node: Int, list: Digest): CompletableFuture[java.util.List[Receipt]]

  /** Does not wait, and may fail unnoticed. */
  def addReceipt(node: Int, list: Digest, receipt: Receipt): Unit
}
