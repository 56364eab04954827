package carpool.spark.stage

import scala.jdk.CollectionConverters._

import carpool.metadata.spec.StoredFile
import carpool.spark.stage.context.StageContext

/**
 * Finds the outputs and shipped files that a job names. It may have waited for hours, and all the
 * holders that it knows of have drained since. Blocks, and asks the pool once at most.
 */
private[spark] final class ReplicaLocator(podContext: StageContext) {
  private lazy val holders =
    podContext.files.all().map(held => held.file.digest -> held.file.holders).toMap

  def of(file: StoredFile): StoredFile =
    if (file.holders.asScala.forall(podContext.spec.takesWork(_))) file
    else holders.get(file.digest).fold(file)(file.withHolders)
}
