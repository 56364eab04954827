package carpool.spark.plan

import java.nio.file.{Files, Path}

import scala.jdk.CollectionConverters._
import scala.jdk.StreamConverters._
import scala.util.Using

import carpool.spark.common.Identified
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.Row
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.catalyst.plans.physical.HashPartitioning
import org.apache.spark.sql.execution._
import org.apache.spark.sql.functions.udf
import org.apache.spark.sql.types.StructType
import org.assertj.core.api.Assertions.assertThat
import org.junit.jupiter.api._
import org.junit.jupiter.api.io.TempDir

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class FingerprintTest {
  import FingerprintTest._

  private var spark: LocalSpark = _

  @BeforeAll def start(): Unit = spark = withTables(new LocalSpark())

  @AfterAll def stop(): Unit = spark.close()

  private def of(sql: String): String = fingerprint(spark, sql)

  @Test def theSameQueriesMatchInAFreshJvmThatPlansThemInReverse(@TempDir folder: Path): Unit = {
    assertThat(nightJobs.size).isEqualTo(40)
    val fresh = LocalSpark.inFreshJvm(classOf[FingerprintTest], folder).reverse
    assertThat(fresh.size).isEqualTo(queries.size)
    val changed = queries.zip(fresh).collect { case (sql, expected) if of(sql) != expected => sql }
    assert(changed.isEmpty, changed.mkString("\n"))
  }

  @Test def differentQueriesDiffer(): Unit = {
    val collisions = queries.groupBy(of).values.filter(_.size > 1)
    assert(collisions.isEmpty, collisions)
  }

  @Test def namesDoNotCount(): Unit =
    assertThat(of("SELECT transform(array(lat), x -> x + 1) AS a FROM telemetry p"))
      .isEqualTo(of("select transform(array(q.lat), y -> y + 1) AS b from telemetry q"))

  @Test def settingsThatThePlanCapturesCount(): Unit =
    for ((key, value) <- Seq("session.timeZone" -> "Asia/Tokyo", "ansi.enabled" -> "false")) {
      val sql = "SELECT CAST(ping_ts AS TIMESTAMP), truck_id + 1 FROM telemetry"
      val (usual, before) = (of(sql), spark.session.conf.get(s"spark.sql.$key"))
      spark.session.conf.set(s"spark.sql.$key", value)
      try assertThat(of(sql)).isNotEqualTo(usual)
      finally spark.session.conf.set(s"spark.sql.$key", before)
    }

  @Test def extrasCountAndReferToThePlansColumns(): Unit = {
    def partitionedBy(column: Int, setting: String) = {
      val plan = spark.repeatablePlan("SELECT id, id * 2 FROM range(9)")
      Fingerprint.of(plan, Seq(HashPartitioning(Seq(plan.output(column)), 4), setting))
    }
    assertThat(partitionedBy(0, "a"))
      .isEqualTo(partitionedBy(0, "a"))
      .isNotEqualTo(partitionedBy(1, "a"))
      .isNotEqualTo(partitionedBy(0, "b"))
  }

  @Test def whatCannotBeIdentifiedMatchesNothing(): Unit = {
    val anonymous = spark.stockPlan("SELECT lat FROM telemetry")
    assertThat(Fingerprint.of(anonymous, Nil)).isNotEqualTo(Fingerprint.of(anonymous, Nil))

    val known = spark.stockPlan("SELECT 1")
    val shared = spark.session.sparkContext.broadcast(1)
    for (opaque <- Seq(new Object, () => shared.value)) {
      assertThat(Fingerprint.of(known, Seq(opaque)))
        .isNotEqualTo(Fingerprint.of(known, Seq(opaque)))
    }
  }
}

object FingerprintTest {
  private val Tables = Map(
    "scan_events" -> """event_id LONG, shipment_id LONG, customer_id INT, facility_id INT,
      event_type STRING, event_ts TIMESTAMP_NTZ, ingested_at TIMESTAMP_NTZ, scanner_id STRING,
      truck_id INT, weight_g INT, exception_code STRING, note STRING""",
    "shipments" -> """shipment_id LONG, tracking_no STRING, customer_id INT, consignee_id LONG,
      origin_facility_id INT, dest_facility_id INT, dest_postcode STRING, service_level STRING,
      booked_at TIMESTAMP_NTZ, promised_at TIMESTAMP_NTZ, pieces INT, weight_g INT,
      declared_value DECIMAL(12, 2)""",
    "invoice_lines" -> """line_id LONG, invoice_id LONG, shipment_id LONG, customer_id INT,
      charge_code STRING, amount DECIMAL(12, 2), tax DECIMAL(12, 2), billed_on DATE, paid_on DATE""",
    "telemetry" -> """truck_id INT, ping_ts TIMESTAMP_NTZ, driver_id INT, lat DOUBLE, lon DOUBLE,
      speed_kph DOUBLE, fuel_pct DOUBLE, odometer_m LONG, engine_on BOOLEAN, reefer_temp_c DOUBLE""",
    "customers" -> """customer_id INT, customer_name STRING, segment STRING, industry STRING,
      credit_limit DECIMAL(14, 2)""",
    "facilities" -> "facility_id INT, facility_code STRING, region STRING"
  )

