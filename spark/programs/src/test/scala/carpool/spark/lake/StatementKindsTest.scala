package carpool.spark.lake

import scala.io.Source

import org.antlr.v4.runtime.tree.ParseTree
import org.apache.spark.sql.catalyst.parser.{ParseException, SqlBaseParser}
import org.apache.spark.sql.catalyst.parser.SqlBaseParser._
import org.apache.spark.sql.execution.SparkSqlParser
import org.apache.spark.sql.internal.SQLConf
import org.junit.jupiter.api.Assertions.{assertEquals, assertThrows, assertTrue}
import org.junit.jupiter.api.Test

class StatementKindsTest {
  private object Parser extends SparkSqlParser {
    def rulesOf(sql: String): Seq[Class[_]] =
      parse(sql)(grammar => rulesIn(grammar.singleStatement))

    private def rulesIn(tree: ParseTree): Seq[Class[_]] =
      tree.getClass +: (0 until tree.getChildCount).flatMap(at => rulesIn(tree.getChild(at)))
  }

  private def named(examples: Seq[String]) =
    examples.flatMap(sql => Seq("t", "IDENTIFIER(name)").map(sql.replace("@", _))).distinct

  private val writes = named(
    Source
      .fromResource("statements-that-may-write.sql")
      .getLines()
      .filterNot(_.startsWith("--"))
      .toSeq
  )

  private val harmless = named(
    Seq(
      "SELECT DISTINCT a, count(*) FROM @ JOIN u USING (a) WHERE b GROUP BY a HAVING c ORDER BY a LIMIT 1",
      "WITH w AS (SELECT 1) SELECT /*+ REPARTITION(2) */ * FROM w UNION VALUES (1) EXCEPT FROM range(1)",
      "CREATE TEMPORARY VIEW @ AS SELECT 1",
      "SET a = 1",
      "SET a = `b`",
      "SET TIME ZONE 'UTC'",
      "USE @"
    )
  )

  private val unsupported = Seq("SET ROLE a", "GRANT a")

  private def mayWrite(sql: String) = {
    val settings = new SQLConf
    settings.setConfString(SQLConf.SCHEMA_LEVEL_COLLATIONS_ENABLED.key, "true")
    SQLConf.withExistingConf(settings)(StatementKinds.mayWrite(Parser.parsePlan(sql)))
  }

  @Test def aStatementIsAWriteUnlessItIsKnownNotToBe(): Unit = {
    assertEquals(Nil, writes.filterNot(mayWrite))
    assertEquals(Nil, harmless.filter(mayWrite))
    unsupported.foreach(sql => assertThrows(classOf[ParseException], () => Parser.parsePlan(sql)))
  }

  /** After an upgrade of Spark, add an example of each kind that this names. */
  @Test def everyKindInSparksGrammarHasAnExample(): Unit = {
    val statements = Set[Class[_]](
      classOf[StatementContext],
      classOf[SetResetStatementContext],
      classOf[DmlStatementNoWithContext]
    )
    val kinds =
      classOf[SqlBaseParser].getClasses.toSeq.filter(kind => statements(kind.getSuperclass))
    val shown = (writes ++ harmless ++ unsupported).flatMap(Parser.rulesOf).map(_.getSimpleName)
    assertTrue(kinds.size > 80)
    assertEquals(Nil, kinds.map(_.getSimpleName).diff(shown).toList)
  }
}
