package carpool.spark.lake

import java.nio.file.Files

import scala.collection.mutable

import carpool.metadata.common.UserError
import carpool.spark.commit.WriteRecorder
import carpool.spark.common.Settings
import org.apache.spark.sql.classic.SparkSession
import org.junit.jupiter.api.Assertions.{assertEquals, assertThrows, assertTrue}
import org.junit.jupiter.api.Test

class ScriptRunnerTest {
  private val session = SparkSession
    .builder()
    .master("local[1]")
    .config(Settings.Local)
    .config("spark.sql.warehouse.dir", s"${Files.createTempDirectory("warehouse")}")
    .getOrCreate()
    .newSession()
  private val printed = mutable.Buffer.empty[String]

  private def run(text: String) = {
    val script = new Script(session, "daily.sql", text, basis = "")
    new ScriptRunner(script, "daily", WriteRecorder.withoutJob("try"), printed += _, _ => ())
      .run(session)
  }

  private def assertFails(text: String, words: String*): Unit = {
    val message = assertThrows(classOf[UserError], () => run(text)).getMessage
    words.foreach(expected => assertTrue(message.contains(expected), message))
  }

  @Test def statementsRunInOrderAsAWindowsEditorSavesThem(): Unit = {
    val lines =
      Seq("SET n=2; -- not ${this}; nor that", "SELECT ';', ${n};", "/* ; */ SELECT NULL;;")
    run(lines.mkString(0xfeff.toChar.toString, "\r\n", "\r\n"))
    assertEquals(Seq(";\t2", "NULL"), printed.toSeq)
  }

  @Test def aFailureNamesItsStatementAndWhatTookEffect(): Unit = {
    assertFails(
      "SELECT 1;\nSELECT 2;\n\nSELECT\n  nothing;\nSELECT 3",
      "daily.sql, line 4, statement 3 of 4: SELECT nothing",
      "line 5 pos 2",
      "Statements 1 to 2 took effect."
    )
    assertEquals(Seq("1", "2"), printed.toSeq)
  }

  @Test def aStatementIsShownWithoutItsPassword(): Unit =
    assertFails("SELECT 'password=hunter22' FROM nowhere", "password=*********(redacted)")

  @Test def aVariableThatWasResetHasNoValue(): Unit = {
    def script(reset: String) = s"SET hivevar:suffix=_tmp; $reset; SELECT 'orders$${suffix}'"
    for (reset <- Seq("RESET", "RESET suffix"))
      assertFails(script(reset), "${suffix} has no value", "No earlier statement has run.")
    assertFails(script("EXECUTE IMMEDIATE 'RESET'"), "${suffix} has no value", "1 to 2 took effect")
    // Spark substitutes no setting's default.
    assertFails("SELECT '${spark.sql.sources.default}'", "has no value")
    assertEquals(Nil, printed.toList)
  }

  @Test def mistakesInTheTextAreFoundBeforeAnyStatementRuns(): Unit = {
    for (
      (mistake, reason) <- Seq(
        "SELEC 2" -> "PARSE_SYNTAX_ERROR",
        "DROP TABLE orders${suffix}" -> "${suffix} has no value",
        "SELECT '${env:HOME}'" -> "${env:HOME} has no value",
        "SET spark.sql.shuffle.partitions=many" -> "many",
        "BEGIN SELECT 2; END" -> "does not run BEGIN"
      )
    ) assertFails("SELECT 1;\n" + mistake, "line 2", reason, "No earlier statement has run.")
    assertEquals(Nil, printed.toList)
  }
}
