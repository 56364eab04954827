package carpool.spark.stream

import java.io.InputStream
import java.nio.charset.StandardCharsets.UTF_8

import carpool.spark.task.{Counters, Lines}

/** Reads a script's stderr: counters go to `counters`, and only the end of the rest is kept. */
private[spark] final class Stderr(counters: Counters) {
  import Stderr._

  private val end = new StringBuilder

  def read(in: InputStream): Unit =
    new Lines.Reader(in, MaxChars).map(new String(_, UTF_8)).foreach {
      case Counter(group, name, amount) =>
        counters.add(s"${group.trim}.${name.trim}", amount.toLong)
      case line if line.startsWith("reporter:status:") =>
      case line => keep(line)
    }

  def tail: String = synchronized {
    (if (end.length > MaxChars) "..." + end.takeRight(MaxChars) else end.toString).stripTrailing
  }

  private def keep(line: String): Unit = synchronized {
    end.append(line).append('\n')
    if (end.length > 4 * MaxChars) end.delete(0, end.length - 2 * MaxChars)
  }
}

private[spark] object Stderr {
  private val MaxChars = 2000
  private val Counter = """reporter:counter:([^,]*),([^,]*),\s*(-?\d{1,18})\s*""".r
}
