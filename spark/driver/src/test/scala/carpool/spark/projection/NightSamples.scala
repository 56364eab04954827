package carpool.spark.projection

import java.io.BufferedOutputStream
import java.nio.file.{Files, Path}
import java.sql.DriverManager

import scala.jdk.OptionConverters._
import scala.util.Using

import carpool.link.Digest
import carpool.spark.columnar.chunk.{ChunkReader, ChunkWriter}
import carpool.spark.plan.ChunkScan
import carpool.spark.task.RowsBroadcast
import org.apache.spark.sql.catalyst.expressions.{Ascending, BoundReference, SortOrder}
import org.apache.spark.sql.catalyst.expressions.codegen.GenerateOrdering
import carpool.spark.Reference
import carpool.spark.columnar.PartitionedEncoder
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.types.StructType

/** A few rows that stand for a table of the full-size night. */
private sealed trait Sample

private object Sample {

  /** One whole chunk, from the middle of the table. */
  case object Chunk extends Sample

  /** The first rows of one of the chunks on which a driver trains a codebook. */
  final case class Head(index: Int) extends Sample

  val Heads: Seq[Sample] = (0 until 16).map(Head)

  /** Rows from all over the table. They show which keys are hot, but do not join. */
  case object Spread extends Sample

  /** The table of a complete small night, so its rows join. Its ids are as wide as at full size. */
  final case class Model(rows: Long) extends Sample
}

/**
 * Rows in a file of columnar blocks.
 *
 * @param sortedBy the columns that they ascend by
 */
private final case class RowFile(
    path: String,
    schema: StructType,
    rows: Long,
    sortedBy: Seq[Int] = Nil
) {
  def bytes: Long = Files.size(Path.of(path))

  def read(): Array[InternalRow] = RowsBroadcast.decode(Files.readAllBytes(Path.of(path)), schema)

  /** As many tasks would write a reply, if each answered the rows whose numbers `taskOf` gives it. */
  def repliedBy(taskOf: Long => Int): RowFile = {
    val byTask = read().groupBy(row => taskOf(row.getLong(1)))
    RowFile.write(s"$path.replied", schema, byTask.valuesIterator.flatten)
  }

  /** As an owner's runs would give them. */
  def sorted(columns: Seq[Int]): RowFile = {
    val order =
      columns.map(at => SortOrder(BoundReference(at, schema(at).dataType, true), Ascending))
    val inOrder = read().sorted[InternalRow](GenerateOrdering.generate(order))
    RowFile.write(s"$path.sorted", schema, inOrder.iterator).copy(sortedBy = columns)
  }
}

private object RowFile {
  def write(path: String, schema: StructType, rows: Iterator[InternalRow]): RowFile = {
    var count = 0L
    Using.resource(new BufferedOutputStream(Files.newOutputStream(Path.of(path)))) { out =>
      Using.resource(
        new PartitionedEncoder(schema, 1, (_, bytes, at, length) => out.write(bytes, at, length))
      ) { encoder =>
        rows.tapEach(_ => count += 1).foreach(encoder.add(0, _))
      }
    }
    RowFile(path, schema, count)
  }
}

/** Makes each sample once, with the views of benchmarks/night/generate.sql. Thread-safe. */
private final class NightSamples(night: NightSpec, session: SparkSession, folder: Path) {
  import NightSamples._

  private val stride = night.rows / night.spreadRows
  private val files = new Memo[(String, Sample), RowFile]
  private val chunks = new Memo[String, (Path, Digest)]

  /** Two products that overflow at full size are widened, and the sample chooses the row numbers. */
  private val views = Seq(
    "SET threads = 1;" -> "SET threads = 1; SET memory_limit = '1GB';",
    "% n_customers())::INTEGER" -> "% n_customers())::BIGINT",
    "(s * 2654435761" -> "(s::HUGEINT * 2654435761",
    "OR REPLACE TEMP MACRO numbers(n)" -> "TEMP MACRO IF NOT EXISTS numbers(n)",
    "range(1, n_customers() + 1)" -> "(SELECT i + 1 FROM numbers(n_customers()))"
  ).foldLeft(Files.readString(night.folder.resolve("generate.sql")).split("\nCOPY ").head) {
    case (script, (before, after)) => NightSpec.edit(script, before, after)
  }

