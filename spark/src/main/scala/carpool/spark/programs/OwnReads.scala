package carpool.spark.programs

import java.nio.file.{Files, Path}

import scala.jdk.CollectionConverters._

import carpool.pool.Json

/**
 * What a script's own code has done outside the pool, as carpool_reads.py has logged it.
 *
 * @param versions of the paths that it has read or asked about, at the first time
 * @param names in the folders that it has listed, at the first time
 * @param changed the paths that it has written, made, moved or removed
 * @param other something that it has read and that has no version
 */
final case class OwnReads(
    versions: Map[String, String] = Map.empty,
    names: Map[String, Set[String]] = Map.empty,
    changed: Set[String] = Set.empty,
    other: Option[String] = None
)

object OwnReads {

  /** Throws if the log is damaged. */
  def parse(log: Path): OwnReads = {
    val lastFirst = Files.readAllLines(log).asScala.toSeq.reverse
    val entries = lastFirst.map(Json.MAPPER.readValue(_, classOf[Array[String]]))
    entries.foldLeft(OwnReads()) { (all, entry) =>
      val (subject, found) = (entry(1), entry(2))
      entry(0) match {
        case "read" => all.copy(versions = all.versions.updated(subject, found))
        case "listed" => all.copy(names = all.names.updated(subject, found.split("/").toSet - ""))
        case "changed" => all.copy(changed = all.changed + subject)
        case _ => all.copy(other = Some(subject))
      }
    }
  }
}
