package carpool.spark.load

import carpool.metadata.Pool
import carpool.metadata.catalog.CatalogBatch
import carpool.metadata.common.{UnavailableException, UserError}
import carpool.node.client.Uploader

/** Commits the writes of a statement with several INSERTs, once their chunks are confirmed. */
object JointCommit {
  def apply(pool: Pool, batch: CatalogBatch): Unit = if (!batch.isEmpty) Committing { use =>
    val uploader = use(new Uploader(pool))
    uploader.claimAtCommit(batch.chunks)
    uploader.commitWith { lease =>
      try batch.commit(lease, uploader.latest(_))
      catch {
        case e: UnavailableException =>
          throw new UserError(
            s"it is not known whether the INSERTs were made: ${e.getMessage}. Before you repeat " +
              "the statement, look at one of its tables.",
            e
          )
      }
    }
  }
}
