package carpool.spark.task

import java.util.Optional

import scala.jdk.CollectionConverters._

import carpool.link.{Digest, WireReader, WireWriter}
import carpool.node.store.Receipt
import carpool.shuffle.coordinator.Part
import org.apache.spark.TaskContext
import org.apache.spark.scheduler.carpool.Tasks

/** An input's output file, and the counters that came with its rows. */
final case class Written(input: Int, part: Part, counters: Map[String, Long]) {
  def toReceipt: Receipt = {
    val out = new WireWriter().varint(input.toLong).varint(part.bytes).varint(part.rows)
    out.list[(String, Long)](counters.toSeq.asJava, (to, it) => to.string(it._1).int64(it._2))
    new Receipt(Optional.of(part.digest).filter(_ => part.bytes > 0), out.toBytes)
  }
}

object Written {
  def of(receipt: Receipt): Written = {
    val in = new WireReader(receipt.details)
    val input = in.varint32
    val part = new Part(receipt.blob.orElse(Part.NONE.digest), in.varint, in.varint)
    Written(input, part, in.list(it => it.string -> it.int64).asScala.toMap)
  }
}

/**
 * Makes an output file of each input.
 *
 * @param receipts the list on its node in which each file is recorded for a later driver
 */
final case class PartWriter(format: PartFormat, receipts: Option[Digest])
    extends InputWriter[Written] {
  override def open(node: LocalNode): InputWriter.Open[Written] = { (input, rows) =>
    val counters = new Counters
    val part =
      if (format.isWritten(input, rows)) node.keep(format.write(rows, _, counters)) else Part.NONE
    val written = Written(input, part, counters.toMap)
    // A killed task's code may have cut its rows short, and a later driver would adopt the part.
    Tasks.throwIfStopped(TaskContext.get())
    receipts.foreach(node.addReceipt(_, written.toReceipt))
    written
  }
}
