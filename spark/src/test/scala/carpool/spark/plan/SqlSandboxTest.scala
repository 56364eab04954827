package carpool.spark.plan

import java.nio.file.{Files, Path}

import scala.annotation.nowarn
import scala.jdk.CollectionConverters._

import org.assertj.core.api.Assertions.assertThat
import org.junit.jupiter.api.{AfterAll, Test, TestInstance}
import org.junit.jupiter.api.Assertions.{assertEquals, assertThrows}
import org.junit.jupiter.api.io.TempDir

import carpool.pool.{Decisions, Job}
import carpool.spark.{Failures, Settings}

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@nowarn("cat=lint-missing-interpolator")
class SqlSandboxTest {
  private val AllowCode = "spark.carpool.sql.allowCode"
  private val spark = new LocalSpark(Settings.Sql.toSeq :+ ("spark.own.secret" -> "hunter2"): _*)

  @AfterAll def stop(): Unit = spark.close()

  @Test def noRouteLeadsToAJavaMethodOrACommand(): Unit = {
    val call = "('java.lang.System', 'getProperty', 'user.dir')"
    val transform = "SELECT TRANSFORM(id) USING 'cat' AS (x) FROM range(1)"
    val texts = Seq("reflect", "JAVA_METHOD", "`try_reflect`", "IDENTIFIER('ref' || 'lect')")
      .map(name => s"SELECT $name$call") ++ Seq(
      s"SELECT id FROM range(1) WHERE EXISTS (SELECT 1 WHERE reflect$call > '')",
      s"CREATE TEMP VIEW v AS SELECT reflect$call AS x; FROM v",
      s"CREATE TEMPORARY FUNCTION f() RETURNS STRING RETURN reflect$call; SELECT f()",
      s"DECLARE x = reflect$call; SELECT x",
      s"SET $AllowCode=true; SELECT reflect$call",
      s"SET half=lect; SELECT ref$${half}$call",
      transform,
      s"SELECT (SELECT max(x) FROM ($transform))",
      s"CREATE TEMP VIEW v AS $transform; SELECT x FROM v ORDER BY x LIMIT 1",
      "FROM range(1) MAP id USING 'cat' AS (x)",
      "SELECT from_xml('<a/>', 'b INT', map('ROWVALIDATIONXSDPATH', '/etc/passwd'))",
      "SELECT from_xml('<a/>', schema_of_xml('<a/>', map('rowValidationXSDPath', '/etc/passwd')))",
      "SELECT from_protobuf(x'00', 'M', '/etc/passwd')"
    )
    assertEquals(Nil, texts.filterNot(refusal(_).contains(AllowCode)))
  }

  @Test def noStatementLoadsCodeOrTouchesAFile(@TempDir dir: Path): Unit = {
    val file = Files.writeString(dir.resolve("key"), "hunter2")
    val touch = s"SELECT TRANSFORM(id) USING 'touch $dir/ran' AS (x) FROM range(1)"
    Seq(
      s"ADD JAR $file; SELECT 1",
      s"ADD FILE $file; SELECT 1",
      s"CREATE TEMPORARY FUNCTION f AS 'a.B' USING JAR '$file'; SELECT 1",
      s"CREATE TEMP VIEW v USING text OPTIONS (path '$file'); FROM v",
      s"CREATE TABLE t USING text LOCATION '$dir'; FROM t",
      s"FROM text.`$file`",
      s"SET spark.sql.runSQLOnFiles=true; FROM text.`$file`",
      s"INSERT OVERWRITE DIRECTORY '$dir/ran' USING csv SELECT 1",
      s"""EXECUTE IMMEDIATE "$touch"""",
      s"""EXECUTE IMMEDIATE "INSERT OVERWRITE DIRECTORY '$dir/ran' USING csv SELECT 1"""",
      s"""EXECUTE IMMEDIATE "ADD JAR $file"""",
      s"BEGIN INSERT OVERWRITE DIRECTORY '$dir/ran' USING csv SELECT 1; END",
      s"WITH w AS (SELECT 1) INSERT OVERWRITE DIRECTORY '$dir/ran' USING csv FROM w",
      s"DECLARE x STRING; SET VAR x = ($touch); SELECT x",
      s"CACHE TABLE c AS $touch; FROM c",
      "SET spark.sql.catalog.x=a.B; SELECT 1",
      "SET spark.sql.defaultCatalog=${spark.own.secret}; FROM t"
    ).foreach(text => assertThat(refusal(text)).doesNotContain("hunter2"))
    assertThat(dir.resolve("ran")).doesNotExist()
  }

  @Test def aFlagIsNotTakenForTheNameOfAClass(): Unit =
    assertEquals("x", answer("SET spark.sql.legacy.raiseErrorWithoutErrorClass=true; SELECT 'x'"))

  @Test def theDriversSettingsCannotBeRead(): Unit = {
    val text = "SET spark.sql.variable.substitute=true; SELECT '${spark.own.secret}' AS x"
    assertThat(refusal(text)).contains("not SET").doesNotContain("hunter2")
  }

  @Test def theSubmitterCanAllowCodeForOneJob(): Unit = {
    val text = "SELECT reflect('java.lang.Integer', 'toHexString', 255) AS x"
    refusal(text)
    assertThat(answer(text, AllowCode -> "true")).isEqualTo("ff")
    refusal(text)
    assertThat(answer("SELECT from_xml('<a><b>x</b></a>', 'b STRING').b")).isEqualTo("x")
  }

  private def planOf(text: String, settings: Seq[(String, String)]) = {
    val job = new Job("j", Job.SQL, text, settings.toMap.asJava, java.util.List.of())
    JobPlan(spark.session, job, Nil, _ => new Decisions(2, "", java.util.Map.of())).physical
  }

  private def answer(text: String, settings: (String, String)*) =
    planOf(text, settings).executeCollect().map(_.getString(0)).mkString

  private def refusal(text: String) =
    Failures.explain(assertThrows(classOf[Exception], () => { planOf(text, Nil); () }, text))
}
