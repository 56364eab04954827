package carpool.spark.program.client

import java.nio.file.{Files, Path}
import java.util.{List => JList}
import java.util.concurrent.Semaphore

import scala.collection.mutable
import scala.jdk.CollectionConverters._
import scala.util.Using

import carpool.metadata.catalog.{Segment, Table}
import carpool.metadata.spec.StoredFile
import carpool.shuffle.worker.storage.Folders
import carpool.spark.load.source.Source
import carpool.spark.plan.Snapshot
import carpool.spark.program.client.reads.Locally
import carpool.spark.scratch.{VerifiedCopy, VerifiedFileSystem}
import carpool.spark.task.{PartFormat, PartScanExec}
import org.apache.parquet.hadoop.{ParquetFileReader, ParquetOutputFormat}
import org.apache.parquet.hadoop.metadata.BlockMetaData
import org.apache.parquet.hadoop.util.HadoopInputFile
import org.apache.spark.TaskContext
import org.apache.spark.paths.SparkPath
import org.apache.spark.scheduler.carpool.Tasks
import org.apache.spark.sql.catalyst.{FileSourceOptions, InternalRow}
import org.apache.spark.sql.catalyst.FileSourceOptions.{IGNORE_CORRUPT_FILES, IGNORE_MISSING_FILES}
import org.apache.spark.sql.catalyst.expressions.{Attribute, UnsafeProjection, UnsafeRow}
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.types.DataTypeUtils
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.LogicalRDD
import org.apache.spark.sql.execution.datasources._
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat
import org.apache.spark.sql.internal.SQLConf
import org.apache.spark.sql.types.{ArrayType, DataType, MapType, StructField, StructType}

/**
 * The part files of one write, from which it is delivered. This process copies them when it first reads one.
 *
 * @param columns the write's own
 * @param written the same columns in the same order, as the files name them
 */
