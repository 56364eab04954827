package carpool.spark.load

import scala.jdk.CollectionConverters._
import scala.util.Using

import org.apache.spark.SparkThrowable
import org.apache.spark.sql.catalyst.util.{CaseInsensitiveMap, CharVarcharUtils}
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.datasources.{
  DataSourceUtils,
  HadoopFsRelation,
  PartitionDirectory
}
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat
import org.apache.spark.sql.internal.SQLConf
import org.apache.spark.sql.types.{Metadata, NullType, StringType, StructType, TimeType}

import carpool.metadata.catalog.{FileConventions, Trust}
import carpool.metadata.common.UserError
import carpool.spark.hadoop.{LimitedCodec, ReadErrors}
import carpool.spark.load.format.{
  Columns,
  EarlierOptions,
  FolderValues,
  CsvSource,
  JsonSource,
  NewFiles,
  ReadOptions,
  Reading,
  SourceFormat,
  TextSource,
  Wanted
}
import carpool.spark.load.format.Columns.{lower, named}
import carpool.spark.load.source.{
  FileSelection,
  ListedFileIndex,
  Listing,
  Source,
  WholeFiles,
  Workers
}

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

/**
 * Works out how an origin's files are to be read, and with which columns. It refuses them if
 * Spark's readers would then change or drop a value. A program's files do not come this way.
 */
final class SourceFinder(spark: SparkSession, origin: Origin) {
  import SourceFinder._
  import origin.path

  private val conf = spark.sessionState.newHadoopConf()
  private val chosen = origin.options.map { case (key, value) => lower(key) -> value }
  private val listing = new Listing(path, chosen.get("pathglobfilter"), conf)
  private val format = SourceFormat.called(origin.format.getOrElse(listing.format))
  private val schema = origin.schema.map(parseSchema)
  format.requireKnown(origin.options)

  /**
   * @param table the columns of the table that the rows are to join, if there is one
   * @param selection chooses the files that this table is to get. No others are looked into.
   * @param trust what the user has promised about the files
   */
  private[load] def find(
      table: Option[StructType],
      selection: Option[FileSelection] = None,
      trust: Set[Trust] = Set.empty
  ): Source =
    SQLConf.withExistingConf(spark.sessionState.conf) {
      val loaded = selection.map(_.loaded)
      val earlier =
        new EarlierOptions(loaded.flatMap(_.table), format.name, chosen.contains("locale"))
      val options = Defaults ++ format.defaults ++ listing.folderOptions(table) ++ chosen
      val conventions = loaded.fold(FileConventions.NONE)(_.conventions)
      val wanted = Wanted(schema, table, conventions, loaded.toSeq.flatMap(_.earlierLoads), earlier)
      listing.requireSameAsStreamLog(spark)
      val (listed, found) = list(options, wanted)
      if (!Seq("recursivefilelookup", "basepath").exists(chosen.contains))
        listing.requireAllColumns(found, listed.partitionSchema, table)
      Using.resource(newWorkers)(listing.requireClosedFiles)
      val all = new Source(listed, found, listed.schema, listing = Some(listing))
      val fresh = selection.fold(all)(_.newIn(all)).paths.toSet
      val whole = new WholeFiles(all.paths.filter(fresh), conf, trust(Trust.WHOLE_FILES))
      whole.requireNoWriterInMidLine()
      val unread =
        found.map(folder => folder.copy(files = folder.files.filter(f => fresh(f.getPath))))
      FolderValues.requireExact(listed.partitionSchema, unread, found, wanted)

      val reading = Using.resource(newWorkers) { workers =>
        val files = new NewFiles(listed.copy(fileFormat = format.reader)(spark), unread, workers)
        val inFiles = wanted.without(listed.partitionSchema)
        blamingTheSource {
          if (fresh.nonEmpty) {
            val own = format.examine(files, earlier.withLocale(options, inFiles.columns), inFiles)
            val stated = new ReadOptions(chosen)
            stated.requireNoneForgotten(earlier.ofEachLoad, files, own)
            Reading(
              own.options ++ stated.note,
              own.columns,
              earlier.notingLocale(own.options, own.conventions)
            )
          } else Reading(options, inFiles.columns.getOrElse(format.columnsOfNoFiles))
        }
      }
      if (Seq(CsvSource, TextSource, JsonSource).contains(format))
        Using.resource(newWorkers) { workers =>
          // Half of a JSON record is malformed.
          if (format != JsonSource) whole.requireLastLines(chosen.get("linesep"), workers)
          whole.requireEndMarks(workers)
        }
      val relation = listed.copy(
        dataSchema = reading.columns.toNullable,
        fileFormat = format.reader,
        options = CaseInsensitiveMap(reading.options)
      )(spark)
      if (reading.columns.isEmpty && (fresh.nonEmpty || wanted.columns.isEmpty)) throw noColumns
      Columns.requireDistinct(reading.columns, path)
      blamingTheSource(DataSourceUtils.verifySchema(format.reader, reading.columns, true))
      val order = table.filter(sameNames(_, relation.schema)).orElse(schema)
      val columns = inOrder(relation.schema, order).toNullable
      all.readAs(
        relation,
        columns,
        chosen.get("mode"),
        reading.conventions.withTrust(trust.toSeq.asJava)
      )
    }

