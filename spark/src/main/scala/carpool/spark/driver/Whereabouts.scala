package carpool.spark.driver

import scala.jdk.CollectionConverters._

import carpool.pool.{Pool, StoredFile}

/**
 * Finds the outputs and shipped files that a job names. It may have waited for hours, and all the
 * holders that it knows of have drained since. Blocks, and asks the pool once at most.
 */
private final class Whereabouts(pool: Pool) {
  private lazy val holders =
    pool.holdings.all.asScala.map(held => held.file.digest -> held.file.holders).toMap

  def of(file: StoredFile): StoredFile =
    if (file.holders.asScala.forall(pool.spec.takesWork(_))) file
    else holders.get(file.digest).fold(file)(file.withHolders)
}
