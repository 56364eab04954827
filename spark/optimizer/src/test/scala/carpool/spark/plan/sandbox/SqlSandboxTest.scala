package carpool.spark.plan.sandbox

import java.nio.file.{Files, Path}

import scala.annotation.nowarn
import scala.io.Source
import scala.jdk.CollectionConverters._

import carpool.spark.plan.LocalSpark
import carpool.spark.plan.jobs.JobPlan
import org.apache.spark.sql.catalyst.analysis.{FunctionRegistry, TableFunctionRegistry}
import org.assertj.core.api.Assertions.assertThat
import org.junit.jupiter.api.{AfterAll, Test, TestInstance}
import org.junit.jupiter.api.Assertions.{assertEquals, assertThrows}
import org.junit.jupiter.api.io.TempDir

import carpool.metadata.jobs.{Decisions, Job}
import carpool.spark.common.{Failures, Settings}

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

  @Test def noXPathFunctionOpensAFileOrReadsAProperty(@TempDir dir: Path): Unit = {
    val dtd = Files.writeString(dir.resolve("local.dtd"), "<!ENTITY text 'hunter2'>").toUri
    val external = Seq(s"""SYSTEM "$dtd"""", s"""PUBLIC "p" "$dtd" [ ]""")
      .map(id => s"""'<!-- first --><!DOCTYPE a $id><a>&text;</a>', '/a'""")
    val calls = Seq("system-property(", "system-property \n (", ":system-property(")
      .map(call => s"""'<a/>', '/a[$call"user.dir")]'""")
    val texts = for {
      function <- SandboxedFunctions.Names if function.startsWith("xpath")
      arguments <- external ++ calls
      // A constant is evaluated by the planner, and a column by generated code.
      start <- Seq("", "repeat(' ', CAST(id AS INT)) || ")
    } yield s"SELECT CAST($function($start$arguments) AS STRING) FROM range(1)"

    assertThat(texts.size).isEqualTo(9 * 5 * 2)
    assertEquals(Nil, texts.filterNot(failureOf(_).contains(AllowCode)))
    assertEquals("hunter2", answer(s"SELECT xpath_string(${external.head})", AllowCode -> "true"))
    val entity =
      s"""'<!DOCTYPE a [<!ENTITY % p SYSTEM "$dtd"> %p; <!ENTITY e SYSTEM "$dtd">]><a>&e;</a>'"""
    assertEquals("", answer(s"SELECT xpath_string($entity, '/a')"))
  }

  @Test def harmlessXPathCallsKeepTheirAnswersAndColumnNames(): Unit = Seq(
    "'<a><b>x</b></a>', 'a/b'",
    "'<system-property>x</system-property>', '/system-property[1]'",
    "'<a><![CDATA[<!DOCTYPE a SYSTEM \"b\">]]></a>', 'a'",
    "'<!DOCTYPE a [<!ENTITY e \"x\">]><a>&e;</a>', 'a'",
    "'<a/>', 'document-location(/a)'",
    "concat('<a>', id, '</a>'), 'a'",
    "NULL, 'a'",
    "'<a/>', NULL"
  ).foreach { arguments =>
    val text = s"SELECT xpath_string($arguments) FROM range(1)"
    val (stock, ours) = (spark.session.sql(text), planOf(text, Nil))
    assertEquals(stock.columns.toSeq, ours.output.map(_.name))
    assertEquals(
      stock.head().getString(0),
      Option(ours.executeCollect().head.getUTF8String(0)).map(_.toString).orNull
    )
    assertThat(s"${stock.head()}").doesNotContain(sys.props("user.dir"))
  }

  @Test def noSchemaOrOptionLeadsToCode(): Unit = {
    val default =
      """{"EXISTS_DEFAULT": "xpath_string(\'<a/>\', \'system-property(\\"user.dir\\")\')"}"""
    val field = s"""{"name": "a", "type": "string", "nullable": true, "metadata": $default}"""
    val schema = s"""{"type": "struct", "fields": [$field]}"""
    val nested = s"""{"type": "array", "containsNull": true, "elementType": $schema}"""
    val throughADefault = s"SELECT from_json('{}', '$schema').a"
    val texts = Seq(
      throughADefault,
      s"SELECT from_json('[{}]', '$nested')",
      s"SELECT from_csv('', '$schema')",
      "SELECT from_json('{}', 'a INT', map('Compression', 'a.B'))",
      "SELECT to_csv(struct(1), map('codec', 'a.B'))",
      "SELECT schema_of_xml('<a/>', map('compression', 'a.B'))",
      "SELECT from_avro(x'00', '', map('avroSchemaUrl', '/etc/passwd'))",
      "SET spark.sql.pyspark.worker.logging.enabled=true; FROM python_worker_logs()"
    )
    assertEquals(Nil, texts.filterNot(refusal(_).contains(AllowCode)))
    assertEquals(sys.props("user.dir"), answer(throughADefault, AllowCode -> "true"))
    assertEquals("{}", answer("SELECT to_json(struct(), map('compression', 'gzip'))"))
  }

  /** Whoever adds a name to that file has read what the function does with each argument. */
  @Test def everyBuiltInFunctionHasBeenReviewed(): Unit = {
    val reviewed =
      Source.fromResource("harmless-functions.txt").getLines().filterNot(_.startsWith("#"))
    val all =
      FunctionRegistry.builtin.listFunction() ++ TableFunctionRegistry.builtin.listFunction()
    assertThat(all.map(_.funcName).distinct.asJava).containsExactlyInAnyOrderElementsOf(
      (reviewed.flatMap(_.split(' ')).toSeq ++ SandboxedFunctions.Names).asJava
    )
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

  private def failureOf(text: String) =
    Failures.explain(assertThrows(classOf[Exception], () => { answer(text); () }, text))

  private def refusal(text: String) =
    Failures.explain(assertThrows(classOf[Exception], () => { planOf(text, Nil); () }, text))
}
