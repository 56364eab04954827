package carpool.spark.load

import java.io.{ByteArrayOutputStream, OutputStream}
import java.nio.file.{Files, Path}
import java.sql.DriverManager

import scala.util.Using

import com.github.luben.zstd.ZstdOutputStream
import org.apache.hadoop.fs.{Path => HadoopPath}
import org.apache.hadoop.io.compress.CompressionCodecFactory
import org.apache.spark.sql.catalyst.expressions.{Cast, Literal}
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.types.{DataType, StringType, StructType}

import carpool.metadata.common.UserError
import carpool.spark.load.source.{Source, Survey, Workers}

/** Reads files as `carpool load` does, without a pool. */
final class Loads extends AutoCloseable {
  import Loads.Loaded

  val spark: SparkSession = LoadMain.localSpark(threads = 2)
  // The loader starts Spark on another thread, so the session is not that of its own.
  SparkSession.clearActiveSession()
  private val workers = new Workers(2)
  private val duckDb = DriverManager.getConnection("jdbc:duckdb:")

  /** @param table the columns of the table that it is appended to */
  def apply(origin: Origin, table: Option[StructType] = None): Loaded = {
    SparkSession.clearActiveSession()
    val source = new SourceFinder(spark, origin).find(table)
    if (!table.forall(DataType.equalsIgnoreCaseAndNullability(_, source.schema)))
      throw new UserError(s"the table has other columns than '${source.schema.toDDL}'")
    Loaded(source.schema, rowsOf(source))
  }

  def rowsOf(source: Source): Seq[Seq[String]] =
    Survey.of(source, workers).slices.flatMap { slice =>
      source.reader.read(slice.file)(_.map { row =>
        source.schema.map(_.dataType).zipWithIndex.map {
          case (_, i) if row.isNullAt(i) => "null"
          case (StringType, i) => row.getString(i)
          case (kind, i) =>
            Cast(Literal(row.get(i, kind), kind), StringType, Some("UTC")).eval().toString
        }
      }.toList)
    }

  def write(file: Path, bytes: Array[Byte]): Path = {
    Files.createDirectories(file.getParent)
    Files.write(file, bytes)
  }

  /** Has DuckDB write a query's rows, in the format that the file's name ends in. */
  def exported(file: Path, query: String, options: String = ""): Path = {
    Files.createDirectories(file.getParent)
    Using.resource(duckDb.createStatement())(_.execute(s"COPY ($query) TO '$file' $options"))
    file
  }

  /** As Hadoop writes a file of this name. */
  def packed(name: String, bytes: Array[Byte]): Array[Byte] = {
    val out = new ByteArrayOutputStream
    val codecs = new CompressionCodecFactory(spark.sparkContext.hadoopConfiguration)
    val stream: OutputStream = Option(codecs.getCodec(new HadoopPath(name))) match {
      case None => out
      case Some(_) if name.endsWith(".zst") => new ZstdOutputStream(out)
      case Some(codec) => codec.createOutputStream(out)
    }
    Using.resource(stream)(packing => bytes.grouped(8192).foreach(packing.write))
    out.toByteArray
  }

  def close(): Unit = {
    duckDb.close()
    workers.close()
    spark.stop()
  }
}

object Loads {

  /** @param rows each value as a query would cast it to a string, or `null` */
  final case class Loaded(columns: StructType, rows: Seq[Seq[String]]) {
    def lines: Seq[String] = rows.map(_.mkString("|"))
  }
}
