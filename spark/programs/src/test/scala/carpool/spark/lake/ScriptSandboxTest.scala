package carpool.spark.lake

import java.nio.file.{Files, Path}

import scala.annotation.nowarn
import scala.collection.mutable
import scala.jdk.CollectionConverters._
import scala.util.Try

import carpool.metadata.jobs.{CodeInSql, Job}
import carpool.spark.commit.WriteRecorder
import carpool.spark.common.Settings
import org.apache.spark.sql.classic.SparkSession
import org.junit.jupiter.api.Assertions.{assertEquals, assertFalse}
import org.junit.jupiter.api.Test
import org.junit.jupiter.api.io.TempDir

@nowarn("cat=lint-missing-interpolator")
class ScriptSandboxTest {
  private val spark = SparkSession
    .builder()
    .master("local[1]")
    .config(Settings.Local)
    .config("spark.sql.warehouse.dir", s"${Files.createTempDirectory("warehouse")}")
    .getOrCreate()

  private val Reflect = "reflect('java.lang.Integer', 'toHexString', 255)"

  private def run(text: String, isOnALake: Boolean = false, allowCode: Option[Boolean] = None) = {
    val settings = allowCode.map(CodeInSql.SETTING -> _.toString).toMap.asJava
    val job = new Job("daily", Job.SQL, text, settings, java.util.List.of())
    val (session, printed) = (spark.newSession(), mutable.Buffer.empty[String])
    ScriptSandbox.around(job, isOnALake) { sandbox =>
      val script = new Script(session, "daily.sql", text, basis = "", sandbox = sandbox)
      new ScriptRunner(script, "daily", WriteRecorder.withoutJob("try"), printed += _, _ => ())
        .run(session)
    }
    printed.mkString(" ")
  }

  private def assertRefused(reason: String, texts: String*): Unit = assertEquals(
    "",
    texts
      .map(text => text -> Try(run(text)))
      .filterNot(_._2.failed.toOption.exists(_.getMessage.contains(reason)))
      .mkString("\n")
  )

  @Test def aScriptIsCodeOnALakeUnlessItsJobSaysOtherwise(): Unit =
    for (isOnALake <- Seq(false, true); allowCode <- Seq(None, Some(false), Some(true))) {
      val answer = Try(run(s"SELECT $Reflect", isOnALake, allowCode)).toOption
      assertEquals(Option.when(allowCode.getOrElse(isOnALake))("ff"), answer)
    }

  @Test def noRouteLeadsToCode(@TempDir dir: Path): Unit = {
    val touch = s"SELECT TRANSFORM(id) USING 'touch $dir/ran' AS (x) FROM range(1)"
    assertRefused(
      CodeInSql.SETTING,
      s"SET ${CodeInSql.SETTING}=true; SELECT $Reflect",
      s"RESET; SELECT $Reflect",
      s"DECLARE x = $Reflect",
      s"CREATE TABLE with_default (a STRING DEFAULT $Reflect) USING parquet",
      s"CREATE TEMPORARY FUNCTION f() RETURNS TABLE RETURN $touch; FROM f()",
      s"WITH w AS ($touch) FROM w",
      s"CACHE TABLE c AS $touch",
      s"DECLARE x STRING; SET VAR x = ($touch)",
      s"ADD JAR $dir/a.jar",
      "CREATE TEMPORARY FUNCTION IDENTIFIER('f' || 'g') AS 'a.B'",
      "CREATE TABLE t (a INT) USING a.B",
      "CREATE TABLE t (a INT) ROW FORMAT SERDE 'a.B'",
      "SET fs.file.impl=a.B"
    )
    assertRefused("EXECUTE IMMEDIATE", s"""EXPLAIN EXECUTE IMMEDIATE "$touch"""")
    assertFalse(Files.exists(dir.resolve("ran")))
  }

  @Test def noRouteLeadsToAFile(@TempDir dir: Path): Unit = {
    val file = Files.writeString(dir.resolve("key"), "hunter2")
    assertRefused(
      CodeInSql.SETTING,
      s"FROM text.`$file`",
      s"SET spark.sql.runSQLOnFiles=true",
      s"CREATE TEMP VIEW v USING text OPTIONS (path '$file')",
      s"CREATE TABLE t USING text LOCATION '$dir'",
      s"CREATE TABLE t USING text OPTIONS (PATH '$dir')",
      s"CREATE DATABASE d LOCATION '$dir'",
      s"ALTER TABLE t SET LOCATION '$dir'",
      s"ALTER TABLE t ADD PARTITION (a = 1) LOCATION '$dir'",
      s"LOAD DATA LOCAL INPATH '$file' INTO TABLE t",
      s"FROM t WITH (path = '$file')",
      s"INSERT OVERWRITE DIRECTORY '$dir' USING csv SELECT 1"
    )
    assertRefused("TABLE_OR_VIEW_NOT_FOUND", s"RESET; FROM IDENTIFIER('text.' || '`$file`')")
  }

  @Test def theProcesssSettingsCannotBeRead(): Unit = assertRefused(
    "the settings of the pool's processes",
    "SET",
    "SET spark.app.id",
    "SELECT '${spark.app.id}'",
    "SELECT '${ ${spark.app.id}}'",
    "SET env:PATH=x; SELECT '${env:PATH}'",
    "CREATE TEMP VIEW v AS SELECT /* ${system:user.dir} */ 1; DESCRIBE EXTENDED v"
  )

  @Test def tablesViewsAndVariablesStillWork(): Unit = assertEquals(
    "1\t2027-01-03",
    run("""SET spark.billing.day='2027-01-03'; SET hivevar:n=1; SET spark.sql.shuffle.partitions=2;
      |CREATE TABLE fees (n INT, day STRING) USING parquet PARTITIONED BY (day);
      |DECLARE target = 'fees';
      |INSERT INTO IDENTIFIER(target) VALUES (${n}, ${spark.billing.day});
      |CREATE TEMP VIEW v AS FROM fees; FROM v; DROP TABLE fees""".stripMargin)
  )
}
