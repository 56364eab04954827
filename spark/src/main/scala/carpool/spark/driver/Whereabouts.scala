package carpool.spark.driver

import scala.jdk.CollectionConverters._

import carpool.pool.StoredFile

/**
 * Finds the outputs and shipped files that a job names. It may have waited for hours, and all the
 * holders that it knows of have drained since. Blocks, and asks the pool once at most.
 */
private final class Whereabouts(cluster: StageContext) {
  private lazy val holders =
    cluster.files.all().map(held => held.file.digest -> held.file.holders).toMap

  def of(file: StoredFile): StoredFile =
    if (file.holders.asScala.forall(cluster.spec.takesWork(_))) file
    else holders.get(file.digest).fold(file)(file.withHolders)
}
