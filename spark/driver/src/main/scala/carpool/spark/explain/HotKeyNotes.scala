package carpool.spark.explain

import carpool.spark.task.Choice

/** What `carpool explain` says of a join's or a window's hot keys. */
private object HotKeyNotes {
  private val MaxKeysShown = 5

  /** For rows of a dozen columns, from decoding to the output file. See journal/paged-rows.md. */
  private val RowsPerSecond = 1000000L

  /** @param secondsLeft until the night's deadline, if it has one */
  def of(choice: Choice, secondsLeft: Option[Long]): String = {
    val keys = s"${choice.place} (${choice.values.take(MaxKeysShown).mkString("; ")})"
    if (choice.kind != Choice.Unsplit) s"It would split the hot keys of $keys."
    else {
      val seconds = (choice.unsplitRows + RowsPerSecond - 1) / RowsPerSecond
      val late = secondsLeft.filter(_ < seconds).fold("") { left =>
        val when = if (left > 0) s"is in ${shown(left)}" else "has passed"
        s" That task would miss the deadline, which $when."
      }
      s"Warning: it could not split the hot keys of $keys. At about a million rows a second, " +
        s"one task takes ${shown(seconds)}, however many nodes the job has.$late"
    }
  }

  private def shown(seconds: Long): String =
    if (seconds < 120) s"$seconds s"
    else if (seconds < 7200) s"${seconds / 60} min"
    else s"${seconds / 3600} h ${seconds / 60 % 60} min"
}
