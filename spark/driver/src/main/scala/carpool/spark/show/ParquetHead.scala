package carpool.spark.show

import java.nio.file.Path

import scala.util.Using

import org.apache.hadoop.conf.Configuration
import org.apache.parquet.hadoop.{Footer, ParquetFileReader, ParquetReader}
import org.apache.parquet.io.LocalInputFile
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.execution.datasources.parquet.{
  ParquetFileFormat,
  ParquetReadSupport,
  ParquetToSparkSchemaConverter
}
import org.apache.spark.sql.internal.SQLConf
import org.apache.spark.sql.types.StructType

/** Reads the first rows of an output's Parquet file with Spark's reader, but with no session. */
private[show] final class ParquetHead(file: Path) {
  private val input = new LocalInputFile(file)

  val schema: StructType = Using.resource(ParquetFileReader.open(input)) { reader =>
    ParquetFileFormat.readSchemaFromFooter(
      new Footer(null, reader.getFooter),
      new ParquetToSparkSchemaConverter(SQLConf.get)
    )
  }

  def take(rows: Int): Vector[InternalRow] = {
    val conf = new Configuration(false)
    conf.set(ParquetReadSupport.SPARK_ROW_REQUESTED_SCHEMA, schema.json)
    for (entry <- ParquetHead.ReaderSettings) conf.set(entry.key, entry.defaultValueString)
    val builder = new ParquetReader.Builder[InternalRow](input) {
      override protected def getReadSupport = new ParquetReadSupport
    }
    Using.resource(builder.withConf(conf).build()) { reader =>
      Iterator.continually(reader.read()).take(rows).takeWhile(_ != null).map(_.copy()).toVector
    }
  }
}

private object ParquetHead {

  /** Spark's reader expects these in Hadoop's configuration, and has no defaults for them. */
  private val ReaderSettings = Seq(
    SQLConf.CASE_SENSITIVE,
    SQLConf.PARQUET_BINARY_AS_STRING,
    SQLConf.PARQUET_INT96_AS_TIMESTAMP,
    SQLConf.PARQUET_INFER_TIMESTAMP_NTZ_ENABLED,
    SQLConf.LEGACY_PARQUET_NANOS_AS_LONG
  )
}
