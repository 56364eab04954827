package carpool.spark.reference

import carpool.metadata.common.UserError
import org.apache.hadoop.fs.Path

/**
 * Where source files are now, as the user says with `--moved OLD=NEW`.
 *
 * @param recorded the paths of all the source files in the plan
 */
private final class MovedFiles(moves: Seq[String], recorded: Seq[String]) {

  /** Old and new places, the most specific first. */
  private val places = moves.map(parse).sortBy(-_._1.length)

  def locate(path: String): String = places
    .collectFirst { case (old, now) if isIn(old, path) => join(now, path.stripPrefix(old)) }
    .getOrElse(path)

  /** Partition folders have `=` in their names, so OLD is the longest start that the plan knows. */
  private def parse(move: String): (String, String) = move.indices.reverseIterator
    .filter(at => move(at) == '=' && at > 0 && at < move.length - 1)
    .map(at => (qualified(move.take(at)), at))
    .collectFirst {
      case (old, at) if recorded.exists(isIn(old, _)) => old -> qualified(move.drop(at + 1))
    }
    .getOrElse {
      val example = recorded.headOption.fold("")(path => s", such as ${path.stripPrefix("file:")}")
      throw new UserError(
        s"--moved $move: write OLD=NEW, where OLD is a source file of the plan$example, or a " +
          "folder above one"
      )
    }

  private def isIn(place: String, path: String) =
    path == place || path.startsWith(place.stripSuffix("/") + "/")

  private def join(place: String, rest: String) =
    if (rest.isEmpty) place else s"${place.stripSuffix("/")}/${rest.stripPrefix("/")}"

  private def qualified(place: String): String =
    if (place.matches("[a-zA-Z][a-zA-Z0-9+.-]*:/.*")) new Path(place).toString
    else s"file:${java.nio.file.Path.of(place).toAbsolutePath.normalize}"
}
