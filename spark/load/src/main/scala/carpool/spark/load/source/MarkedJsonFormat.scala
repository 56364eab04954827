package carpool.spark.load.source

import java.io.{BufferedReader, InputStreamReader}

import scala.jdk.CollectionConverters._

import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.{FileStatus, Path}
import org.apache.spark.TaskContext
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.json._
import org.apache.spark.sql.catalyst.util.FailureSafeParser
import org.apache.spark.sql.execution.datasources.{CodecStreams, PartitionedFile}
import org.apache.spark.sql.execution.datasources.json.JsonFileFormat
import org.apache.spark.sql.sources.Filter
import org.apache.spark.sql.types.StructType
import org.apache.spark.unsafe.types.UTF8String
import org.apache.spark.util.SerializableConfiguration

/**
 * Spark's JSON reader. With the option [[MarkedJsonFormat.Key]], it also reads lines in UTF-16 or
 * UTF-32 that follow a byte-order mark, by decoding each file before it is cut into lines.
 */
private[load] final class MarkedJsonFormat extends JsonFileFormat {
  import MarkedJsonFormat._

  override def isSplitable(spark: SparkSession, options: Map[String, String], file: Path): Boolean =
    !options.contains(Key) && super.isSplitable(spark, options, file)

  override def inferSchema(
      spark: SparkSession,
      options: Map[String, String],
      files: Seq[FileStatus]
  ): Option[StructType] =
    options.get(Key).fold(super.inferSchema(spark, options, files)) { charset =>
      val conf = new SerializableConfiguration(spark.sessionState.newHadoopConfWithOptions(options))
      val records = spark.sparkContext
        .parallelize(files.map(_.getPath.toUri))
        .flatMap(file => linesInTask(new Path(file), charset, conf.value))
      Some(new JsonInferSchema(settingsOf(options)).infer(records, CreateJacksonParser.string))
    }

  override def buildReader(
      spark: SparkSession,
      dataSchema: StructType,
      partitionSchema: StructType,
      requiredSchema: StructType,
      filters: Seq[Filter],
      options: Map[String, String],
      conf: Configuration
  ): PartitionedFile => Iterator[InternalRow] = options.get(Key) match {
    case None =>
      super.buildReader(spark, dataSchema, partitionSchema, requiredSchema, filters, options, conf)
    case Some(charset) =>
      file => {
        val settings = settingsOf(options)
        val malformed = settings.columnNameOfCorruptRecord
        val columns = StructType(requiredSchema.filterNot(_.name == malformed))
        val parser = new JacksonParser(columns, settings, allowArrayAsStructs = true, filters)
        val records = new FailureSafeParser[String](
          parser.parse[String](_, CreateJacksonParser.string, UTF8String.fromString),
          settings.parseMode,
          requiredSchema,
          malformed
        )
        linesInTask(file.toPath, charset, conf).flatMap(records.parse)
      }
  }
}

private[load] object MarkedJsonFormat {

  /** A load sets and records this option, with the charset, in place of `encoding`. */
  val Key = "carpool.json.marked-encoding"

  def open(file: Path, charset: String, conf: Configuration): BufferedReader =
    new BufferedReader(new InputStreamReader(CodecStreams.createInputStream(conf, file), charset))

  private def linesInTask(file: Path, charset: String, conf: Configuration): Iterator[String] = {
    val text = open(file, charset, conf)
    TaskContext.get().addTaskCompletionListener[Unit](_ => text.close())
    text.lines.iterator.asScala
  }

  private def settingsOf(options: Map[String, String]) =
    new JSONOptionsInRead(options, "UTC", "_corrupt_record")
}
