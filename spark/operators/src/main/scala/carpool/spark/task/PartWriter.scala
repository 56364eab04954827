package carpool.spark.task

import java.util.Optional

import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._

import carpool.link.{Digest, WireReader, WireWriter}
import carpool.node.store.Receipt
import carpool.shuffle.output.Part
import org.apache.spark.TaskContext
import org.apache.spark.scheduler.carpool.Tasks

/** An input's output files, and the counters that came with its rows. */
final case class Written(input: Int, part: Part, counters: Map[String, Long]) {

  /** One for each file, or one without a blob. Each says how many files there are. */
  def toReceipts: Seq[Receipt] = {
    def details = new WireWriter()
      .varint(input.toLong)
      .varint(part.files.size.toLong)
      .list[(String, Long)](counters.toSeq.asJava, (to, it) => to.string(it._1).int64(it._2))
    if (part.files.isEmpty) Seq(new Receipt(Optional.empty, details.toBytes))
    else
      part.files.asScala.toSeq.map { file =>
        val whole = details.varint(file.bytes).varint(file.rows).int64(file.position)
        new Receipt(Optional.of(file.digest), whole.toBytes)
      }
  }
}

object Written {

  /** Those of which one node's receipts show every file. */
  def of(receipts: Seq[Receipt]): Seq[Written] = {
    val all = receipts.map { receipt =>
      val in = new WireReader(receipt.details)
      val task = (in.varint32, in.varint32, in.list(it => it.string -> it.int64).asScala.toMap)
      task -> receipt.blob.toScala.map(new Part.File(_, in.varint, in.varint, in.int64))
    }.distinct
    val filesByTask = all.groupMap(_._1)(_._2)
    all.map(_._1).distinct.flatMap { case task @ (input, count, counters) =>
      val files = filesByTask(task).flatten
      // A random job has one file for each task, and may have written several versions of it.
      val versions = if (count == 1) files.map(Seq(_)) else Seq(files.sortBy(_.position))
      versions
        .filter(it => it.size == count && it.distinctBy(_.position).size == count)
        .map(it => Written(input, new Part(it.asJava), counters))
    }
  }
}

/**
 * Makes the output files of each input.
 *
 * @param receipts the list on its node in which each file is recorded for a later driver
 */
final case class PartWriter(format: PartFormat, cuts: FileCuts, receipts: Option[Digest])
    extends InputWriter[Written] {
  override def open(node: LocalNode): InputWriter.Open[Written] = { (input, rows) =>
    val counters = new Counters
    def files = cuts.each(rows)((at, own) => node.keep(at)(format.write(own, _, counters)))
    val part = if (format.isWritten(input, rows)) new Part(files.asJava) else Part.NONE
    val written = Written(input, part, counters.toMap)
    // A killed task's code may have cut its rows short, and a later driver would adopt the part.
    Tasks.throwIfStopped(TaskContext.get())
    for (list <- receipts; receipt <- written.toReceipts) node.addReceipt(list, receipt)
    written
  }
}
