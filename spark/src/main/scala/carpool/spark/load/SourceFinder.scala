package carpool.spark.load

import java.util.Locale

import org.apache.spark.SparkThrowable
import org.apache.spark.sql.catalyst.util.CharVarcharUtils
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.datasources.{HadoopFsRelation, LogicalRelation}
import org.apache.spark.sql.types.{StructField, StructType}

import carpool.pool.{PartitionFolder, UserError}

/**
 * Files to load, and what the user has said about them.
 *
 * @param format or `None` to go by the files' names
 * @param schema columns as DDL, or `None` to take them from the files
 * @param options of Spark's reader for that format
 */
final case class Origin(
    path: String,
    format: Option[String] = None,
    schema: Option[String] = None,
    options: Map[String, String] = Map.empty
)

/** Works out how an origin's files are to be read, and with which columns. */
final class SourceFinder(spark: SparkSession, origin: Origin) {
  import SourceFinder._
  import origin.path

  private val conf = spark.sessionState.newHadoopConf()
  private val chosen = origin.options.map { case (key, value) => lower(key) -> value }
  private val listing = new Listing(path, chosen.get("pathglobfilter"), conf)
  private val format = origin.format.getOrElse(listing.format)
  private val named = origin.schema.map(parseSchema)
  private val defaults = Defaults.getOrElse(
    format,
    throw new UserError(s"unknown format '$format'; use parquet, csv, json or text")
  )
  private val csv = Option.when(format == "csv" && listing.firstFile.nonEmpty) {
    new CsvDialect(listing.paths, chosen, conf)
  }

  /**
   * @param table the columns of the table that the rows are to join, if there is one
   * @param loaded that table's folders, whose files are not looked into again
   */
  def find(table: Option[StructType], loaded: Seq[PartitionFolder] = Nil): Source = {
    val quoting = csv.map { dialect =>
      dialect.quoting(read(table, Map("inferschema" -> "false")).without(loaded).paths)
    }
    read(table, quoting.fold(Map.empty[String, String])(_ -- chosen.keys))
  }

  private def read(table: Option[StructType], prevailing: Map[String, String]): Source = {
    val folders = listing.folderOptions(table)
    val options = defaults ++ folders ++ csv.toSeq.flatMap(_.options(named)) ++ chosen ++ prevailing
    val columns = named.orElse(table.map(readAs(_, options)))
    val relation = checkingHeaders(resolve(options, columns))
    val found = relation.location.listFiles(Nil, Nil)
    listing.requireNoneMissed(found)
    val order = table.filter(sameNames(_, relation.schema)).orElse(named)
    new Source(relation, found, inOrder(relation.schema, order).toNullable, chosen.get("mode"))
  }

  /**
   * One day's files might be inferred to have other types than the last day's, so they are read
   * with the table's. Columns that differ by name are left so, and the append is then refused.
   */
  private def readAs(table: StructType, options: Map[String, String]): StructType =
    if (listing.firstFile.isEmpty || csv.nonEmpty && !options("header").toBoolean) table
    else {
      val found = resolve(options + ("inferschema" -> "false"), None)
      def typed(column: StructField) =
        table.find(_.name.equalsIgnoreCase(column.name)).getOrElse(column)
      format match {
        case "json" => StructType((table ++ found.schema.map(typed)).distinct)
        case "csv" => StructType(found.schema.map(typed))
        case _ =>
          val inFolders = found.partitionSchema.names.toSet
          StructType(found.schema.map(c => if (inFolders(c.name)) typed(c) else c))
      }
    }

  /** Spark reads CSV by position, so a file with its columns in another order must be refused. */
  private def checkingHeaders(relation: HadoopFsRelation): HadoopFsRelation =
    if (!csv.exists(_.namesExactly(relation.dataSchema)) || chosen.contains("enforceschema"))
      relation
    else relation.copy(options = relation.options + ("enforceschema" -> "false"))(spark)

  private def resolve(options: Map[String, String], columns: Option[StructType]) = {
    val reader = spark.read.format(format).options(options)
    columns.foreach(reader.schema)
    val table =
      try reader.load(path)
      catch {
        case e: SparkThrowable if e.getCondition == "UNABLE_TO_INFER_SCHEMA" => throw noColumns
        case ReadErrors.BadFile(e) =>
          throw ReadErrors.unreadable(ReadErrors.fileNamedIn(e).getOrElse(path), e)
      }
    if (table.schema.isEmpty) throw noColumns
    // If a column was written as CHAR, Spark puts a projection that pads it above the scan.
    val scan = table.queryExecution.analyzed.collectFirst { case scan: LogicalRelation => scan }
    scan.get.relation.asInstanceOf[HadoopFsRelation]
  }

  private def noColumns = new UserError(
    s"${ReadErrors.shown(path)} has no records to take columns from; " +
      "check it and --format, or give --schema"
  )
}

private object SourceFinder {

  // In lower case, so that a user's replace them. Inference passes over malformed records, so that
  // the survey can name their lines.
  private val Defaults = Map(
    "parquet" -> Map("parquet.page.verify-checksum.enabled" -> "true"),
    "csv" -> Map("header" -> "true", "inferschema" -> "true"),
    "json" -> Map("mode" -> "DROPMALFORMED", "maxstringlen" -> Int.MaxValue.toString),
    // Or a carriage return would end a line too, and be lost.
    "text" -> Map("linesep" -> "\n")
  )

  private def lower(text: String) = text.toLowerCase(Locale.ROOT)

  private def sameNames(one: StructType, other: StructType) =
    one.names.map(lower).toSet == other.names.map(lower).toSet

  /** Spark puts the columns of folders last, wherever they were asked for. */
  private def inOrder(columns: StructType, order: Option[StructType]): StructType = {
    val names = order.toSeq.flatMap(_.names).map(lower)
    val (placed, others) = columns.partition(column => names.contains(lower(column.name)))
    StructType(placed.sortBy(column => names.indexOf(lower(column.name))) ++ others)
  }

  private def parseSchema(ddl: String): StructType =
    try {
      val columns = StructType.fromDDL(ddl)
      CharVarcharUtils.replaceCharVarcharWithString(columns).asInstanceOf[StructType]
    } catch {
      case e: SparkThrowable =>
        throw new UserError(
          s"cannot parse --schema: ${ReadErrors.reason(e)}; write it like 'id BIGINT, name STRING'"
        )
    }
}
