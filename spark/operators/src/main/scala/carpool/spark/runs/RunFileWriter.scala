package carpool.spark.runs

import java.io.BufferedOutputStream
import java.nio.ByteBuffer
import java.nio.file.{Files, Path}
import java.nio.file.StandardOpenOption.{APPEND, CREATE}

import scala.collection.mutable
import scala.jdk.CollectionConverters._
import scala.util.Using

import carpool.link.{Digest, WireWriter}
import carpool.spark.scratch.CheckedRecords

/** Writes a [[RunFile]]. It keeps no file open between calls. Thread-safe. */
private final class RunFileWriter(val path: Path, name: Digest) {
  private val runs = mutable.TreeMap.empty[(Int, Int), RunFile.Run]
  private val hasher = Digest.hasher
  private var size = 0L
  private var rowCount = 0L

  def rows: Long = synchronized(rowCount)

  /** @param rank of the run among the file's. Runs may be appended in any order. */
  def append(rank: (Int, Int), run: EncodedRun): Unit = synchronized {
    val ends = run.parts.scanLeft(size)(_ + _.map(_.length.toLong).sum)
    write(run.parts.flatten)
    rowCount += run.rows
    runs(rank) = RunFile.Run(run.seed, run.parts.head.size, ends.toIndexedSeq, run.stripe)
  }

  /** Returns the digest of all that was written. */
  def finish(): Digest = synchronized {
    val index = new WireWriter()
      .list(runs.values.asJavaCollection, (out: WireWriter, run: RunFile.Run) => run.writeTo(out))
      .list(
        runs.values.flatMap(_.stripe).asJavaCollection,
        (out: WireWriter, it: StripeRun) => it.writeTo(out)
      )
      .toBytes
    val start = ByteBuffer.allocate(java.lang.Long.BYTES).putLong(size).array
    write(Seq(CheckedRecords.frame(RunFile.indexPlace(name), index, 0, index.length), start))
    hasher.finish
  }

  private def write(records: Seq[Array[Byte]]): Unit =
    Using.resource(new BufferedOutputStream(Files.newOutputStream(path, CREATE, APPEND), 1 << 18)) {
      out =>
        for (record <- records) {
          out.write(record)
          hasher.put(record, 0, record.length)
          size += record.length
        }
    }
}
