package carpool.spark.program.protocol

import java.io.IOException
import java.nio.charset.StandardCharsets.UTF_8

import carpool.metadata.common.UserError
import carpool.metadata.jobs.Redactor

/**
 * What an application prints, in bounded memory however much that is. Thread-safe.
 *
 * @param keepsOutput whether its standard output is a result, and not only for the log
 */
final class Transcript(
    log: String => Unit,
    redactor: Redactor,
    keepsOutput: Boolean,
    maxOutputBytes: Long = Transcript.MaxOutputBytes
) extends AutoCloseable {
  import Transcript._

  private var output = Option.empty[OutputSpool]
  private var loss = Option.empty[Exception]
  private val errors = new StringBuilder
  private val unlogged = new StringBuilder

  /** Set it before the program starts, if a client shows what that prints. */
  @volatile var console = Option.empty[ConsoleFeed]

  def printed(bytes: Array[Byte]): Unit = synchronized {
    console.foreach(_.printed(bytes))
    if (keepsOutput && loss.isEmpty && bytes.nonEmpty) keep(bytes)
    keepEnd(unlogged, new String(bytes, UTF_8))
  }

  /** Throws if some of the standard output could not be kept. The program may not have noticed. */
  def requireWhole(): Unit = synchronized(loss).foreach(throw _)

  /** None if it printed nothing. */
  def standardOutput: Option[OutputSpool] = {
    requireWhole()
    synchronized(output)
  }

  override def close(): Unit = synchronized {
    loss = loss.orElse(Some(new IllegalStateException("the transcript is closed")))
    output.foreach(_.close())
    output = None
  }

  private def keep(bytes: Array[Byte]): Unit =
    if (output.fold(0L)(_.size) + bytes.length > maxOutputBytes) {
      val advice = "write large results with df.write"
      loss = Some(new UserError(s"a program may print ${maxOutputBytes >> 20} MB at most: $advice"))
    } else
      try {
        if (output.isEmpty) output = Some(new OutputSpool)
        output.get.append(bytes)
      } catch {
        case e: IOException => loss = Some(new NodeFault(s"what it printed could not be kept: $e"))
      }

  def complained(text: String): Unit = synchronized {
    console.foreach(_.complained(text))
    keepEnd(errors, text)
    keepEnd(unlogged, text)
  }

  /** For what an earlier driver has logged and shown. */
  def recallOutput(bytes: Array[Byte]): Unit = synchronized {
    printed(bytes)
    unlogged.clear()
  }

  def recallErrors(text: String): Unit = synchronized(keepEnd(errors, text))

  def flushLog(): Unit = {
    val lines = synchronized {
      try unlogged.result()
      finally unlogged.clear()
    }
    if (lines.nonEmpty) log(redactor.redact(lines))
    console.foreach(_.flush())
  }

  /** The end of its standard error, without the frames of Spark's own classes. */
  def lastWords: String = synchronized {
    redactor
      .redact(errors.result())
      .linesIterator
      .filterNot(line => Frame.matches(line) || LoggedError.matches(line))
      .toSeq
      .takeRight(LastLines)
      .mkString("\n")
  }

  /** Whether its JVM ended for that. A script then prints much more, about the lost connection. */
  def ranOutOfMemory: Boolean =
    synchronized(errors.indexOf("Terminating due to java.lang.OutOfMemoryError") >= 0)

  /** Whether Carpool's code in the process has ended it, for a fault. */
  def blamedItsNode: Boolean = synchronized(errors.indexOf(Transcript.NodeWillNotDo) >= 0)

  private def keepEnd(text: StringBuilder, more: String): Unit = {
    text ++= more
    if (text.length > 2 * TailChars) text.delete(0, text.length - TailChars)
  }
}

private[program] object Transcript {

  /** Begins the line in which Carpool's code in a program's process says why it gives up. */
  val NodeWillNotDo = "The pool ends this try: "

  /** The output is one file, and the nodes take no upload that is much larger. */
  private val MaxOutputBytes = 512L << 20
  private val TailChars = 32 << 10
  private val LastLines = 40

  /** PySpark logs an error of a query with all its frames, in one line, and then raises it. */
  private val LoggedError = """\{"ts": .*"logger": "\w*QueryContextLogger".*""".r
  private val Frame =
    """\s*(at (org\.apache\.|py4j\.|scala\.|java\.|carpool\.).*|\.\.\. \d+ more)?""".r
}
