package carpool.spark.stage

import java.util.concurrent.CompletableFuture

import scala.collection.concurrent.TrieMap
import scala.jdk.CollectionConverters._

import carpool.link.Digest
import carpool.metadata.jobs.JobRecord
import carpool.shuffle.output.{FinishedParts, Part}
import carpool.spark.stage.context.StageFiles
import carpool.spark.task.{PartFormat, Written}

/**
 * One run of a job, which may pass through several drivers.
 *
 * @param isResumed whether an earlier driver had started it
 */
private[spark] final case class RunName(text: String, isResumed: Boolean)

private[spark] object RunName {
  def of(record: JobRecord): RunName = RunName(
    s"${record.job.name} ${record.firstNight} ${record.recomputation.isUnderWay}",
    record.runState == JobRecord.State.RUNNING
  )
}

/**
 * What is known of an output's written parts: from this driver's tasks, and from the receipts that
 * earlier drivers' tasks left on the nodes. See journal/finished-parts.md.
 *
 * @param run empty if no later driver may adopt the parts
 * @param stageName covers the last stage's plan, and the accepted checksums of all that it reads
 */
private[spark] final class PartReceipts(
    files: StageFiles,
    run: Option[RunName],
    stageName: Digest,
    format: PartFormat
) extends FinishedParts {
  private val counted = TrieMap.empty[(Int, Part), Map[String, Long]]

  /** The name of the nodes' lists. */
  val list: Option[Digest] = run.map { it =>
    val files = s"files like ${format.fileName(0)} ${format.columns.json}"
    Digest.hasher().putString(it.text).putDigest(stageName).putString(files).finish()
  }

  /** From any thread. */
  def note(written: Written): Part = {
    if (written.counters.nonEmpty) counted += (written.input -> written.part) -> written.counters
    written.part
  }

  def counters(input: Int, part: Part): Map[String, Long] =
    counted.getOrElse(input -> part, Map.empty)

  override def mayExist(): Boolean = run.exists(_.isResumed)

  override def on(node: Int): CompletableFuture[java.util.List[FinishedParts.Found]] =
    files.receipts(node, list.get).thenApply { receipts =>
      Written
        .of(receipts.asScala.toSeq)
        .map(it => new FinishedParts.Found(it.input, note(it)))
        .asJava
    }

  override def recordCopy(node: Int, input: Int, part: Part): Unit =
    for (name <- list; receipt <- Written(input, part, counters(input, part)).toReceipts)
      files.addReceipt(node, name, receipt)
}
