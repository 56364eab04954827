package carpool.spark.lake

import java.nio.file.Files

import carpool.spark.common.Settings
import org.apache.spark.sql.classic.SparkSession
import org.junit.jupiter.api.Assertions.{assertEquals, assertFalse}
import org.junit.jupiter.api.Test

class ScriptPreviewTest {
  @Test def itPlansTheQueriesAndChangesNothing(): Unit = {
    val folder = Files.createTempDirectory("warehouse")
    val builder = SparkSession.builder().master("local[1]").config(Settings.Local)
    val spark = builder.config("spark.sql.warehouse.dir", s"$folder").getOrCreate().newSession()
    spark.sql("CREATE DATABASE previewed")
    spark.sql("CREATE TABLE previewed.t USING parquet AS SELECT 1 AS n")
    val script =
      s"""USE previewed;
         |SET column=b;
         |CREATE TEMPORARY VIEW v AS SELECT n AS a FROM t;
         |CREATE GLOBAL TEMPORARY VIEW everyones AS FROM t;
         |INSERT INTO t FROM v SELECT a;
         |WITH w AS (FROM v) INSERT OVERWRITE t SELECT a AS $${column} FROM w WHERE a > 1;
         |CREATE TABLE copy USING parquet AS SELECT n AS c FROM t;
         |SELECT * FROM copy;
         |INSERT OVERWRITE DIRECTORY '$folder/out' USING csv SELECT n AS d FROM t;
         |CACHE TABLE t;
         |EXECUTE IMMEDIATE 'TRUNCATE TABLE t';
         |DROP TABLE t;
         |SELECT n AS e FROM t""".stripMargin

    assertEquals(
      Seq("a", "b", "c", "d", "e"),
      ScriptPreview.of(spark, "x.sql", script)(_.output.map(_.name))
    )

    assertEquals(1L, spark.table("previewed.t").count())
    assertEquals("default", spark.catalog.currentDatabase)
    assertFalse(
      Seq("v", "previewed.copy", "global_temp.everyones").exists(spark.catalog.tableExists(_))
    )
    assertFalse(Files.exists(folder.resolve("out")) || spark.catalog.isCached("previewed.t"))
  }
}
