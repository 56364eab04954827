package carpool.spark.window

import scala.util.{Random, Using}

import carpool.spark.operators.{GroupSizeLimits, SortInputs}
import carpool.spark.plan.{LocalSpark, SpillCounter}
import org.assertj.core.api.Assertions.assertThat
import org.junit.jupiter.api.Test

/** Compares the sequence of rows with that of Spark's merge join over the same sorted sides. */
class CompiledMergeJoinTest {
  private val Kinds = Seq("INNER", "LEFT", "RIGHT", "SEMI", "ANTI")

  private val Columns = Seq(
    "i" -> "int(# % 40 - 20)",
    "l" -> "if(# % 4 = 0, 7, # % 300)",
    "s" -> "repeat(chr(97 + # % 5), int(# % 13))",
    "m" -> "CAST((# % 70 - 30) / 4 AS DECIMAL(6, 2))",
    "h" -> "CAST(# % 50 * 1e20 AS DECIMAL(32, 9))",
    "day" -> "date_add(DATE '1969-12-20', int(# % 40))",
    "d" -> "double(elt(int(1 + # % 4), '0', '-0.0', 'NaN', '3'))",
    "c" -> "chr(65 + # % 40) COLLATE UTF8_LCASE",
    "a" -> "array(string(# % 30))"
  )

  private def withTables(settings: (String, String)*)(body: LocalSpark => Unit): Unit = {
    val all = settings :+ ("spark.sql.autoBroadcastJoinThreshold" -> "-1")
    Using.resource(new LocalSpark(all: _*)) { spark =>
      for ((table, rows) <- Seq("t" -> 300, "u" -> 200)) {
        val columns = Columns.map { case (name, value) =>
          val drawn = value.replace("#", s"pmod(xxhash64(id, '$table$name'), 1000003)")
          s"if(hash('$table$name', id) % 7 = 0, NULL, $drawn) AS $name"
        }
        spark.session.range(rows.toLong).selectExpr("id" +: columns: _*).createTempView(table)
      }
      body(spark)
    }
  }

  /** Returns whether a join was compiled. */
  private def compare(spark: LocalSpark, sql: String): Boolean = {
    val plan = spark.repeatablePlan(sql)
    val compiled = CompiledMergeJoins(SortInputs(GroupSizeLimits(plan)))
    assert(spark.rows(compiled) == spark.rows(plan), sql)
    compiled.exists(_.isInstanceOf[CompiledMergeJoinExec])
  }

  private def randomQuery(random: Random): String = {
    def oneOf(choices: String*) = choices(random.nextInt(choices.size))
    val keys = random.shuffle(Columns.map(_._1)).take(1 + random.nextInt(2))
    def side(table: String) = oneOf(
      table,
      table,
      table,
      s"(SELECT * FROM $table WHERE id % 400 < ${oneOf("0", "3")}) $table"
    )
    def join(other: String) = {
      val test = oneOf("", "", s"AND t.i < $other.l", s"AND t.s || $other.s LIKE '%ab%'")
      s"${keys.map(key => s"t.$key = $other.$key").mkString("ON ", " AND ", "")} $test"
    }
    val third =
      oneOf("", "", s"${oneOf(Kinds: _*)} JOIN (SELECT * FROM u WHERE id < 20) v ${join("v")}")
    s"SELECT * FROM ${side("t")} ${oneOf(Kinds: _*)} JOIN ${side("u")} ${join("u")} $third"
  }

  @Test def randomJoinsGiveSparksRowsInItsOrder(): Unit =
    withTables("spark.sql.codegen.fallback" -> "false") { spark =>
      val random = new Random(1)
      assertThat(Seq.fill(60)(randomQuery(random)).count(compare(spark, _))).isGreaterThan(20)
      assert(compare(spark, "SELECT * FROM t LEFT JOIN u ON t.l + 1 = u.l LIMIT 50"))
      assert(compare(spark, "SELECT t.s, count(u.a) FROM t LEFT JOIN u ON t.l = u.l GROUP BY 1"))
    }

  @Test def whereNoCodeIsGeneratedSparksOperatorRuns(): Unit =
    withTables("spark.sql.codegen.maxFields" -> "12") { spark =>
      val random = new Random(2)
      assertThat(Seq.fill(12)(randomQuery(random)).count(compare(spark, _))).isPositive
    }

  @Test def aKeyThatSpillsIsReadAgainForEachRow(): Unit =
    withTables(LocalSpark.Cramped :+ ("spark.sql.codegen.fallback" -> "false"): _*) { spark =>
      val large = "(SELECT id % 3 k, rpad(id, 1200, 'x') wide FROM range(24000))"
      val sql = s"""SELECT id, hash(wide, id) FROM (SELECT id, id % 2 * 2 k FROM range(6))
                   |LEFT JOIN $large USING (k)""".stripMargin
      assert(SpillCounter.watch(compare(spark, sql)) == (true -> true))
    }
}
