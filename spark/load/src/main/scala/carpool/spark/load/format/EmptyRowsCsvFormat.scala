package carpool.spark.load.format

import com.univocity.parsers.csv.CsvParserSettings
import org.apache.hadoop.conf.Configuration
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.{InternalRow, ProjectingInternalRow}
import org.apache.spark.sql.catalyst.csv.{CSVHeaderChecker, CSVOptions, UnivocityParser}
import org.apache.spark.sql.execution.datasources.PartitionedFile
import org.apache.spark.sql.execution.datasources.csv.{CSVDataSource, CSVFileFormat}
import org.apache.spark.sql.sources.Filter
import org.apache.spark.sql.types.{DataType, StructType}

/**
 * Spark's CSV reader. With the option [[EmptyRowsCsvFormat.KeepLinesKey]], which needs `multiLine`, it takes
 * each empty line for a row with a null. With [[EmptyRowsCsvFormat.SkipRowsKey]], it leaves out the
 * rows that have no text.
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
  ): PartitionedFile => Iterator[InternalRow] = {
    val skipsRows = options.get(EmptyRowsCsvFormat.SkipRowsKey).exists(_.toBoolean)
    val keepsLines = EmptyRowsCsvFormat.keepsEmptyLines(options)
    if (!skipsRows && !keepsLines)
      super.buildReader(spark, dataSchema, partitionSchema, requiredSchema, filters, options, conf)
    else
      file => {
        val settings = new CSVOptions(options, false, "UTC") {
          override def asParserSettings: CsvParserSettings = {
            val parsing = super.asParserSettings
            if (keepsLines) parsing.setSkipEmptyLines(false)
            // Spark has an empty field replaced by the nullValue.
            if (skipsRows) parsing.setNullValue(null)
            parsing
          }
        }
        def inFile(columns: StructType) =
          StructType(columns.filterNot(_.name == settings.columnNameOfCorruptRecord))
        // The only value of a row may be in a column that is not asked for.
        val parsed = if (skipsRows) dataSchema else requiredSchema
        val parser = new BlankNotingParser(inFile(dataSchema), inFile(parsed), settings)
        val header =
          new CSVHeaderChecker(inFile(dataSchema), settings, file.urlEncodedPath, file.start == 0)
        val rows = CSVDataSource(settings).readFile(conf, file, parser, header, parsed)
        if (skipsRows) {
          val places = requiredSchema.names.map(dataSchema.fieldIndex).toIndexedSeq
          val required = ProjectingInternalRow(requiredSchema, places)
          val malformed = dataSchema.names.indexOf(settings.columnNameOfCorruptRecord)
          def isEmpty(row: InternalRow) =
            parser.wasBlank && (malformed < 0 || row.isNullAt(malformed))
          rows.filterNot(isEmpty).map { row =>
            required.project(row)
            required
          }
        } else rows
      }
  }
}

/** Tells a record without text from one whose text was read as nulls. */
private final class BlankNotingParser(all: StructType, required: StructType, settings: CSVOptions)
    extends UnivocityParser(all, required, settings) {

  /** Whether the latest record had only white space in its fields. */
  var wasBlank = false

  override def makeConverter(name: String, kind: DataType, nullable: Boolean): String => Any = {
    val convert = super.makeConverter(name, kind, nullable)
    val isFirst = name == required.head.name
    text => {
      wasBlank = (isFirst || wasBlank) && (text == null || text.isBlank)
      convert(text)
    }
  }
}

private[load] object EmptyRowsCsvFormat {
  val KeepLinesKey = "carpool.csv.empty-lines-are-nulls"
  val SkipRowsKey = "carpool.csv.skip-empty-rows"

  def keepsEmptyLines(options: Map[String, String]): Boolean =
    options.get(KeepLinesKey).exists(_.toBoolean)
}
