package carpool.spark.process

import java.io.PrintStream

/** One line that is written over and over, and then erased. Thread-safe. */
final class Progress(terminal: Option[PrintStream]) extends AutoCloseable {
  private var closed = false

  def show(text: String): Unit = synchronized {
    if (!closed) terminal.foreach { out =>
      out.print(s"\r$text\u001b[K")
      out.flush()
    }
  }

  def close(): Unit = synchronized {
    show("")
    closed = true
  }
}

object Progress {
  def onTerminal(): Progress = new Progress(Option(System.console).map(_ => System.err))
}
