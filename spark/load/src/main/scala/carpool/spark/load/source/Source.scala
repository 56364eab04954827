package carpool.spark.load.source

import java.nio.charset.StandardCharsets.UTF_8

import scala.jdk.CollectionConverters._

import carpool.link.Digest
import carpool.metadata.catalog.{FileConventions, LoadHistory, PartitionFolder, SourceFiles}
import carpool.spark.plan.FolderPaths
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.{FileStatus, Path}
import org.apache.spark.paths.SparkPath
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.csv.CSVOptions
import org.apache.spark.sql.catalyst.expressions.InterpretedOrdering
import org.apache.spark.sql.catalyst.util.PermissiveMode
import org.apache.spark.sql.execution.datasources._
import org.apache.spark.sql.execution.datasources.csv.CSVFileFormat
import org.apache.spark.sql.execution.datasources.json.JsonFileFormat
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat
import org.apache.spark.sql.internal.SQLConf
import org.apache.spark.sql.sources.DataSourceRegister
import org.apache.spark.sql.types.{LongType, StringType, StructField, StructType}

/**
 * The files that a table is loaded from, as stock Spark sees them.
 *
 * @param schema the relation's columns, those from `key=value` folders included, in any order
 * @param mode Spark's name for what becomes of a malformed record; by default it is refused
 * @param identities of its files, including those that were left out as known
 * @param hasLongRows whether it is known to have rows so long that a small heap holds only one reader's
 * @param listing how `carpool load` found the files, or `None` if they are a program's
 */
