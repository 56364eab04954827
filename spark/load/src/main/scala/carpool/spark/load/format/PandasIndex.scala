package carpool.spark.load.format

import scala.jdk.CollectionConverters._
import scala.util.Try

import org.apache.hadoop.fs.Path

import carpool.metadata.common.{Json, UserError}
import carpool.spark.hadoop.ReadErrors

/** pandas writes an index of evenly spaced numbers as a note in the footer, and not as a column. */
private[load] object PandasIndex {

  /** The name of such an index. One without a name only numbers the rows. */
  def unstoredIn(notes: java.util.Map[String, String]): Option[String] = for {
    note <- Option(notes.get("pandas")).flatMap(it => Try(Json.MAPPER.readTree(it)).toOption)
    index <- note.path("index_columns").asScala.find(_.path("kind").asText == "range")
    name <- Option(index.path("name").textValue)
  } yield name

  /** Refuses a file that would lose its index, unless `--schema` leaves that column out. */
  def requireStored(file: Path, found: ParquetColumns, wanted: Wanted): Unit = for {
    name <- found.unstoredIndex if !found.names.exists(_.equalsIgnoreCase(name))
    if wanted.schema.forall(Columns.named(_, name).nonEmpty)
  } throw new UserError(
    s"${ReadErrors.shown(file.toString)} has no column for its index $name, of which pandas only " +
      "noted the range; write it with to_parquet(index=True), or give a --schema without that column"
  )
}
