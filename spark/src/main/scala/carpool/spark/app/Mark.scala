package carpool.spark.app

import java.nio.charset.StandardCharsets.UTF_8

import scala.collection.mutable

import carpool.link.Digest
import carpool.spark.shipped.Launch

/**
 * Begins the id of each segment that a program saves, and is in the name of each file. By it a later
 * attempt knows which of its writes is done again. See journal/appends.md.
 *
 * @param query equal for the same [[QueryKey]] within one submission
 * @param rows equal for the same rows
 */
private final case class Mark(run: String, attempt: String, query: String, rows: String) {
  def supersedes(name: String): Boolean = Mark.in(name).exists { other =>
    other.run == run && other.attempt != attempt && (other.query == query || other.rows == rows)
  }

  override def toString: String = s"$run-$attempt-$query-$rows"
}

private object Mark {
  private val Written = "([0-9a-f]{32})-([0-9a-f]{16})-([0-9a-f]{16})-([0-9a-f]{16})".r

  def in(name: String): Option[Mark] =
    Written.findFirstMatchIn(name).map(m => Mark(m.group(1), m.group(2), m.group(3), m.group(4)))
}

/** Marks one attempt's writes. Thread-safe. */
private final class Marks(launch: Launch) {
  private val counts = mutable.Map.empty[String, Int]

  def next(target: String, query: Digest, rows: Digest): Mark = Mark(
    launch.run,
    launch.attempt,
    numbered(s"$target query ${launch.night} $query"),
    numbered(s"$target rows $rows")
  )

  /** Was this segment or file written by an attempt before this one, since the job last completed? */
  def isEarlier(name: String): Boolean =
    Mark.in(name).exists(mark => mark.run == launch.run && mark.attempt != launch.attempt)

  def areEarlier(names: Seq[String]): Boolean = names.nonEmpty && names.forall(isEarlier)

  /**
   * May a write that must not overwrite go to a target that holds these? What earlier attempts
   * appended after making it stays, until those appends are done again too.
   */
  def makesAgain(mark: Mark, names: Seq[String]): Boolean =
    names.isEmpty || areEarlier(names) && names.exists(mark.supersedes)

  /** A program may well append the same thing twice. Each time stands for itself. */
  private def numbered(key: String): String = synchronized {
    counts(key) = counts.getOrElse(key, 0) + 1
    Digest.of(s"$key ${counts(key)}".getBytes(UTF_8)).hex.take(16)
  }
}