final class Source private[load] (
    relation: HadoopFsRelation,
    folders: Seq[PartitionDirectory],
    val schema: StructType,
    mode: Option[String] = None,
    private[load] val identities: Map[Path, FileIdentity] = Map.empty,
    heldVersions: Option[FileVersions] = None,
    conventions: FileConventions = FileConventions.NONE,
    val hasLongRows: Boolean = false,
    listing: Option[Listing] = None
) extends SlicedRows {
  val reader = new SliceReader(relation, schema, mode.getOrElse(SliceReader.Refuse))

  /** The columns that come from `key=value` folders, the outermost first. */
  val folderColumns: StructType = StructType(relation.partitionSchema.map { column =>
    schema(SliceReader.placeOf(column.name, schema))
  })

  /** Each file as one slice: by the values of their folders, and then by name. */
  private[load] val files: IndexedSeq[PartitionedFile] = {
    val all = for {
      folder <- folders.toIndexedSeq
      file <- folder.files if file.getLen > 0
    } yield PartitionedFile(
      folder.values,
      SparkPath.fromPath(file.getPath),
      start = 0,
      length = file.getLen,
      modificationTime = file.getModificationTime,
      fileSize = file.getLen
    )
    val byValue = InterpretedOrdering.forSchema(folderColumns.map(_.dataType))
    all.sortBy(_.toPath.toString).sortBy(_.partitionValues)(byValue)
  }

  private[load] lazy val conf: Configuration =
    relation.sparkSession.sessionState.newHadoopConfWithOptions(relation.options)

  private[load] lazy val versions: FileVersions = heldVersions.getOrElse(
    new FileVersions(
      conf,
      relation.location.isInstanceOf[InMemoryFileIndex],
      listing.fold(Map.empty[Path, String])(_.etags)
    )
  )

  private[load] lazy val scope: SourceScope = listing.get.scope

  /** Whether a column that a file lacks is read as nulls, and not refused. */
  private[load] def isJson: Boolean = relation.fileFormat.isInstanceOf[JsonFileFormat]

  /** Refuses a file that changes. A recorded plan's source lists none, as its chunks have digests. */
  def whileUnchanged[T](file: PartitionedFile)(read: => T): T =
    if (files.isEmpty) read else versions.reading(file)(read)

  override def count(slice: PartitionedFile): Long = whileUnchanged(slice)(reader.count(slice))

  override def read[T](slice: PartitionedFile)(consume: Iterator[InternalRow] => T): T =
    whileUnchanged(slice)(reader.read(slice)(consume))

  /** Text is slow to count, but counting is also what names the line of a malformed record. */
  override private[load] def isSlowToCount(slice: PartitionedFile): Boolean = false

  override private[load] def forTasks: SliceReader.Reader = reader.forTasks

  /** Refuses a file that is not as it was listed, or as it was when this source first looked at it. */
  def requireUnchanged(): Unit = files.foreach(versions.of)

  private[load] def session: SparkSession = relation.sparkSession

  def paths: Seq[Path] = files.map(_.toPath)

  def fileCount: Int = files.size

  /** A hash of each file's path, size and time. */
  def stamps: Seq[Long] = files.map { file =>
    Digest.of(s"${file.toPath} ${file.fileSize} ${file.modificationTime}".getBytes(UTF_8)).low
  }

  /** Ranges of bytes that can be read side by side, in the table's order. They are the same on any machine, and so is the size that is estimated from them. */
  def slices: IndexedSeq[PartitionedFile] = {
    val even = files.map(_.length).sum / Source.WantedSlices
    val sliceBytes = even.max(Source.MinSliceBytes).min(Source.MaxSliceBytes)
    files.flatMap { file =>
      // This parses the options, by the settings of the thread's session. The loader's has none.
      val splittable = SQLConf.withExistingConf(relation.sparkSession.sessionState.conf) {
        relation.fileFormat.isSplitable(relation.sparkSession, relation.options, file.toPath)
      }
      val step = if (splittable) sliceBytes else file.length
      (0L until file.length by step).map { start =>
        file.copy(start = start, length = step.min(file.length - start))
      }
    }
  }

  /** The partition folders that these slices are in, in order. None if the source has none. */
  def partitionFolders(slices: Seq[CountedSlice]): Seq[PartitionFolder] =
    if (folderColumns.isEmpty) Nil
    else {
      val paths = slices.map(slice => folderOf(slice.file))
      val byPath = paths.zip(slices).groupMap(_._1)(_._2)
      paths.distinct.map { path =>
        val stamps = stampsOf(byPath(path))
        new PartitionFolder(path, byPath(path).map(_.rows).sum, stamps.asJava)
      }
    }

  private[load] def recordedOptions: java.util.Map[String, String] =
    relation.options.iterator.filterNot(o => Source.UnrecordedOption.matches(o._1)).toMap.asJava

  /** How to read the files of these slices again, in their order. */
  def record(slices: Seq[CountedSlice]): SourceFiles = {
    val byFile = slices.groupBy(_.file.toPath)
    val listed = slices.map(_.file).distinctBy(_.toPath).map { file =>
      val rows = byFile(file.toPath).map(_.rows).sum
      new SourceFiles.Entry(file.toPath.toString, file.fileSize, rows, folderOf(file))
    }
    new SourceFiles(
      relation.fileFormat.asInstanceOf[DataSourceRegister].shortName(),
      recordedOptions,
      mode.orNull,
      schema.json,
      relation.dataSchema.json,
      folderColumns.names.toSeq.asJava,
      listed.asJava
    )
  }

  /** Leaves out the files that are not new. */
  private[load] def identified(all: Seq[FileIdentity]): Source = {
    val found = all.map(it => it.path -> it).toMap
    val left = folders.map { folder =>
      folder.copy(files = folder.files.filter(file => found.get(file.getPath).exists(_.isNew)))
    }
    new Source(
      relation,
      left,
      schema,
      mode,
      found,
      Some(versions),
      conventions,
      hasLongRows,
      listing
    )
  }

  /** The same versions of the same files, once it is known how to read them. */
  private[load] def readAs(
      reader: HadoopFsRelation,
      columns: StructType,
      mode: Option[String],
      conventions: FileConventions
  ): Source =
    new Source(
      reader,
      folders,
      columns,
      mode,
      identities,
      Some(versions),
      conventions,
      hasLongRows,
      listing
    )

  /** What the table does not yet know about where its files are. */
  def seenFiles: Seq[LoadHistory.Root] = history().roots.asScala.toSeq

  /**
   * What the table is to remember of these files.
   *
   * @param rowHashes see [[RowSampler]]
   */
  def history(rowHashes: Map[Path, Seq[Long]] = Map.empty): LoadHistory = {
    val unknown = identities.values.toSeq.filterNot(_.isRemembered)
    val roots = unknown.groupBy(_.root.path).values.map { inRoot =>
      inRoot.head.root.record(inRoot.map { file =>
        rowHashes
          .get(file.path)
          .fold(file.seen)(it => file.seen.withRowHashes(it.map(Long.box).asJava))
      })
    }
    LoadHistory.of(roots.toSeq.asJava, conventions)
  }

  /** The folders of these slices, if they give no columns. Their files load once too. */
  def foldersWithoutColumns(slices: Seq[CountedSlice]): Seq[PartitionFolder] =
    if (folderColumns.nonEmpty) Nil
    else
      slices
        .groupBy(slice => identities.get(slice.file.toPath).map(_.place.folders))
        .toSeq
        .collect { case (Some(path), inside) =>
          new PartitionFolder(path, 0, stampsOf(inside).asJava)
        }

  /** The files of each partition, with those that are empty and those that a filter by time hides. */
  private[load] def listedFiles: Map[String, Seq[FileStatus]] = relation.location match {
    case index: ListedFileIndex =>
      index.filesByFolder.groupMapReduce(it => FolderPaths.of(folderColumns, it._1))(_._2)(_ ++ _)
    case _ => Map.empty
  }

  private[load] def folderOf(file: PartitionedFile): String =
    FolderPaths.of(folderColumns, file.partitionValues)

  private def stampsOf(slices: Seq[CountedSlice]) =
    slices
      .flatMap(slice => identities.get(slice.file.toPath))
      .map(it => Long.box(it.seen.stamp))
      .distinct
}

