package carpool.spark.aggregate

import java.nio.file.{Files, Path}

import scala.util.Random

import carpool.spark.plan.LocalSpark

/** A table with the awkward values of each type, and seeded aggregates over it. */
private object RandomAggregates {
  val Rows = 60000

  /** A number from 0 to `count - 1`, or now and then a null. */
  private def draw(seed: Int, count: Int) =
    s"if(pmod(hash(id, -$seed), 11) = 0, NULL, pmod(hash(id, $seed), $count))"

  private def oneOf(seed: Int, values: String*) =
    s"element_at(array(${values.mkString(", ")}), ${draw(seed, values.size)} + 1)"

  private val Columns = Seq(
    "flag" -> s"${draw(1, 2)} = 1",
    "tiny" -> s"CAST(${draw(2, 256)} - 128 AS TINYINT)",
    "small" -> s"CAST(${draw(3, 900)} - 450 AS SMALLINT)",
    "few" -> s"${draw(4, 7)} - 3",
    "many" -> s"${draw(5, Rows)} - 999",
    "edge" -> oneOf(7, "-9223372036854775808L", "9223372036854775807L", "0L", "-1L", "4294967296L"),
    "day" -> s"date_add(DATE'1969-12-01', ${draw(8, 70)})",
    "time" -> s"timestamp_micros(${draw(9, 20000)} * 86400001L - 999999999)",
    "span" -> s"make_dt_interval(0, ${draw(10, 50)} - 9)",
    "x" -> s"(${draw(11, 1000000)} - 400000.5D) / 7 * pow(10, id % 9)",
    "odd" -> oneOf(
      12,
      "-0D",
      "0D",
      "double('NaN')",
      "double('Inf')",
      "double('-Inf')",
      "-2.5D",
      "1e-310D"
    ),
    "real" -> s"CAST((${draw(13, 3000)} - 1500.5) / 3 AS FLOAT)",
    "price" -> s"CAST((${draw(14, 100000)} - 30000) / 100 AS DECIMAL(7, 2))",
    "big" -> s"CAST(${draw(15, 9999)} - 5000 AS DECIMAL(18, 0)) * 99999999999999L",
    "wide" -> s"CAST(CAST(${draw(16, 4000)} - 2000 AS DECIMAL(9, 4)) * CAST(pow(10, id % 19) AS BIGINT) AS DECIMAL(27, 4))",
    "fine" -> s"CAST((${draw(17, 500)} - 250) * 1e-22 AS DECIMAL(26, 24))",
    "word" -> oneOf(
      18,
      "''",
      "'a'",
      "'A'",
      "'a\\0'",
      "'ab'",
      "'abc'",
      "'é'",
      "'abcde'",
      "'abcdefg'",
      "'abcdefgh'",
      "'abcdefgh\\0'"
    ),
    "name" -> s"substr(md5(string(${draw(19, 30000)})), 1, pmod(hash(id, 19), 30000) % 33)",
    "text" -> s"concat(repeat('the same start ', int(16 + id % 2 * 2)), ${draw(20, 3000)})",
    "blob" -> s"unhex(hex(${draw(21, 70000)}))",
    "list" -> s"slice(array(${draw(22, 3)}, ${draw(23, 3)}), 1, ${draw(24, 3)})",
    "pair" -> s"if(id % 13 = 0, NULL, named_struct('a', ${draw(25, 40)} * -0.5D, 'b', string(${draw(26, 9)})))"
  )

  /** From files, so that a query does not compile the expressions that made the columns. */
  def withTable(spark: LocalSpark, folder: Path): LocalSpark = {
    if (Files.notExists(folder)) {
      val columns = Columns.map { case (name, value) => s"$value AS $name" }.mkString(", ")
      val rows = s"SELECT id, $columns, map(id % 3, string(id)) AS dict FROM range($Rows)"
      spark.session.sql(rows).write.parquet(folder.toString)
    }
    spark.session.read
      .parquet(folder.toString)
      .selectExpr("*", "coalesce(pmod(hash(id), 5000), 0) AS never", "NULL AS nothing")
      .createOrReplaceTempView("t")
    spark
  }

  private val All = Columns.map(_._1) :+ "never" :+ "nothing"
  private val Exact = Seq("tiny", "small", "few", "many", "never", "price", "wide", "fine", "span")
  private val Decimals = Seq("price", "price", "big", "0.125", "-999999999999999999BD", "fine")
  private val Numbers = Exact.init ++ Seq("x", "odd", "real")

  def query(random: Random): String = {
    def pick[T](values: Seq[T]) = values(random.nextInt(values.size))
    def any = pick(All)
    // Of -0.0 and 0.0 Spark's min and max keep the first, and ours do not: see FloatExtreme.
    def ordered = pick(All.filter(_ != "odd"))
    val inAnyOrder = Seq[() => String](
      () => "count(*)",
      () => s"count($any)",
      () => s"count($any, $any)",
      () => s"sum(${pick(Exact)})",
      () => s"sum(price * (1 - ${pick(Seq("price", "few"))}))",
      () => s"max(${pick(Decimals)} ${pick(Seq("+", "-", "*"))} ${pick(Decimals)})",
      () => s"${pick(Seq("min", "max"))}($ordered)",
      () => s"${pick(Seq("bit_xor", "bit_and"))}(${pick(Seq("edge", "tiny"))})",
      () => "bool_or(flag)"
    )
    val inOneOrder = Seq[() => String](
      () => s"sum(${pick(Numbers)})",
      () => s"try_sum(${pick(Seq("edge", "many"))})",
      () => s"avg(${pick(Numbers :+ "span")})",
      () => s"${pick(Seq("stddev", "var_pop", "kurtosis"))}(${pick(Numbers)})",
      () => s"covar_pop(x, ${pick(Numbers)})",
      () => s"${pick(Seq("first", "last"))}(${pick(All :+ "dict")}, ${random.nextBoolean()})",
      () => s"${pick(Seq("min_by", "max_by"))}($any, ${pick(Exact)})"
    )
    // Beside a DISTINCT, Spark folds the other functions in the order of a hash table.
    val distinct =
      Seq.fill(4)(() => s"count(DISTINCT $any)") :+ (() => s"sum(DISTINCT ${pick(Exact)})")
    val calls = inAnyOrder ++ (if (random.nextInt(4) == 0) distinct else inOneOrder ++ inOneOrder)
    def filter = if (random.nextInt(5) == 0)
      pick(Seq(" FILTER (WHERE flag)", " FILTER (WHERE word > 'a')"))
    else ""
    val keys = Seq.fill(1 + random.nextInt(3))(any).distinct.mkString(", ")
    val results = Seq.fill(random.nextInt(6))(pick(calls)() + filter)
    val shown = if (results.isEmpty || random.nextInt(6) > 0) keys +: results else results
    s"SELECT ${shown.mkString(", ")} FROM t GROUP BY $keys"
  }
}
