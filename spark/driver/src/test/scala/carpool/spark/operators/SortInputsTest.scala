package carpool.spark.operators

import java.nio.file.Path

import scala.util.Using

import carpool.spark.adaptive.LocalJobs
import carpool.spark.plan.{LocalSpark, SpillCounter}
import org.apache.spark.sql.catalyst.util.ArrayData
import org.apache.spark.sql.execution.SparkPlan
import org.assertj.core.api.Assertions.assertThat
import org.junit.jupiter.api.Test
import org.junit.jupiter.api.io.TempDir

/** Sorts that pull their input, compared with stock Spark. Each order ends with the unique `id`. */
class SortInputsTest {
  private val Table =
    """SELECT id, if(id % 7 = 0, NULL, hash(id) % 5) n, if(id % 11 = 0, NULL, string(hash(id) % 90)) s,
      |  CAST(hash(id, 1) * 1e15 AS DECIMAL(30, 2)) wide, array(id % 3, NULL) a,
      |  double(elt(int(1 + id % 4), '0', '-0.0', 'NaN', '-1')) d, repeat(md5(string(id)), 4) text
      |FROM range(0, 40000, 1, 1)""".stripMargin

  /** The sort evaluates all their expressions itself. */
  private val Absorbed = Seq(
    "SELECT * FROM t SORT BY s DESC, n NULLS LAST, id",
    "SELECT * FROM t WHERE s LIKE '%1%' OR n > 0 SORT BY wide, id",
    "SELECT *, substr(s, 2) u, 1 x FROM t WHERE n <> 0 AND length(s) > 1 SORT BY a DESC, d, id",
    "SELECT * FROM t WHERE s > '-5' SORT BY coalesce(n, 9), substr(s, 2), id",
    "SELECT id, text FROM t WHERE text = '' SORT BY text, id"
  )

  private val Queries = Absorbed ++ Seq(
    // The division would fail for the rows that the earlier conditions drop.
    "SELECT *, upper(s) u, 1 x FROM t WHERE n <> 0 AND 8 / n > 0 SORT BY a DESC, d, id",
    "SELECT * FROM t WHERE s > '-5' AND 8 / if(s IS NULL, 0, 1) > 0 SORT BY -n, concat(s, 'x'), id",
    "SELECT id, text FROM t WHERE hash(id) = 1 SORT BY text, id",
    "SELECT id FROM t WHERE exists(a, x -> x IS NULL) SORT BY id DESC"
  )

  @Test def filtersAndProjectionsOfAColumnarScanGiveSparksRows(@TempDir folder: Path): Unit =
    for (memory <- Seq(Nil, LocalSpark.Cramped)) Using.resource(new LocalSpark(memory: _*)) {
      spark =>
        val path = folder.resolve("t").toString
        if (memory.isEmpty) spark.session.sql(Table).write.parquet(path)
        spark.session.read.parquet(path).createTempView("t")
        val (_, spilled) = SpillCounter.watch {
          for (sql <- Queries) {
            val plan = SortInputs(spark.repeatablePlan(sql))
            assert(plan.exists(_.isInstanceOf[SortBatchesExec]) == Absorbed.contains(sql), sql)
            assert(rowsOf(spark, plan) == rowsOf(spark, spark.stockPlan(sql)), sql)
          }
        }
        assertThat(spilled).isEqualTo(memory.nonEmpty)
    }

  @Test def soDoThoseOfATablesBlocks(@TempDir folder: Path): Unit =
    Using.resource(new LocalJobs(folder)) { jobs =>
      jobs.load("t", Table, chunks = 1)
      jobs.session.table("t").coalesce(1).localCheckpoint().createOrReplaceTempView("t")
      for (sql <- Queries) {
        val expected = jobs.session.sql(sql).collect().toSeq.map(_.mkString("|"))
        assert(jobs.run(sql).parts.flatten == expected, sql)
      }
    }

  @Test def inputInOrderOfTheFirstKeyIsSortedWithoutSpilling(): Unit =
    Using.resource(new LocalSpark(LocalSpark.Cramped: _*)) { spark =>
      val sql = "SELECT id, hash(id) n FROM range(0, 300000, 1, 1) SORT BY id, n"
      val sort = spark.repeatablePlan(sql)
      val (pushed, pushedSpills) = SpillCounter.watch(spark.rows(sort))
      val (pulled, pulledSpills) = SpillCounter.watch(spark.rows(SortInputs(sort)))
      assert(pulled == pushed && pushedSpills && !pulledSpills)
    }

  private def rowsOf(spark: LocalSpark, plan: SparkPlan): Seq[String] = {
    val types = plan.output.map(_.dataType)
    spark
      .rows(plan)
      .map(
        _.toSeq(types)
          .map {
            case array: ArrayData => array.getLong(0)
            case other => other
          }
          .mkString("|")
      )
  }
}