object Source {

  /** Two for each thread of the largest loader. */
  private val WantedSlices = 16
  private val MinSliceBytes = 4L << 20
  private val MaxSliceBytes = 128L << 20

  /** Options that only helped to find the files, and those that may hold a credential. */
  private val UnrecordedOption =
    "(?i)paths?|basepath|ignoreinvalidpartitionpaths|__globpaths__|.*(secret|password|token|credential|[.]key|accesskey).*".r

  /** As a source's last columns, these have each row's file, and its slice's start and length. */
  val PathColumns: Seq[StructField] = Seq(
    StructField("_carpool_file", StringType, nullable = false),
    StructField("_carpool_start", LongType, nullable = false),
    StructField("_carpool_length", LongType, nullable = false)
  )

  def empty(session: SparkSession, columns: StructType): Source = ofParquet(session, Nil, columns)

  /** The Parquet files in these folders, which are known to have these columns. */
  def ofParquet(
      session: SparkSession,
      folders: Seq[Path],
      columns: StructType,
      hasLongRows: Boolean = false
  ): Source = {
    val files = new InMemoryFileIndex(session, folders, Map.empty, Some(columns))
    val (format, nullable) = (new ParquetFileFormat, columns.toNullable)
    val relation =
      HadoopFsRelation(files, new StructType, nullable, None, format, Map.empty)(session)
    new Source(relation, files.listFiles(Nil, Nil), nullable, hasLongRows = hasLongRows)
  }

  /** Some of the files that Spark has found. */
  def of(
      relation: HadoopFsRelation,
      folders: Seq[PartitionDirectory],
      withPaths: Boolean = false
  ): Source = {
    val columns = relation.schema.toNullable
    val mode = Option.when(makesNullsOfBadFields(relation))(PermissiveMode.name)
    val all = if (withPaths) StructType(columns ++ PathColumns) else columns
    new Source(relation, folders, all, mode)
  }

  /** In any other case, what Spark makes of a malformed record depends on the columns that are read. */
  private def makesNullsOfBadFields(relation: HadoopFsRelation): Boolean =
    relation.fileFormat.isInstanceOf[CSVFileFormat] && {
      val settings = relation.sparkSession.sessionState.conf
      val options =
        new CSVOptions(relation.options, true, "UTC", settings.columnNameOfCorruptRecord)
      options.parseMode == PermissiveMode &&
      !relation.schema.names.contains(options.columnNameOfCorruptRecord)
    }
}
