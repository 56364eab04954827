package carpool.spark.program.protocol

import java.nio.charset.StandardCharsets.UTF_8

import carpool.metadata.jobs.Redactor
import carpool.metadata.journal.Consoles.{Console, Tail}

/**
 * Passes on what a program prints, to a client that shows it as it comes. Thread-safe.
 *
 * @param publish blocks
 * @param earlierErrors what an earlier driver has published of this try's standard error
 */
final class ConsoleFeed(
    night: String,
    tryId: String,
    redactor: Redactor,
    publish: Console => Unit,
    earlierErrors: Tail = Tail.EMPTY
) {
  private var out = Tail.EMPTY
  private var err = earlierErrors
  private var status = 0
  private var published: Console = _

  /** The last line of the standard error, until it is whole and can be redacted. */
  private val unfinishedLine = new StringBuilder

  /** The client gets the rest of the standard output at the end, from the job's output. */
  private var hasPrintedAPassword = false

  def printed(bytes: Array[Byte]): Unit = synchronized {
    if (!hasPrintedAPassword && bytes.nonEmpty) {
      val next = out.plus(bytes)
      val text = new String(next.bytes, UTF_8)
      hasPrintedAPassword = redactor.secrets.stream.anyMatch(text.contains(_))
      if (!hasPrintedAPassword) out = next
    }
  }

  def complained(text: String): Unit = synchronized {
    unfinishedLine ++= text
    if (unfinishedLine.length > ConsoleFeed.MaxLineChars) passErrors(unfinishedLine.length)
    else passErrors(unfinishedLine.lastIndexOf("\n") + 1)
  }

  /** Blocks. */
  def end(exitStatus: Int): Unit = {
    synchronized {
      passErrors(unfinishedLine.length)
      status = exitStatus
    }
    flush()
  }

  /** Blocks. From one thread at a time. */
  def flush(): Unit = {
    val latest = synchronized(new Console(night, tryId, out, err, status))
    if (latest != published) publish(latest)
    published = latest
  }

  private def passErrors(chars: Int): Unit = if (chars > 0) {
    err = err.plus(redactor.redact(unfinishedLine.substring(0, chars)).getBytes(UTF_8))
    unfinishedLine.delete(0, chars)
  }
}

private object ConsoleFeed {
  private val MaxLineChars = 32 << 10
}
