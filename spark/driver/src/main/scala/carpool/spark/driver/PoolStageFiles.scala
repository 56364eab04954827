package carpool.spark.driver

import java.io.InputStream
import java.util.concurrent.{CompletableFuture, CompletionException}

import scala.jdk.CollectionConverters._

import carpool.link.{Digest, RefusedException}
import carpool.metadata.{BlobReference, BlobReferences}
import carpool.metadata.catalog.Table
import carpool.metadata.spec.StoredFile
import carpool.node.store.{Receipt, StoreClient}
import carpool.shuffle.health.StageFailure
import carpool.shuffle.health.StageFailure.FailureKind
import carpool.shuffle.output.Part
import carpool.shuffle.protocol.PartitionHandle
import carpool.spark.stage.context.StageFiles
import carpool.spark.task.LocalNode

/** Finds files in the pool's catalog, and copies them through the nodes' daemons. */
private[spark] final class PoolStageFiles(holdings: BlobReferences, store: StoreClient)
    extends StageFiles {
  override def tables(): Seq[Table] = holdings.tables.asScala.toSeq

  override def all(): Seq[BlobReference] = holdings.all.asScala.toSeq

  override def openLocal(node: Int, partition: PartitionHandle): InputStream =
    LocalNode.of(node).exchange.open(partition)

  override def receipts(node: Int, list: Digest): CompletableFuture[java.util.List[Receipt]] =
    store.receipts(node, list)

  override def addReceipt(node: Int, list: Digest, receipt: Receipt): Unit =
    store.addReceipt(node, list, receipt)

  override def copy(
      node: Int,
      part: Part,
      sources: java.util.List[Integer]
  ): CompletableFuture[java.lang.Long] = {
    val none = CompletableFuture.completedFuture(Long.box(0))
    val copied = part.files.asScala.foldLeft(none) { (before, it) =>
      val file = new StoredFile("output", it.digest, it.bytes, it.rows, sources)
      before.thenCompose(sent => store.copy(node, file).thenApply(more => Long.box(sent + more)))
    }
    copied.exceptionally { failure =>
      val blame = failure.getCause match {
        case refused: RefusedException if refused.code == StoreClient.GONE => FailureKind.INPUT
        case _ => FailureKind.NODE
      }
      throw new CompletionException(StageFailure.of(failure, blame))
    }
  }

  override def lacking(
      node: Int,
      parts: java.util.List[Digest]
  ): CompletableFuture[java.util.List[Digest]] = store.lacking(node, parts)
}
