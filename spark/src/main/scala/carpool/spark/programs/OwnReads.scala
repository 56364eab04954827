package carpool.spark.programs

import java.nio.charset.StandardCharsets.ISO_8859_1
import java.nio.file.{Files, Path}
import java.util.zip.CRC32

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

  /** A script that ends in the usual way closes its log with the CRC-32 of the lines before. */
  def parse(log: Path): OwnReads = {
    val lines = Files.readAllLines(log, ISO_8859_1).asScala.toSeq
    val checksum = new CRC32
    lines.dropRight(1).foreach(line => checksum.update(s"$line\n".getBytes(ISO_8859_1)))
    if (lines.lastOption.contains(s"""["end", "${checksum.getValue}", ""]""")) of(lines.init)
    else OwnReads(other = Some("whatever is missing from its incomplete record of reads"))
  }

  private def of(lines: Seq[String]): OwnReads = {
    val lastFirst = lines.reverse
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
