package carpool.spark.load.format

import java.nio.ByteOrder

import scala.jdk.CollectionConverters._
import scala.util.Using

import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.Path
import org.apache.parquet.HadoopReadOptions
import org.apache.parquet.column.ColumnDescriptor
import org.apache.parquet.column.impl.ColumnReaderImpl
import org.apache.parquet.column.page.PageReader
import org.apache.parquet.hadoop.ParquetFileReader
import org.apache.parquet.hadoop.util.HadoopInputFile
import org.apache.parquet.io.api.PrimitiveConverter
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.INT96

import carpool.metadata.common.UserError
import carpool.spark.hadoop.ReadErrors

/** Hive and Impala write times as `INT96`, in nanoseconds. Spark's reader cuts those off unasked. */
private[load] object Int96Times {
  private val NanosPerMicro = 1000

  /** Reads the file's `INT96` columns, unless Spark wrote it. */
  def requireWholeMicroseconds(file: Path, columns: ParquetColumns, conf: Configuration): Unit = {
    val times =
      columns.stored.getColumns.asScala.filter(_.getPrimitiveType.getPrimitiveTypeName == INT96)
    if (times.nonEmpty && columns.writtenBySpark.isEmpty) {
      val options = HadoopReadOptions.builder(conf).build()
      Using.resource(ParquetFileReader.open(HadoopInputFile.fromPath(file, conf), options)) {
        reader =>
          reader.setRequestedSchema(times.asJava)
          for {
            group <- Iterator.continually(reader.readNextRowGroup()).takeWhile(_ != null)
            column <- times if hasFinerTime(column, group.getPageReader(column))
          } throw new UserError(
            s"${ReadErrors.shown(file.toString)} has a time in ${column.getPath.head} that is finer " +
              "than microseconds; give --schema if its TIMESTAMP may cut the rest off"
          )
      }
    }
  }

  private def hasFinerTime(column: ColumnDescriptor, pages: PageReader): Boolean = {
    val values = new ColumnReaderImpl(column, pages, new PrimitiveConverter {}, null)
    (0L until pages.getTotalValueCount).exists { _ =>
      val isFiner = values.getCurrentDefinitionLevel == column.getMaxDefinitionLevel &&
        values.getBinary.toByteBuffer.order(ByteOrder.LITTLE_ENDIAN).getLong % NanosPerMicro != 0
      values.consume()
      isFiner
    }
  }
}
