package carpool.spark.expression

import scala.util.Random

/**
 * Draws expressions over [[RandomExpressions.Orders]] whose results depend on how they are evaluated:
 * ones that throw unless a guard spares them a row, and ones that look for nulls in nested values.
 */
private final class RandomExpressions(random: Random) {
  private def oneOf[T](choices: T*): T = choices(random.nextInt(choices.size))

  /** It throws where `qty` is 0. A query uses only one, so that it is a common subexpression. */
  val risky: String = oneOf(
    "price / qty",
    "price DIV qty",
    "int(code)",
    "element_at(array(5, 9, 13, 17), int(qty))",
    "CAST(fee / qty AS BIGINT)"
  )

  private def isSafe = oneOf("qty <> 0", "code <> 'n/a'", "qty > 0", "id % 5 <> 0")
  private def low = 1 + random.nextInt(5)
  private def high = 9 + random.nextInt(9)

  def guardedTest: String = oneOf(
    s"($isSafe AND $risky > $low)",
    s"($isSafe AND $risky BETWEEN $low AND $high)",
    s"(qty = 0 OR $risky < $low OR $risky > $high)",
    s"(flag AND $risky > $low)",
    s"if($isSafe, $risky > $low, NULL)"
  )

  def nestedNumber: String = oneOf(
    "size(filter(a, x -> x IS NOT NULL))",
    "aggregate(a, 1, (p, x) -> p * coalesce(x, 5))",
    "size(map_filter(m, (k, v) -> v IS NULL))",
    "size(array_compact(s.a))",
    "hash(transform(aa, x -> transform(x, y -> y + 1)))",
    "hash(zip_with(a, s.a, (x, y) -> x + y))",
    "hash(array_sort(a))",
    "nulls_in_array(a)",
    "nulls_in_array(s.a)",
    "nulls_in_map(m)"
  )

  def test: String =
    oneOf(guardedTest, guardedTest, s"pmod($nestedNumber, 3) <> 1", s"price > $low")

  def number: String = oneOf(
    s"int($guardedTest)",
    s"CASE WHEN $isSafe THEN bigint($risky) END",
    nestedNumber,
    "price"
  )
}

private object RandomExpressions {

  /** Where `qty` is 0, `flag` is null and `code` is no number. A shop has only one `qty`. */
  val Orders: String =
    """SELECT *, if(qty = 0, NULL, true) flag, if(qty = 0, 'n/a', string(price)) code,
      |  CAST(if(id < 900, 0, price) AS DECIMAL(38, 20)) fee, array(1, n, 3) a, map(2, n, 1, 7) m,
      |  named_struct('n', n, 'a', array(n)) s, array(array(n), NULL) aa
      |FROM (SELECT id, if(id % 2 = 0, id % 5, id % 80) shop, id % 23 price, id % 5 qty,
      |  nullif(int(id % 7), 1) n FROM range(2400))""".stripMargin
}