  def apply(table: String, sample: Sample): RowFile = files(table -> sample) {
    val name = folder.resolve(s"$table-$sample".filterNot("()".contains(_))).toString
    // A folder that is used again still has the rows of the same script.
    val file = Path.of(s"$name-${Digest.of(script(table, sample, "").getBytes).hex}.parquet")
    if (!Files.exists(file)) {
      Using.resource(DriverManager.getConnection("jdbc:duckdb:")) {
        _.createStatement().execute(script(table, sample, s"$name.parquet"))
      }
      Files.move(Path.of(s"$name.parquet"), file)
    }
    val frame = session.read.parquet(file.toString).coalesce(1)
    store(frame.queryExecution.toRdd, name, frame.schema)
  }

  def fullRows(table: String): Long =
    apply(table, Sample.Spread).rows * (if (table == FixedTable) 1 else stride)

  def fullBytes(table: String): Long = {
    val chunk = apply(table, Sample.Chunk)
    (chunk.bytes.toDouble / chunk.rows * fullRows(table)).round
  }

  /** The part of these scans' tables that is in their columns, as `load` lays a chunk out. */
  def partRead(scans: Seq[ChunkScan]): Double = {
    val bytes = scans.map { scan =>
      val table = scan.snapshot.table.name
      val (path, digest) = chunks(table) {
        val sample = apply(table, Sample.Chunk)
        val blocks = Files.readAllBytes(Path.of(sample.path))
        val chunk = ChunkWriter.layOut(blocks, blocks.length, sample.schema.size)
        Files.write(Path.of(s"${sample.path}.chunk"), chunk) -> Digest.of(chunk)
      }
      val read = ChunkReader.columns(path, digest, scan.columns.toArray, () => null).toScala
      read.foreach(_.blocks.close())
      read.fold(1.0)(_.bytes.toDouble / Files.size(path)) * fullBytes(table)
    }
    bytes.sum / scans.map(scan => fullBytes(scan.snapshot.table.name)).sum.max(1)
  }

  private def script(table: String, sample: Sample, file: String): String = {
    def numbers(count: String, number: String) =
      s"CREATE TEMP MACRO numbers(n) AS TABLE SELECT ($number)::BIGINT AS i FROM range($count) t(j);"
    val (rows, choice, columns) = sample match {
      case Sample.Chunk => (night.rows, numbers(s"n // ${night.chunks}", "n * 48 // 100 + j"), "*")
      case Sample.Head(index) =>
        val first = s"n * ${2 * index + 1} // ${2 * Sample.Heads.size}"
        (night.rows, numbers(s"least(n // ${night.chunks}, $HeadRows)", s"$first + j"), "*")
      case Sample.Spread =>
        (night.rows, numbers(s"n // $stride", s"j * $stride + hash(j) % $stride"), "*")
      case Sample.Model(modelRows) => (modelRows, "", widened(table, night.rows / modelRows))
    }
    s"SET VARIABLE rows = $rows; $choice $views\nCOPY (SELECT $columns FROM generated_$table) TO '$file'"
  }
}

private object NightSamples {

  /** The only table that does not grow with the night. */
  private val FixedTable = "facilities"

  /** About what a mapper encodes at once, which is all that a codebook's sample takes. */
  private val HeadRows = 300000

  /** By table, the ids of which a larger night has more. */
  private val GrowingIds = Map(
    "customers" -> Seq("customer_id"),
    FixedTable -> Nil,
    "invoice_lines" -> Seq("line_id", "invoice_id", "shipment_id", "customer_id"),
    "scan_events" -> Seq("event_id", "shipment_id", "customer_id", "truck_id"),
    "shipments" -> Seq("shipment_id", "customer_id", "consignee_id"),
    "telemetry" -> Seq("truck_id", "driver_id")
  )

  val Tables: Seq[String] = GrowingIds.keys.toSeq.sorted

  /** Each id becomes one of `factor` consecutive ones, so ids keep their order and still join. */
  private def widened(table: String, factor: Long): String = {
    val columns = GrowingIds(table).map {
      // A tiny night has more than its share of trucks, so their ids may have to wrap round.
      case id @ ("driver_id" | "truck_id") =>
        val first = if (id == "driver_id") 10000 else 0
        s"((($id - $first)::BIGINT * $factor + hash($id) % $factor) % ${Int.MaxValue})::INTEGER AS $id"
      case id @ "event_id" =>
        s"(($id - 4000000000000) * $factor + hash($id) % $factor)::BIGINT AS $id"
      case id => s"($id * $factor + hash($id) % $factor)::BIGINT AS $id"
    }
    if (columns.isEmpty) "*" else columns.mkString("* REPLACE (", ", ", ")")
  }

  private def store(rows: RDD[InternalRow], path: String, schema: StructType) =
    Reference.inOrder(rows, Seq(0))((_, all) => RowFile.write(path, schema, all)).head._1
}
