package carpool.spark.load

import java.io.IOException

import scala.util.control.NonFatal

import org.apache.hadoop.fs.{FileStatus, Path}
import org.apache.spark.SparkThrowable
import org.apache.spark.paths.SparkPath
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.datasources.{
  HadoopFsRelation,
  LogicalRelation,
  PartitionDirectory,
  PartitionedFile
}
import org.apache.spark.sql.types.StructType

import carpool.pool.UserError

/** The files that a table is loaded from, as stock Spark sees them. */
final class Source private (relation: HadoopFsRelation, folders: Seq[PartitionDirectory]) {

  /** The columns that `spark.read` gives, those from `key=value` folders included. */
  val schema: StructType = relation.schema.toNullable

  val reader = new SliceReader(relation)

  /** Ranges of bytes that can be read side by side, in file-name order and then file order. */
  def slices(threads: Int): IndexedSeq[PartitionedFile] = {
    val files = for {
      folder <- folders.toIndexedSeq
      file <- folder.files
    } yield (folder.values, file)
    val even = files.map(_._2.getLen).sum / (threads * Source.SlicesPerThread)
    val sliceBytes = even.max(Source.MinSliceBytes).min(Source.MaxSliceBytes)

    files.sortBy(_._2.getPath.toString).flatMap { case (folderValues, file) =>
      val splittable =
        relation.fileFormat.isSplitable(relation.sparkSession, relation.options, file.getPath)
      val step = if (splittable) sliceBytes else file.getLen.max(1)
      (0L until file.getLen by step).map { start =>
        PartitionedFile(
          folderValues,
          SparkPath.fromPath(file.getPath),
          start,
          length = step.min(file.getLen - start),
          fileSize = file.getLen
        )
      }
    }
  }
}

object Source {
  private val SlicesPerThread = 2
  private val MinSliceBytes = 4L << 20
  private val MaxSliceBytes = 128L << 20

  // Inference passes over malformed records, so that the survey can name their lines.
  private val FormatOptions = Map(
    "parquet" -> Map("parquet.page.verify-checksum.enabled" -> "true"),
    "csv" -> Map("header" -> "true", "inferSchema" -> "true"),
    "json" -> Map("mode" -> "DROPMALFORMED"),
    // Or a carriage return would end a line too, and be lost.
    "text" -> Map("lineSep" -> "\n")
  )

  /** Lists a file or folder and, unless `ddl` gives the columns, infers them. */
  def open(spark: SparkSession, path: String, format: String, ddl: Option[String]): Source = {
    val options = FormatOptions.getOrElse(
      format,
      throw new UserError(s"unknown format '$format'; use parquet, csv, json or text")
    )
    val read = spark.read
      .format(format)
      .options(options)
      .option("recursiveFileLookup", list(spark, path).exists(isPlainFolder))
    ddl.map(parseSchema).foreach(read.schema)
    val table =
      try read.load(path)
      catch {
        case e: SparkThrowable if e.getCondition == "UNABLE_TO_INFER_SCHEMA" =>
          throw noColumns(path)
        case NonFatal(e) =>
          throw ReadErrors.unreadable(ReadErrors.fileNamedIn(e).getOrElse(path), e)
      }
    if (table.schema.isEmpty) throw noColumns(path)
    val scan = table.queryExecution.analyzed.asInstanceOf[LogicalRelation]
    val relation = scan.relation.asInstanceOf[HadoopFsRelation]
    of(relation, relation.location.listFiles(Nil, Nil))
  }

  /** Some of the files that Spark has found. */
  def of(relation: HadoopFsRelation, folders: Seq[PartitionDirectory]): Source =
    new Source(relation, folders)

  private def noColumns(path: String) =
    new UserError(
      s"$path has no records to take columns from; check it and --format, or give --schema"
    )

  private def list(spark: SparkSession, name: String): Array[FileStatus] =
    try {
      val path = new Path(name)
      val files = path.getFileSystem(spark.sessionState.newHadoopConf())
      val found = Option(files.globStatus(path)).getOrElse(Array.empty[FileStatus])
      if (found.isEmpty) throw new UserError(s"$name does not exist; check the path")
      files.listStatus(found.filter(_.isDirectory).map(_.getPath))
    } catch {
      case e @ (_: IOException | _: IllegalArgumentException) =>
        throw new UserError(s"cannot open $name: ${ReadErrors.reason(e)}; check the path")
    }

  /** Left to itself, Spark would silently skip the files in such a folder. */
  private def isPlainFolder(entry: FileStatus): Boolean = {
    val name = entry.getPath.getName
    entry.isDirectory && !name.contains("=") && !name.startsWith("_") && !name.startsWith(".")
  }

  private def parseSchema(ddl: String): StructType =
    try StructType.fromDDL(ddl)
    catch {
      case e: SparkThrowable =>
        throw new UserError(
          s"cannot parse --schema: ${ReadErrors.reason(e)}; write it like 'id BIGINT, name STRING'"
        )
    }
}
