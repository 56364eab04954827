package carpool.spark.driver

import java.io.InputStream
import java.util.concurrent.{CompletableFuture, CompletionException}

import scala.jdk.CollectionConverters._

import carpool.link.{Digest, RefusedException}
import carpool.node.StoreClient
import carpool.pool.{Holding, Holdings, StoredFile, Table}
import carpool.shuffle.coordinator.Part
import carpool.shuffle.health.StageFailure
import carpool.shuffle.health.StageFailure.Blame
import carpool.shuffle.protocol.PartitionHandle
import carpool.spark.task.LocalNode

/** Finds files in the pool's catalog, and copies them through the nodes' daemons. */
private final class PoolStageFiles(holdings: Holdings, store: StoreClient) extends StageFiles {
  override def tables(): Seq[Table] = holdings.tables.asScala.toSeq

  override def all(): Seq[Holding] = holdings.all.asScala.toSeq

  override def openLocal(node: Int, partition: PartitionHandle): InputStream =
    LocalNode.of(node).exchange.open(partition)

  override def copy(
      node: Int,
      part: Part,
      sources: java.util.List[Integer]
  ): CompletableFuture[java.lang.Long] = {
    val file = new StoredFile("output", part.digest, part.bytes, part.rows, sources)
    store.copy(node, file).exceptionally { failure =>
      val blame = failure.getCause match {
        case refused: RefusedException if refused.code == StoreClient.GONE => Blame.INPUT
        case _ => Blame.NODE
      }
      throw new CompletionException(StageFailure.of(failure, blame))
    }
  }

  override def lacking(
      node: Int,
      parts: java.util.List[Digest]
  ): CompletableFuture[java.util.List[Digest]] = store.lacking(node, parts)
}
