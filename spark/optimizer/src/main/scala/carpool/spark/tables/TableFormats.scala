package carpool.spark.tables

import java.io.IOException

import carpool.metadata.common.UserError
import org.apache.hadoop.fs.{FileStatus, FileSystem, Path}

/**
 * Recognises the folders of table formats such as Delta Lake and Apache Iceberg. Their metadata says
 * which files and rows count, so a loader that reads every file would store deleted rows too.
 *
 * @param isGlob whether the user gave a pattern, and not one file or folder
 */
final class TableFormats(files: FileSystem, isGlob: Boolean) {
  import TableFormats._

  /** Throws [[UserError]] if any of these is such a table, lies in one or has one inside. */
  def requirePlainFiles(matches: Seq[FileStatus]): Unit = {
    val above = matches.flatMap(entry => ancestorsOf(entry.getPath)).distinct
    above.foreach(folder => refuseIfTable(folder, name => exists(new Path(folder, name))))
    matches.filter(_.isDirectory).foreach(entry => checkAllOf(entry.getPath, isNamed = !isGlob))
  }

  private def checkAllOf(folder: Path, isNamed: Boolean): Unit = {
    val inside = files.listStatus(folder).filter(_.isDirectory).map(_.getPath)
    // The loader compares a streaming query's log with the files, but only in a folder that is named.
    val names = inside.map(_.getName).toSet -- Option.when(isNamed)(StreamingLog)
    refuseIfTable(folder, names)
    inside.filterNot(isHidden).foreach(checkAllOf(_, isNamed = false))
  }

  /** @param has whether the folder has a folder of that name */
  private def refuseIfTable(folder: Path, has: String => Boolean): Unit = {
    if (HiveDelta.matches(folder.getName)) refuse(folder.getParent, "a transactional Hive table")
    Markers
      .find(marker =>
        has(marker.folder) && marker.files.forall(hasFiles(new Path(folder, marker.folder), _))
      )
      .foreach(marker => refuse(folder, marker.description))
  }

  private def hasFiles(folder: Path, pattern: String): Boolean =
    orFalse(files.listStatus(folder).exists(_.getPath.getName.matches(pattern)))

  private def exists(path: Path): Boolean = orFalse(files.exists(path))
}

private object TableFormats {

  /** @param files a pattern for the name of one file in `folder`, if its own name is a common word */
  private final case class Marker(description: String, folder: String, files: Option[String] = None)

  private val StreamingLog = "_spark_metadata"

  private val Markers = Seq(
    Marker("a Delta Lake table", "_delta_log"),
    Marker("an Apache Iceberg table", "metadata", Some(".*\\.metadata\\.json(\\.gz)?")),
    Marker("an Apache Hudi table", ".hoodie"),
    Marker("an Apache Paimon table", "schema", Some("schema-\\d+")),
    Marker("the output of a streaming query", StreamingLog)
  )

  /** Hive pads a transaction's number to seven digits, so a date has too many. */
  private val HiveDelta = "base_\\d{7}(_v\\d+)?|(delete_)?delta_\\d{7}_\\d{7}(_.*)?".r

  private def ancestorsOf(path: Path): Seq[Path] =
    Iterator.iterate(path.getParent)(_.getParent).takeWhile(_ != null).toSeq

  private def isHidden(folder: Path): Boolean =
    folder.getName.startsWith(".") || folder.getName.startsWith("_") && !folder.getName.contains(
      "="
    )

  /** The user may be allowed to read a table, but not the folders above it. */
  private def orFalse(test: => Boolean): Boolean =
    try test
    catch { case _: IOException => false }

  private def refuse(table: Path, description: String): Nothing = throw new UserError(
    s"${table.toString.stripPrefix("file:")} is $description, whose metadata says which of its " +
      "files and rows count, and load would take them all. Read it in a Spark program, with that " +
      "format's own reader, and store it with saveAsTable"
  )
}