  /** Neighbours differ in one detail, of a kind that a printed plan or a hash code would lose. */
  private val NearMisses = {
    val long = (1 to 300).mkString(", ")
    val columns = Seq(
      "0.0D",
      "-0.0D",
      "0.0F",
      "0.0",
      "0.00",
      "0",
      "0L",
      "'0'",
      "X'30'",
      "X'31'",
      "DATE'1970-01-01'",
      "CAST(NULL AS INT)",
      "CAST(NULL AS LONG)",
      "'Aa'",
      "'BB'",
      "'Aa' COLLATE UTF8_LCASE",
      "'a', 'bc'",
      "'ab', 'c'",
      s"array($long, 1)",
      s"array($long, 2)",
      "map(1, array(2))",
      "map(1, array(3))",
      "named_struct('a', 1)",
      "named_struct('b', 1)",
      "make_interval(1)",
      "make_interval(2)",
      "parse_json('1')",
      "parse_json('2')",
      "lat",
      "lon",
      "lat, lon, lat",
      "lat, lon, lon",
      "lat - lon",
      "lon - lat",
      "truck_id + 1",
      "try_add(truck_id, 1)",
      "CAST(lat AS INT)",
      "try_cast(lat AS INT)",
      s"truck_id IN ($long, 301)",
      s"truck_id IN ($long, 302)",
      "rand(1)",
      "rand(2)",
      "zip_with(array(lat), array(lon), (a, b) -> a - b)",
      "zip_with(array(lat), array(lon), (a, b) -> b - a)",
      "plus_one(truck_id)",
      "plus_two(truck_id)",
      "max(lat)",
      "min(lat)",
      "sum(lat)",
      "sum(DISTINCT lat)",
      "sum(lat) FILTER (WHERE engine_on)",
      "first(lat)",
      "first(lat, true)",
      "lag(lat) OVER (ORDER BY lon)",
      "lag(lat) OVER (ORDER BY lon NULLS LAST)",
      "to_json(struct(lat), map('a', 'b'))",
      "to_json(struct(lat), map('a', 'c'))",
      "(SELECT max(id) FROM range(5))",
      "(SELECT max(id) FROM range(6))"
    )
    columns.map(column => s"SELECT $column FROM telemetry") ++ Seq(
      """SELECT truck_id, count(DISTINCT lat, lon), count(DISTINCT lon) FILTER (WHERE engine_on),
        |  sum(DISTINCT odometer_m % 7) / count(DISTINCT ping_ts), max(lat), avg(DISTINCT fuel_pct)
        |FROM telemetry GROUP BY truck_id HAVING count(DISTINCT driver_id) > 1""".stripMargin,
      "SELECT count(DISTINCT lat, lon, ping_ts, truck_id, driver_id) FILTER (WHERE engine_on) FROM telemetry",
      "SELECT customer_id FROM customers",
      "SELECT customer_id FROM shipments",
      "SELECT * FROM VALUES (1), (2)",
      "SELECT * FROM VALUES (2), (1)",
      "SELECT * FROM range(0, 9, 1, 2)",
      "SELECT * FROM range(0, 9, 1, 3)",
      "SELECT /*+ BROADCAST(b) */ a.id FROM range(9) a, range(3) b WHERE a.id = b.id + 1",
      "SELECT /*+ BROADCAST(b) */ b.id FROM range(9) a, range(3) b WHERE a.id = b.id + 1"
    )
  }

  private lazy val nightJobs: Seq[String] =
    Using.resource(Files.list(Path.of("../../benchmarks/night/jobs")))(
      _.toScala(Seq).sorted.map(Files.readString)
    )

  private def queries = nightJobs ++ NearMisses

  private case class Named(identity: String, output: Seq[Attribute])
      extends LeafExecNode
      with Identified {
    override protected def doExecute(): RDD[InternalRow] = sparkContext.emptyRDD
  }

  private def withTables(spark: LocalSpark): LocalSpark = {
    val session = spark.session
    for ((name, columns) <- Tables) {
      val rows = session.sparkContext.emptyRDD[Row]
      session.createDataFrame(rows, StructType.fromDDL(columns)).createTempView(name)
    }
    def plus(step: Int) = udf((value: Int) => value + step)
    session.udf.register("plus_one", plus(1))
    session.udf.register("plus_two", plus(2))
    spark
  }

  private def fingerprint(spark: LocalSpark, sql: String): String = {
    val plan = spark.repeatablePlan(sql).transformUp { case scan: RDDScanExec =>
      Named(scan.schema.toDDL, scan.output)
    }
    Fingerprint.of(plan, Nil)
  }

  /** The fresh JVM's side of the comparison. */
  def main(args: Array[String]): Unit = {
    val spark = withTables(new LocalSpark())
    Files.write(Path.of(args(0)), queries.reverse.map(fingerprint(spark, _)).asJava)
    spark.close()
  }
}
