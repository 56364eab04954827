package carpool.spark.load

import java.util.Locale

/** Quantities as people read them. */
private[load] object Units {
  def bytes(count: Long): String =
    Seq("TB" -> 1e12, "GB" -> 1e9, "MB" -> 1e6, "kB" -> 1e3)
      .collectFirst {
        case (unit, size) if count >= size => "%.1f %s".formatLocal(Locale.ROOT, count / size, unit)
      }
      .getOrElse(s"$count B")

  def counted(count: Long, noun: String): String =
    "%,d %s%s".formatLocal(Locale.ROOT, count, noun, if (count == 1) "" else "s")
}
