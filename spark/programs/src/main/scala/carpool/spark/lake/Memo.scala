package carpool.spark.lake

import java.io.{ByteArrayInputStream, ByteArrayOutputStream}
import java.util.Base64
import java.util.zip.{DeflaterOutputStream, InflaterInputStream}

import scala.util.Using

import carpool.metadata.common.Json
import carpool.metadata.jobs.ScriptProgress
import carpool.spark.commit.WriteRecorder

/**
 * What a finished statement has left outside the lake, which a resumed script must bring back.
 *
 * @param statement its index
 */
private final case class Memo(statement: Int, kind: String, values: Seq[String])

private object Memo {

  /** The values are its rows. */
  val Printed = "printed"

  /** It changed only the session. The values describe the temporary views that it made. */
  val Session = "session"

  /** The values are the names and new values of the variables, in turn. */
  val Variables = "variables"

  /** It changed the session in a way that cannot be repeated. */
  val Lost = "lost"

  /** It is not finished, and writes to the table that the values name: see [[InterruptedWrite]]. */
  val Target = "target"

  /** It is not finished, and may have replaced these partitions: see [[ReplacedPartitions]]. */
  val Replaced = "replaced"

  /** It is the next to run, and the values are the times of its clock: see [[ScriptClock]]. */
  val Time = "time"

  /** It is the next to run, and the value is [[Script.digestAround]] it. */
  val Others = "others"

  /** Says that progress was recorded around every write. Release 0.4.0 left some out. */
  val Revision: Memo = Memo(0, "revision", Seq("1"))

  /** The kinds that no finished statement has left. */
  val NotOfFinished: Set[String] = Set(Revision.kind, Target, Replaced, Time, Others)

  /** The job's record is written with each change to it, so it must stay small. */
  val MaxEncodedChars: Int = 32 << 10

  /** Records one for the running statement. */
  def add(recorder: WriteRecorder, kind: String, values: Seq[String]): Unit = {
    def noted(progress: ScriptProgress) = {
      val all = decode(progress.memos) :+ Memo(progress.confirmed, kind, values)
      progress.withMemos(encode(all.distinct))
    }
    recorder.recordScript(Option(_).map(noted).orNull)
  }

  def encode(memos: Seq[Memo]): String = {
    val rows = memos.map(memo => (Seq(s"${memo.statement}", memo.kind) ++ memo.values).toArray)
    val bytes = new ByteArrayOutputStream
    Using.resource(new DeflaterOutputStream(bytes))(_.write(Json.toBytes(rows.toArray)))
    Base64.getEncoder.encodeToString(bytes.toByteArray)
  }

  /** The text is empty if they were too large to keep. */
  def decode(text: String): Seq[Memo] = if (text.isEmpty) Nil
  else {
    val packed = new ByteArrayInputStream(Base64.getDecoder.decode(text))
    val json = Using.resource(new InflaterInputStream(packed))(_.readAllBytes())
    Json.fromBytes(json, classOf[Array[Array[String]]]).toSeq.map { row =>
      Memo(row(0).toInt, row(1), row.toSeq.drop(2))
    }
  }
}