  private def newWorkers = new Workers(spark.sparkContext.defaultParallelism)

  /** A table may be replaced by files that are empty, but not because no file was found. */
  def requireSomeFile(source: Source): Unit =
    if (source.fileCount == 0 && !listing.hasOnlyEmptyFiles)
      throw new UserError(
        s"${ReadErrors.shown(path)} has no file to load, so the table was not replaced; names " +
          "that start with . or _ are passed over, as are those that fail --option pathGlobFilter"
      )

  /** Lists the files without opening any. The relation's only true columns are the folders'. */
  private def list(
      options: Map[String, String],
      wanted: Wanted
  ): (HadoopFsRelation, Seq[PartitionDirectory]) = {
    def listWith(types: StructType) = blamingTheSource {
      val index = new ListedFileIndex(spark, listing, options, types)
      Columns.requireDistinct(index.partitionSchema, path)
      val relation = HadoopFsRelation(
        index,
        index.partitionSchema,
        new StructType,
        None,
        new ParquetFileFormat,
        CaseInsensitiveMap(options)
      )(spark)
      (relation, index.listFiles(Nil, Nil))
    }
    val stated = (wanted.schema ++ wanted.table).flatten.toSeq
      .distinctBy(column => lower(column.name))
      // The paths of a table's partitions are compared as text.
      .map(own =>
        wanted.table.flatMap(named(_, own.name)).fold(own)(it => own.copy(name = it.name))
      )
      .filter(column => new ParquetFileFormat().supportReadDataType(column.dataType))
    val known = StructType(stated.map(_.copy(metadata = Metadata.empty)))
    val (relation, found) = listWith(known)
    listing.requireNoneMissed(found, wanted.table)
    val inferred = relation.partitionSchema.filter(column => named(known, column.name).isEmpty)
    // Spark takes 10:30:00 for a TIME, though it does not support that type yet. A VOID could never get a value.
    val codes = inferred.filter { column =>
      column.dataType.isInstanceOf[TimeType] || column.dataType == NullType ||
      FolderValues.changedBy(column, found, found, isChosen = false).nonEmpty
    }
    if (codes.isEmpty) (relation, found)
    else listWith(StructType(known ++ codes.map(_.copy(dataType = StringType))))
  }

  private def blamingTheSource[T](step: => T): T =
    try step
    catch {
      case e: UserError => throw e
      case ReadErrors.BadFile(e) =>
        throw ReadErrors.unreadable(ReadErrors.fileNamedIn(e).getOrElse(path), e)
    }

  private def noColumns = new UserError(
    s"${ReadErrors.shown(path)} has no records to take columns from; " +
      "check it and --format, or give --schema" +
      (if (format == JsonSource) ", or --option multiLine=true if records span lines" else "")
  )
}

private[load] object SourceFinder {

  /** A recorded plan that lacks this option is from a load that skipped damaged blocks. */
  private val Defaults = Map(LimitedCodec.SkipsDamageKey -> "false")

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
