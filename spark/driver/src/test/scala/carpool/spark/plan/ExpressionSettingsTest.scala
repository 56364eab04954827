package carpool.spark.plan

import java.nio.charset.StandardCharsets.UTF_8
import java.nio.file.{Files, Path}

import scala.jdk.CollectionConverters._
import scala.util.{Try, Using}

import carpool.metadata.jobs.{Decisions, Job}
import carpool.shuffle.worker.storage.Folders
import carpool.spark.Reference
import carpool.spark.common.Settings
import carpool.spark.plan.jobs.JobPlan
import org.apache.spark.sql.Row
import org.junit.jupiter.api.{AfterAll, TestInstance}
import org.junit.jupiter.api.Assertions.assertEquals
import org.junit.jupiter.api.io.TempDir
import org.junit.jupiter.params.ParameterizedTest
import org.junit.jupiter.params.provider.MethodSource

/**
 * Jobs that join, group and sort on expressions that depend on settings give stock Spark's rows. One
 * key is made of many expressions, and is another key if any of their settings is not in force.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ExpressionSettingsTest {
  import ExpressionSettingsTest._

  private val spark = new LocalSpark(Settings.Sql.toSeq: _*)

  @AfterAll def stop(): Unit = spark.close()

  def jobs: java.util.List[Seq[Case]] = Table.asJava

  @ParameterizedTest(name = "paragraph {index}") @MethodSource(Array("jobs"))
  def eachSettingChangesItsExpression(cases: Seq[Case]): Unit = {
    val idle = cases.flatMap { one =>
      val query = s"SELECT CAST(${one.expression} AS STRING) FROM VALUES (0, '') t(z, e)"
      val withIt = Try(stock(cases, query))
      Option.when(withIt.isFailure || withIt == Try(stock(cases.filter(_ != one), query))) {
        s"${one.key} gives $withIt"
      }
    }
    assertEquals("", idle.mkString("\n"))
  }

  @ParameterizedTest(name = "paragraph {index}") @MethodSource(Array("jobs"))
  def aJobGivesStockSparksRows(cases: Seq[Case], @TempDir folder: Path): Unit = {
    val parts = cases.map(one => s"CAST(${one.expression} AS STRING)")
    val key = s"md5(concat_ws('|', id, ${parts.mkString(", ")}))"
    val rows =
      "(SELECT id, CAST(id DIV 100 AS INT) AS z, repeat('x', z) AS e FROM range(0, 24, 1, 2))"
    val query = s"""
      SELECT id, k, n FROM (
        SELECT max(id) AS id, max(z) AS z, max(e) AS e, max(k) AS k, count(*) AS n
        FROM (
          SELECT /*+ MERGE(b) */ * FROM $rows JOIN (SELECT $key AS k FROM $rows) b ON $key = k)
        GROUP BY $key)
      ORDER BY $key"""

    val expected = stock(cases, query)

    assertEquals(24, expected.size)
    assertEquals(expected, ours(cases, query, folder))
  }

  private def stock(cases: Seq[Case], query: String): Seq[Row] = {
    val session = spark.session.newSession()
    cases.foreach(one => session.conf.set(one.key, one.value))
    session.sql(query).collect().toSeq
  }

  /** The reference cuts, binds and routes a job's stages with the code that a pool uses. */
  private def ours(cases: Seq[Case], query: String, folder: Path): Seq[Row] = {
    val script = cases.map(one => s"SET ${one.key}=${one.value};\n").mkString + query
    val decisions = new Decisions(3, "", java.util.Map.of())
    val plan = JobPlan(spark.session, new Job("j", Job.SQL, script), Nil, _ => decisions)
    val output = Files.createDirectories(folder.resolve("output"))
    new Reference((_, _) => (), folder).write(plan, output)
    Folders.list(output).asScala.toSeq.flatMap { part =>
      spark.session.read.schema(plan.physical.schema).parquet(s"$part").collect()
    }
  }
}

object ExpressionSettingsTest {
  final case class Case(key: String, value: String, expression: String)

  private val Line = """(\S+)=(\S+) \| (.+)""".r

  private val Table: Seq[Seq[Case]] = Using
    .resource(getClass.getResourceAsStream("/expression-settings.txt")) { in =>
      new String(in.readAllBytes(), UTF_8)
    }
    .split("\n\n")
    .toSeq
    .filterNot(_.startsWith("#"))
    .map(_.linesIterator.toSeq.map {
      case Line(name, value, expression) => Case(s"spark.sql.$name", value, expression)
      case line => throw new IllegalArgumentException(line)
    })
}