private final class Parts(
    session: SparkSession,
    columns: Seq[Attribute],
    written: StructType,
    files: Seq[StoredFile],
    download: (StoredFile, Path) => Unit
) extends AutoCloseable {
  private val schema = Parts.withoutMetadata(written).asInstanceOf[StructType]
  private val folder = Files.createTempDirectory("written")

  /** The program's settings could skip a file, or take a column for another. This has none of them. */
  private lazy val plain = plainSession(hasSmallBatches = hasLongRows)

  private def plainSession(hasSmallBatches: Boolean) = {
    val fresh = session.newSession()
    fresh.sessionState.conf.clear()
    fresh.sessionState.conf.setConf(SQLConf.CASE_SENSITIVE, true)
    if (hasSmallBatches)
      fresh.sessionState.conf
        .setConf(SQLConf.PARQUET_VECTORIZED_READER_BATCH_SIZE, Parts.SmallBatchRows)
    fresh
  }

  private val copies = mutable.Buffer.empty[VerifiedCopy]

  private lazy val filled = {
    for (file <- files) {
      download(file, folder.resolve(file.name))
      copies += VerifiedCopy.adopt(folder.resolve(file.name), file.digest)
    }
    folder
  }

  /** Spark's readers and writers count their buffers in rows, so these need smaller ones. */
  private lazy val hasLongRows = files.exists { file =>
    val path = VerifiedFileSystem.pathOf(filled.resolve(file.name))
    val input = HadoopInputFile.fromPath(path, session.sessionState.newHadoopConf())
    Using.resource(ParquetFileReader.open(input)) { footer =>
      footer.getRowGroups.asScala.exists(Parts.hasLongValues)
    }
  }

  /** For Spark's Parquet writer, which by default takes 100 rows before it looks at their size. */
  def writerOptions: Map[String, String] =
    if (hasLongRows) Map(ParquetOutputFormat.MIN_ROW_COUNT_FOR_PAGE_SIZE_CHECK -> "1")
    else Map.empty

  /** A partition for each part, in their order. Spark's own scan would pack them by size. */
  private lazy val rows = {
    val read = new ParquetFileFormat().buildReaderWithPartitionValues(
      plain,
      schema,
      new StructType,
      schema,
      filters = Nil,
      Map(FileFormat.OPTION_RETURNING_BATCH -> "false"),
      plain.sessionState.newHadoopConf()
    )
    val partitions = files.zipWithIndex.map { case (file, index) =>
      val path = SparkPath.fromPath(VerifiedFileSystem.pathOf(filled.resolve(file.name)))
      FilePartition(
        index,
        Array(PartitionedFile(InternalRow.empty, path, 0, file.bytes, fileSize = file.bytes))
      )
    }
    val strict = Map(IGNORE_CORRUPT_FILES -> "false", IGNORE_MISSING_FILES -> "false")
    val counts = files.map(_.rows)
    val takesTurns = hasLongRows
    new FileScanRDD(session, read, partitions, schema, options = new FileSourceOptions(strict))
      .mapPartitionsWithIndex { (index, part) =>
        if (takesTurns) Parts.awaitTurn(TaskContext.get())
        Parts.counted(part, counts(index))
      }
  }

  /** For Spark's own writers, under [[Locally]]. */
  def plan: LogicalPlan = LogicalRDD(columns, rows)(session)

  /**
   * For Spark's own writers, in a task beside each part. This process then copies none of them, and so
   * cannot tell whether their rows are long.
   *
   * @param segmentPrefix see `Launch.segmentPrefix`
   */
  def planOnHolders(segmentPrefix: String): LogicalPlan = {
    val (name, parts) = (s"saved_${segmentPrefix.filter(_.isLetterOrDigit)}", files.asJava)
    val segment =
      new Segment(s"${segmentPrefix}parts", JList.of(), parts, 0, JList.of(), parts.size)
    val table = new Snapshot(new Table(name, schema.json, JList.of(segment)))
    val sources = files.map(file => new Wanted.Chunk(s"part ${file.name}", table, file))
    val scan = plainSession(hasSmallBatches = true).withActive {
      PartScanExec(columns, PartFormat.Parquet(schema), schema.indices, sources.toIndexedSeq)
        .execute()
    }
    val counts = files.map(_.rows)
    val whole = scan.mapPartitionsWithIndex((index, part) => Parts.counted(part, counts(index)))
    LogicalRDD(columns, whole)(session)
  }

  /** For our loader. The table has the same columns, perhaps in another order. */
  def source(table: StructType): Source = {
    def byName(fields: StructType) = StructType(fields.sortBy(_.name))
    val own = DataTypeUtils.fromAttributes(columns)
    require(
      DataType.equalsIgnoreCaseAndNullability(byName(own), byName(table)),
      s"the rows have the columns ${own.toDDL}, but the table has ${table.toDDL}"
    )
    sourceOf(table.names.toSeq)
  }

  /** The distinct combinations of values in these columns, as Spark holds them internally. */
  def distinct(names: Seq[String]): Seq[InternalRow] = {
    val source = sourceOf(names)
    val project = UnsafeProjection.create(source.schema)
    val found = mutable.LinkedHashSet.empty[UnsafeRow]
    source.slices.foreach { slice =>
      source.reader.read(slice)(
        _.map(project(_)).foreach(key => if (!found(key)) found += key.copy())
      )
    }
    found.toSeq
  }

  private def sourceOf(names: Seq[String]): Source = Locally {
    val wanted = StructType(names.map(name => schema(columns.indexWhere(_.name == name))))
    val source =
      Source.ofParquet(plain, Seq(VerifiedFileSystem.pathOf(filled)), wanted, hasLongRows)
    val (found, expected) = (source.slices.map(source.reader.count).sum, files.map(_.rows).sum)
    require(found == expected, s"the parts have $found of their $expected rows")
    source
  }

  override def close(): Unit = {
    copies.foreach(_.close())
    Folders.delete(folder)
  }
}

private object Parts {
  private val LongValueBytes = 2L << 10
  private val LongCompressedValueBytes = 256L
  private val LargeColumnBytes = 8L << 20
  private val SmallBatchRows = 16

  private def hasLongValues(group: BlockMetaData): Boolean = group.getColumns.asScala.exists {
    column =>
      val (plain, rows) = (column.getTotalUncompressedSize, group.getRowCount)
      plain > LargeColumnBytes &&
      (plain > rows * LongValueBytes || column.getTotalSize > rows * LongCompressedValueBytes)
  }

  private val turn = new Semaphore(1, true)

  /** The tasks run in this process, whose heap has room for only one that writes long rows. */
  private def awaitTurn(task: TaskContext): Unit = {
    turn.acquire()
    task.addTaskCompletionListener[Unit](_ => turn.release()): Unit
  }

  /** A Parquet field id in a column's metadata could make a reader match columns by their ids. */
  private def withoutMetadata(kind: DataType): DataType = kind match {
    case StructType(fields) =>
      StructType(fields.map(f => StructField(f.name, withoutMetadata(f.dataType), f.nullable)))
    case array: ArrayType => array.copy(elementType = withoutMetadata(array.elementType))
    case MapType(key, value, nulls) => MapType(withoutMetadata(key), withoutMetadata(value), nulls)
    case other => other
  }

  private def counted(rows: Iterator[InternalRow], expected: Long): Iterator[InternalRow] = {
    var found = 0L
    rows.tapEach(_ => found += 1) ++ {
      require(found == expected, s"a part has $found of its $expected rows")
      // The program's listeners have heard of the rows that its query read, and these are copies.
      Tasks.countRowsRead(TaskContext.get(), -found)
      Iterator.empty
    }
  }
}
