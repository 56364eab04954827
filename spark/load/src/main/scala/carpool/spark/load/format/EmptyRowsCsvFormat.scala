package carpool.spark.load.format

import com.univocity.parsers.csv.CsvParserSettings
import org.apache.hadoop.conf.Configuration
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.{InternalRow, ProjectingInternalRow}
import org.apache.spark.sql.catalyst.csv.{CSVHeaderChecker, CSVOptions, UnivocityParser}
import org.apache.spark.sql.execution.datasources.PartitionedFile
import org.apache.spark.sql.execution.datasources.csv.{CSVFileFormat, MultiLineCSVDataSource}
import org.apache.spark.sql.sources.Filter
import org.apache.spark.sql.types.{StringType, StructType}

/**
 * Spark's CSV reader. With the option [[EmptyRowsCsvFormat.KeepLinesKey]], which needs `multiLine`, it takes
 * each empty line for a row with a null. With [[EmptyRowsCsvFormat.SkipRowsKey]], it leaves out the
 * rows that have no value.
 */
private[load] final class EmptyRowsCsvFormat extends CSVFileFormat {
  override def buildReader(
      spark: SparkSession,
      dataSchema: StructType,
      partitionSchema: StructType,
      requiredSchema: StructType,
      filters: Seq[Filter],
      options: Map[String, String],
      conf: Configuration
  ): PartitionedFile => Iterator[InternalRow] =
    if (options.get(EmptyRowsCsvFormat.SkipRowsKey).exists(_.toBoolean)) {
      // The only value of a row may be in a column that is not asked for.
      val others = options - EmptyRowsCsvFormat.SkipRowsKey
      val read = buildReader(spark, dataSchema, partitionSchema, dataSchema, filters, others, conf)
      val places = requiredSchema.names.map(dataSchema.fieldIndex).toIndexedSeq
      def isEmpty(row: InternalRow) = dataSchema.indices.forall { i =>
        row.isNullAt(i) || dataSchema(i).dataType == StringType && row.getString(i).isBlank
      }
      file => {
        val required = ProjectingInternalRow(requiredSchema, places)
        read(file).filterNot(isEmpty).map { row =>
          required.project(row)
          required
        }
      }
    } else if (!EmptyRowsCsvFormat.keepsEmptyLines(options))
      super.buildReader(spark, dataSchema, partitionSchema, requiredSchema, filters, options, conf)
    else
      file => {
        val settings = new CSVOptions(options, false, "UTC") {
          override def asParserSettings: CsvParserSettings = {
            val parsing = super.asParserSettings
            parsing.setSkipEmptyLines(false)
            parsing
          }
        }
        def inFile(columns: StructType) =
          StructType(columns.filterNot(_.name == settings.columnNameOfCorruptRecord))
        val parser = new UnivocityParser(inFile(dataSchema), inFile(requiredSchema), settings)
        val header = new CSVHeaderChecker(inFile(dataSchema), settings, file.urlEncodedPath, true)
        MultiLineCSVDataSource.readFile(conf, file, parser, header, requiredSchema)
      }
}

private[load] object EmptyRowsCsvFormat {
  val KeepLinesKey = "carpool.csv.empty-lines-are-nulls"
  val SkipRowsKey = "carpool.csv.skip-empty-rows"

  def keepsEmptyLines(options: Map[String, String]): Boolean =
    options.get(KeepLinesKey).exists(_.toBoolean)
}
