package carpool.spark.shipped

import java.io.ByteArrayOutputStream
import java.nio.charset.StandardCharsets.UTF_8

import carpool.pool.security.Redactor

/** What an application prints, in bounded memory however much that is. Thread-safe. */
final class Transcript(log: String => Unit, redactor: Redactor) {
  import Transcript._

  private val output = new ByteArrayOutputStream
  private val errors = new StringBuilder
  private val unlogged = new StringBuilder
  private var isCut = false

  def printed(bytes: Array[Byte]): Unit = synchronized {
    val room = MostOutputBytes - output.size
    isCut ||= bytes.length > room
    output.write(bytes, 0, bytes.length.min(room))
    keepEnd(unlogged, new String(bytes, UTF_8))
  }

  def complained(text: String): Unit = synchronized {
    keepEnd(errors, text)
    keepEnd(unlogged, text)
  }

  def flushLog(): Unit = {
    val lines = synchronized {
      try unlogged.result()
      finally unlogged.clear()
    }
    if (lines.nonEmpty) log(redactor.redact(lines))
  }

  def standardOutput: Array[Byte] = synchronized {
    val cut = s"\n[carpool: only the first ${MostOutputBytes >> 20} MB were kept]\n"
    output.toByteArray ++ (if (isCut) cut.getBytes(UTF_8) else Array.empty[Byte])
  }

  /** The end of its standard error, without the frames of Spark's own classes. */
  def lastWords: String = synchronized {
    redactor
      .redact(errors.result())
      .linesIterator
      .filterNot(Frame.matches)
      .toSeq
      .takeRight(LastLines)
      .mkString("\n")
  }

  /** Whether its JVM ended for that. A script then prints much more, about the lost connection. */
  def ranOutOfMemory: Boolean =
    synchronized(errors.indexOf("Terminating due to java.lang.OutOfMemoryError") >= 0)

  private def keepEnd(text: StringBuilder, more: String): Unit = {
    text ++= more
    if (text.length > 2 * TailChars) text.delete(0, text.length - TailChars)
  }
}

private object Transcript {
  private val MostOutputBytes = 16 << 20
  private val TailChars = 32 << 10
  private val LastLines = 40
  private val Frame =
    """\s*(at (org\.apache\.|py4j\.|scala\.|java\.|carpool\.).*|\.\.\. \d+ more)?""".r
}
