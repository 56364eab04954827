package carpool.spark.load.format

import com.univocity.parsers.csv.CsvParserSettings
import org.apache.hadoop.conf.Configuration
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.csv.{CSVHeaderChecker, CSVOptions, UnivocityParser}
import org.apache.spark.sql.execution.datasources.PartitionedFile
import org.apache.spark.sql.execution.datasources.csv.{CSVFileFormat, MultiLineCSVDataSource}
import org.apache.spark.sql.sources.Filter
import org.apache.spark.sql.types.StructType

/**
 * Spark's CSV reader. With the option [[OneColumnCsvFormat.Key]], which needs `multiLine`, it takes
 * each empty line for a row with a null.
 */
private[load] final class OneColumnCsvFormat extends CSVFileFormat {
  override def buildReader(
      spark: SparkSession,
      dataSchema: StructType,
      partitionSchema: StructType,
      requiredSchema: StructType,
      filters: Seq[Filter],
      options: Map[String, String],
      conf: Configuration
  ): PartitionedFile => Iterator[InternalRow] =
    if (!OneColumnCsvFormat.keepsEmptyLines(options))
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

private[load] object OneColumnCsvFormat {
  val Key = "carpool.csv.empty-lines-are-nulls"

  def keepsEmptyLines(options: Map[String, String]): Boolean =
    options.get(Key).exists(_.toBoolean)
}
