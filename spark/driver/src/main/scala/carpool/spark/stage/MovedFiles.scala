package carpool.spark.stage

import scala.jdk.CollectionConverters._

import carpool.link.Digest
import carpool.spark.stage.context.StageContext

/**
 * Where a stage's chunks, and the files of jobs, are now. A stage is bound to the holders of the
 * time when it started, but makes its lost outputs again for as long as a program keeps them.
 * Drains and repairs may have moved every copy by then.
 */
private[spark] final class MovedFiles(podContext: StageContext, chunks: Set[Digest]) {
  import podContext.onLoop

  @volatile private var found = Map.empty[Digest, Seq[Int]]
  private var nextLookMillis = Long.MinValue

  /** Empty until [[look]] has been answered. From any thread. */
  def holders: Map[Digest, Seq[Int]] = found

  /** Asks the catalog in the background, unless that was done just now. */
  def look(): Unit = if (podContext.loop.nowMillis >= nextLookMillis) {
    nextLookMillis = Long.MaxValue
    podContext.background(read()).onComplete { answer =>
      answer.foreach(now => found = now)
      nextLookMillis = podContext.loop.nowMillis + MovedFiles.PauseMillis
    }
  }

  private def read(): Map[Digest, Seq[Int]] =
    podContext.files
      .all()
      .collect { case held if held.isShipped || chunks(held.file.digest) => held.file }
      .groupMap(_.digest)(_.holders.asScala.map(_.toInt))
      .transform((_, lists) => lists.flatten.distinct)
}

private[spark] object MovedFiles {
  private val PauseMillis = 5000L
}
