package carpool.spark.stream

import java.io.InputStream
import java.nio.charset.StandardCharsets.UTF_8

/** Reads a script's stderr: counters go to `counters`, and only the end of the rest is kept. */
private final class Stderr(counters: Counters) {
  import Stderr._

  private val end = new StringBuilder

  def read(in: InputStream): Unit =
    new Lines.Reader(in, MostChars).map(new String(_, UTF_8)).foreach {
      case Counter(group, name, amount) =>
        counters.add(s"${group.trim}.${name.trim}", amount.toLong)
      case line if line.startsWith("reporter:status:") =>
      case line => keep(line)
    }

  def tail: String = synchronized {
    (if (end.length > MostChars) "..." + end.takeRight(MostChars) else end.toString).stripTrailing
  }

  private def keep(line: String): Unit = synchronized {
    end.append(line).append('\n')
    if (end.length > 4 * MostChars) end.delete(0, end.length - 2 * MostChars)
  }
}

private object Stderr {
  private val MostChars = 2000
  private val Counter = """reporter:counter:([^,]*),([^,]*),\s*(-?\d{1,18})\s*""".r
}
