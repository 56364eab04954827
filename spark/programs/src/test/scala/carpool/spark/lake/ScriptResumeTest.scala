package carpool.spark.lake

import java.nio.file.Files
import java.time.temporal.ChronoUnit.MICROS
import java.time.{Instant, ZoneOffset}

import scala.collection.mutable
import scala.util.control.ControlThrowable

import carpool.metadata.common.UserError
import carpool.metadata.jobs.WriteLog.Write
import carpool.spark.commit.WriteRecorder
import carpool.metadata.jobs.{ProgramState, Redactor, ScriptProgress, Verdict}
import carpool.spark.common.Settings
import carpool.spark.program.protocol.SparkClock
import org.apache.spark.sql.classic.SparkSession
import org.junit.jupiter.api.Assertions.{assertEquals, assertThrows, assertTrue}
import org.junit.jupiter.api.{BeforeEach, Test}

/** Each try has a new session, and the journal is a variable. `ResumedScriptTest` has real faults. */
class ScriptResumeTest {
  private val spark = SparkSession
    .builder()
    .master("local[1]")
    .config(Settings.Local)
    .config("spark.sql.shuffle.partitions", 1)
    .config("spark.sql.warehouse.dir", s"${Files.createTempDirectory("warehouse")}")
    .getOrCreate()
    .newSession()

  private var state = ProgramState.NONE
  private val timesSeen = mutable.Map.empty[String, Instant]
  private var firstAttempt = Option.empty[Instant]
  private var began = Option.empty[Instant]
  private var real = Option.empty[RealTime]
  private object Killed extends ControlThrowable

  @BeforeEach def startAfresh(): Unit = {
    state = ProgramState.NONE
    timesSeen.clear()
    firstAttempt = None
    began = None
    real = None
    spark.sql("DROP DATABASE IF EXISTS dw CASCADE")
    spark.sql("CREATE DATABASE dw")
  }

  /** Gives the printed rows. `journal` sees each change to the state, and may throw instead. */
  private def run(text: String, basis: String = "")(
      journal: ProgramState => ProgramState = identity
  ): Seq[String] = {
    val (session, printed) = (spark.newSession(), mutable.Buffer.empty[String])
    session.sharedState.globalTempViewManager.clear()
    val recorder = new WriteRecorder(
      "try",
      new Redactor(java.util.List.of()),
      change => { state = journal(change(state)); state },
      () => ()
    )
    val script = new Script(session, "daily.sql", text, basis)
    def print(row: String): Unit = {
      printed += row
      timesSeen.getOrElseUpdate(row, SparkClock.in(ZoneOffset.UTC).instant)
    }
    new ScriptRunner(
      script,
      "daily",
      recorder,
      print,
      _ => (),
      firstAttempt,
      real,
      began
    ).run(session)
    printed.toSeq
  }

  /** Kills a try when that statement has taken effect, just before or after it is confirmed. */
  private def kill(text: String, statement: Int, isConfirmed: Boolean = false): Unit = {
    def journal(next: ProgramState) =
      if (next.script == null || next.script.confirmed < statement) next
      else {
        val wasCounted = !isConfirmed && next.script.confirmed == statement
        state = if (wasCounted) state.mapScript(_.plusWrites(1)) else next
        state = state.withWrites(_.begin(new Write("change", "the lake")))
        throw Killed
      }
    try { run(text)(journal); throw new AssertionError(s"$statement was never confirmed") }
    catch { case Killed => () }
  }

  private def assertRefused(text: String, words: String*): Unit = {
    val message = assertThrows(classOf[UserError], () => run(text)()).getMessage
    words.foreach(expected => assertTrue(message.contains(expected), message))
  }

  private val Ledger = "CREATE TABLE dw.ledger USING parquet AS SELECT 1 AS n;"

  /** Spark is not patched here. `InterruptedWriteTest` has the ways in which SQL reads the clock. */
  @Test def theClockOfEveryLaterTryStandsWhereTheFirstOneStopped(): Unit = {
    val text = Ledger + "SELECT 2; INSERT INTO dw.ledger VALUES (3); SELECT 4; SELECT 5"
    kill(text, 1, isConfirmed = true)
    val stopped = Instant.now
    kill(text, 3, isConfirmed = true)
    run(text)()

    assertEquals(Seq(2L, 3L), Seq("4", "5").map(timesSeen).map(MICROS.between(timesSeen("2"), _)))
    assertTrue(!timesSeen("2").isAfter(stopped))
  }

  @Test def withTheRealTimeOnALaterDateItStampsRowsButComputesNoOtherDay(): Unit = {
    val begun =
      "DECLARE t TIMESTAMP; CREATE TEMP VIEW stamped AS SELECT now() AS ts;" +
        "CREATE TEMP VIEW before AS SELECT DATE 'yesterday' AS day;" +
        s"DECLARE d = current_date(); CREATE TEMP VIEW v AS SELECT current_date AS day; $Ledger"
    firstAttempt = Some(Instant.parse("2020-01-04T12:00:00Z"))
    kill(begun, 6, isConfirmed = true)
    real = Some(RealTime(firstAttempt))

    Seq(
      "INSERT INTO dw.ledger SELECT day(date_sub(current_date(), 1))",
      "CREATE TABLE dw.days USING parquet AS SELECT * FROM v",
      "SELECT (SELECT max(n) FROM dw.ledger WHERE n < day(now()))",
      "SET VAR d = current_date()",
      "WITH p AS (SELECT now() AS ts) SELECT date(b.ts) FROM p a, p b",
      "SELECT date(ts) FROM stamped",
      "SELECT date((SELECT now()))",
      "SELECT date(ts) FROM (SELECT timestamp(d) AS ts UNION ALL SELECT now())",
      "SET VAR t = now()",
      "SELECT DATE 'yesterday'",
      "SELECT date('today')",
      "SELECT * FROM before",
      "CREATE TABLE IDENTIFIER('dw.t' || date_format(now(), 'yyyy')) USING parquet AS SELECT 1"
    ).foreach(rest => assertRefused(begun + rest, "reads the clock", "--clock run", "--clock real"))
    val stamps = "CREATE TABLE dw.stamps USING parquet AS SELECT d, now() AS at;" +
      "INSERT INTO IDENTIFIER('dw.stamps') SELECT d, now() UNION ALL SELECT d, ts FROM stamped; SELECT 7"
    assertEquals(Seq("7"), run(begun + stamps)())
  }

  @Test def aScriptThatWasRefusedForItsDateGoesOnWithEitherClock(): Unit = {
    val text = s"$Ledger INSERT INTO dw.ledger VALUES (2); SELECT 3 WHERE now() > '2000'"
    firstAttempt = Some(Instant.parse("2020-01-04T12:00:00Z"))
    kill(text, 1, isConfirmed = true)
    real = Some(RealTime(firstAttempt))
    assertRefused(text, "statement 3 of 3", "--clock real")
    val refused = state

    for (clock <- Seq(None, Some(RealTime(None)))) {
      state = refused
      real = clock
      timesSeen.clear()
      assertEquals(Seq("3"), run(text)())
      assertEquals(clock.nonEmpty, timesSeen("3").isAfter(firstAttempt.get.plusSeconds(1)))
    }
  }

  @Test def onALaterDateTheClockIsNotReadThroughRangeDynamicSqlOrADefault(): Unit = {
    val begun = "DECLARE late = 'SELECT current_' || 'date()'; DECLARE plain = 'SELECT 7';" +
      "CREATE TABLE dw.days (n INT, day DATE DEFAULT current_date(), paid DATE, at TIMESTAMP) USING parquet;"
    firstAttempt = Some(Instant.parse("2020-01-04T12:00:00Z"))
    kill(begun, 3, isConfirmed = true)
    real = Some(RealTime(firstAttempt))

    Seq(
      "SELECT id FROM range(unix_date(curdate()), unix_date(curdate()) + 1)",
      "INSERT INTO dw.days (n) VALUES (1)",
      "EXECUTE IMMEDIATE late"
    ).foreach { rest =>
      val before = state
      assertRefused(begun + rest, "reads the clock")
      state = before
    }
    val rest =
      "INSERT INTO dw.days (day, at) SELECT DATE '2020-01-04', now() FROM range(1); EXECUTE IMMEDIATE plain"
    assertEquals(Seq("7"), run(begun + rest)())
  }

  @Test def aRetryThatStartsOverAfterMidnightComputesNoOtherDayHoweverOftenItIsResumed(): Unit = {
    val begun = s"SET TIME ZONE 'UTC'; $Ledger SELECT now();"
    began = Some(Instant.parse("2020-01-04T23:50:00Z"))
    firstAttempt = Some(Instant.parse("2020-01-05T00:10:00Z"))
    assertRefused(begun + "SELECT current_date()", "reads the clock", "DATE '2020-01-04'")
    state = state.withWrites(_.begin(new Write("change", "the lake")))
    assertRefused(begun + "SELECT current_date()", "reads the clock", "DATE '2020-01-04'")
    assertEquals("2020-01-04", run(begun + "SELECT DATE '2020-01-04'")().last)

    state = ProgramState.NONE
    firstAttempt = Some(Instant.parse("2020-01-04T23:55:00Z"))
    assertEquals(
      Seq("true"),
      run("SET TIME ZONE 'UTC'; SELECT current_date() > '2000'")().takeRight(1)
    )
  }

  @Test def onlyAFirstTryOrAResumedOneMayComputeALaterDayThanItsRunBeganOn(): Unit = {
    val text = "CREATE TABLE IF NOT EXISTS dw.ledger (n INT) USING parquet;" +
      "INSERT INTO dw.ledger VALUES (1); SELECT current_date() > '2000'"
    began = Some(Instant.parse("2020-01-04T12:00:00Z"))
    kill(text, 1, isConfirmed = true)
    assertEquals(Seq("true"), run(text)())

    startAfresh()
    began = Some(Instant.parse("2020-01-04T12:00:00Z"))
    kill(text, 2)
    state = state.withRestartable(true)
    assertRefused(text, "reads the clock")
  }

  /** A Parquet table has no snapshots, so Spark's own error shows that a statement was let through. */
  @Test def aLaterTryDoesNotReadATableAsOfItsStandingClock(): Unit = {
    val travel = "dw.ledger TIMESTAMP AS OF"
    // Spark is not patched here, so the text names the time at which the clock stands.
    val now = "least(now(), TIMESTAMP '2020-01-04 12:00:00Z')"
    val (refused, letThrough) = ("as of now", "TIME_TRAVEL")
    run(Ledger)()
    assertRefused(s"SELECT * FROM $travel $now", letThrough)
    firstAttempt = Some(Instant.parse("2020-01-04T12:00:00Z"))

    assertRefused(s"SELECT * FROM $travel $now", refused)
    assertRefused(s"WITH l AS (SELECT * FROM $travel $now) SELECT * FROM l", refused)
    assertRefused(s"INSERT INTO dw.ledger SELECT (SELECT max(n) FROM $travel $now)", refused)
    assertRefused(s"CREATE TABLE dw.copy USING parquet AS SELECT * FROM $travel $now", refused)
    assertRefused(s"SELECT * FROM $travel $now - INTERVAL 1 HOUR", letThrough)
    assertRefused(s"SELECT * FROM $travel '2020-01-05'", letThrough)
  }

  @Test def aScriptThatIsKilledAfterAnyStatementGivesTheSameRows(): Unit = {
    val text = Ledger +
      """USE dw;
        |SET step=10;
        |SET spark.sql.sources.partitionOverwriteMode=dynamic;
        |DECLARE top INT DEFAULT 0;
        |DECLARE labels ARRAY<STRING>;
        |SET VAR (top, labels) = (SELECT max(n), array('it''s', NULL) FROM ledger);
        |CREATE TEMPORARY FUNCTION twice(n INT) RETURNS INT RETURN 2 * n;
        |CREATE TEMPORARY VIEW ledger_now AS SELECT sum(n) AS n FROM ledger;
        |CREATE GLOBAL TEMPORARY VIEW shared AS SELECT 5 AS n;
        |SELECT * FROM ledger_now;
        |INSERT INTO ledger SELECT top + ${step};
        |DROP TABLE IF EXISTS days;
        |CREATE TABLE days (n BIGINT, day STRING) USING parquet PARTITIONED BY (day);
        |INSERT INTO days VALUES (0, 'sun');
        |ALTER VIEW ledger_now RENAME TO total;
        |CREATE TEMPORARY VIEW ledger AS SELECT 0 AS n;
        |DROP TABLE ledger;
        |INSERT OVERWRITE days SELECT n + twice(top), 'mon' FROM total;
        |SHOW PARTITIONS days;
        |INSERT INTO ledger FROM global_temp.shared SELECT n;
        |SELECT *, top, labels FROM days ORDER BY day;
        |SELECT * FROM ledger ORDER BY n;
        |""".stripMargin
    val expected = Seq("1", "day=mon", "day=sun") ++
      Seq("14\tmon", "0\tsun").map(_ + "\t1\t[\"it's\",null]") ++ Seq("1", "5", "11")
    assertEquals(expected, run(text)())

    for (statement <- 1 to 21) {
      startAfresh()
      kill(text, statement, isConfirmed = true)
      assertEquals(expected, run(text)(), s"after statement $statement")
    }
  }

  @Test def aStatementThatComputesItsNamesRunsOnce(): Unit = {
    val text = Ledger +
      """DECLARE target = 'dw.ledger';
        |INSERT INTO IDENTIFIER(target) VALUES (2);
        |WITH w AS (SELECT 3) INSERT INTO IDENTIFIER(target) FROM w SELECT *;
        |CREATE TABLE IDENTIFIER(target || '2') USING parquet AS FROM dw.ledger;
        |FROM VALUES (4) INSERT INTO IDENTIFIER(target) SELECT * INSERT INTO IDENTIFIER(target) SELECT *;
        |DECLARE IDENTIFIER(lower('FIVE')) = 5;
        |INSERT INTO IDENTIFIER(target) VALUES (6);
        |SELECT * FROM IDENTIFIER('dw.' || 'late');
        |SELECT sum(n), five FROM dw.ledger""".stripMargin
    // Without Carpool's plug-in, Spark's own commands make no entry in the log of writes.
    assertThrows(classOf[UserError], () => run(text)())
    state = state.withWrites(_.begin(new Write("change", "the lake")))
    spark.sql("CREATE TABLE dw.late (n INT) USING parquet")
    assertEquals(Seq("20\t5"), run(text)())
  }

  @Test def aQueryAfterWhichWritesAreOnRecordIsNotRepeated(): Unit = {
    val text = Ledger + "SELECT 1; SELECT 2"
    kill(text, 1, isConfirmed = true)
    state = state.mapScript(_.plusWrites(1))
    assertRefused(text, "statement 2 of 3", "has written")
  }

  @Test def aRecordOfRelease040IsNotTrustedPastAComputedName(): Unit = {
    val text = Ledger + "INSERT OVERWRITE IDENTIFIER('dw.' || 'ledger') VALUES (2)"
    kill(text, 2)
    state = state.mapScript { it =>
      new ScriptProgress(it.confirmed, it.digest, it.digestWithNext, 1, Memo.encode(Nil), null)
    }
    assertRefused(text, "0.4.0 did not record")
  }

  @Test def variablesComeBackWhateverTheirCase(): Unit =
    for (isCaseSensitive <- Seq(false, true)) {
      startAfresh()
      val text = s"SET spark.sql.caseSensitive=$isCaseSensitive; DECLARE runDay = 1;" +
        s"DECLARE MAX_ID INT; SET VAR MAX_ID = 41; $Ledger SELECT MAX_ID + runDay"
      kill(text, 5, isConfirmed = true)
      assertEquals(Seq("42"), run(text)())
    }

  @Test def aResetIsReplayed(): Unit = {
    val zone = "spark.sql.session.timeZone"
    val text =
      s"SET $zone=Asia/Tokyo; RESET $zone; $Ledger SELECT current_timezone() = 'Asia/Tokyo'"
    kill(text, 3, isConfirmed = true)
    assertEquals(Seq("false"), run(text)())
  }

  @Test def anInterruptedStatementIsRepeatedWhereThatIsSafe(): Unit = {
    val folder = Files.createTempDirectory("export")
    for (
      statement <- Seq(
        "INSERT OVERWRITE dw.days PARTITION (day = 'mon') SELECT n FROM dw.ledger WHERE now() > '2000'",
        "WITH l AS (FROM dw.ledger) INSERT OVERWRITE dw.days SELECT (SELECT max(n) FROM l), 'mon'",
        s"INSERT OVERWRITE DIRECTORY '$folder' USING csv FROM dw.ledger SELECT n",
        "CREATE TABLE IF NOT EXISTS dw.other (n INT) USING parquet",
        "ALTER TABLE dw.days ADD IF NOT EXISTS PARTITION (day = 'tue')",
        "INSERT OVERWRITE IDENTIFIER('dw.' || 'days') SELECT n, 'mon' FROM dw.ledger",
        "DROP TABLE IF EXISTS IDENTIFIER('dw.' || 'days')",
        "CREATE OR REPLACE VIEW dw.v AS FROM dw.ledger",
        "DROP TABLE IF EXISTS dw.days"
      )
    ) {
      startAfresh()
      val text = s"$Ledger$Days$statement; FROM dw.ledger"
      kill(text, 3)
      assertEquals(Seq("1"), run(text)(), statement)
    }
  }

  private def Days =
    """CREATE TABLE dw.days (n INT, day STRING) USING parquet PARTITIONED BY (day)
      |OPTIONS (partitionOverwriteMode 'dynamic');""".stripMargin

  @Test def anyOtherInterruptedStatementIsNamed(): Unit = {
    val days = s"${spark.conf.get("spark.sql.warehouse.dir")}/dw.db/days"
    for (
      (statement, reason) <- Seq(
        "INSERT INTO dw.ledger VALUES (2)" -> "add its rows twice",
        "INSERT OVERWRITE dw.days SELECT n + 1, day FROM dw.seen" -> "reads its own target",
        "INSERT OVERWRITE dw.days SELECT (SELECT max(n) FROM dw.days), 'tue'" -> "its own target",
        s"INSERT OVERWRITE dw.days SELECT n + 1, 'mon' FROM parquet.`$days/day=mon`" -> "own target",
        "INSERT INTO IDENTIFIER('dw.' || 'ledger') VALUES (2)" -> "add its rows twice",
        "INSERT OVERWRITE dw.days SELECT 1, string(n) FROM dw.ledger TABLESAMPLE (50 PERCENT)" ->
          "not deterministic",
        "INSERT OVERWRITE dw.days SELECT 1, uuid()" -> "not deterministic",
        "INSERT OVERWRITE dw.days SELECT 1, string(current_date())" -> "depend on the time",
        "CREATE TABLE IF NOT EXISTS dw.copy USING parquet AS FROM dw.ledger" -> "not an overwrite",
        "ALTER TABLE dw.ledger RENAME TO dw.old" -> "not an overwrite",
        "EXECUTE IMMEDIATE 'INSERT INTO dw.ledger VALUES (2)'" -> "not an overwrite"
      )
    ) {
      startAfresh()
      val text = s"$Ledger$Days INSERT INTO dw.days VALUES (1, 'mon');" +
        s"CREATE VIEW dw.seen AS FROM dw.days; $statement"
      kill(text, 5)
      assertRefused(text, "statement 5 of 5", reason, "Statements 1 to 4 took", "--done daily:5")
    }
  }

  @Test def theUserSaysWhatBecameOfAnInterruptedAppend(): Unit =
    for ((skip, expected) <- Seq(true -> "3", false -> "5")) {
      startAfresh()
      val text = Ledger + "INSERT INTO dw.ledger VALUES (2); SELECT sum(n) FROM dw.ledger"
      kill(text, 2)
      state = state.mapScript(_.after(new Verdict(2, skip)))
      assertEquals(Seq(expected), run(text)())
    }

  @Test def aSkippedStatementMayHaveBeenCorrectedButNotMoved(): Unit = {
    val (insert, sum) = ("INSERT INTO dw.ledger VALUES (2);", "SELECT sum(n) FROM dw.ledger;")
    kill(Ledger + insert + sum, 2)
    state = state.mapScript(_.after(new Verdict(2, true)))

    assertRefused(Ledger + sum + insert, "have changed")
    assertRefused(Ledger + "SELECT 1;" + insert + sum, "have changed")
    assertEquals(Seq("3"), run(Ledger + insert.replace("2", "1 + 1") + sum)())
  }

  @Test def aSessionThatCannotBeRebuiltIsNotGuessed(): Unit =
    for (
      (statements, reason) <- Seq(
        "CACHE TABLE dw.ledger; INSERT INTO dw.ledger VALUES (2)" -> "was lost",
        "CACHE TABLE IDENTIFIER('dw.' || 'ledger'); INSERT INTO dw.ledger VALUES (2)" -> "was lost",
        "CREATE TEMP VIEW v AS FROM dw.ledger; DROP TABLE dw.ledger" -> "TABLE_OR_VIEW_NOT_FOUND",
        "CREATE TEMP VIEW v AS SELECT * FROM dw.ledger; ALTER TABLE dw.ledger ADD COLUMN m INT" ->
          "other columns"
      )
    ) {
      startAfresh()
      kill(s"$Ledger$statements; SELECT 1", 3, isConfirmed = true)
      assertRefused(s"$Ledger$statements; SELECT 1", "cannot be rebuilt", "statement 2 of", reason)
    }

  @Test def printedRowsAreNeverLeftOut(): Unit = {
    val many = "SELECT sha2(string(id), 256) FROM range(2000);"
    kill(many + Ledger, 2, isConfirmed = true)
    assertRefused(many + Ledger, "too many to keep")
  }

  @Test def onlyWhatHasNotRunMayBeEdited(): Unit = {
    val text = s"SET n=2; $Ledger INSERT INTO dw.ledger VALUES ($${n}); SELECT misspelt"
    kill(text, 3, isConfirmed = true)

    assertRefused(text.replace("n=2", "n=3"), "have changed")
    assertThrows(classOf[UserError], () => run(text, basis = "another metastore")())
    assertEquals(
      Seq("3"),
      run("-- Mended.\n" + text.replace("misspelt", "sum(n) FROM dw.ledger"))()
    )
  }

  @Test def aRestartableScriptStartsAgainRatherThanRepeatAnAppend(): Unit = {
    val text = """CREATE TABLE IF NOT EXISTS dw.ledger (n INT) USING parquet;
                 |CREATE TEMP VIEW one AS SELECT 1; TRUNCATE TABLE dw.ledger;
                 |INSERT INTO dw.ledger FROM one SELECT *; FROM dw.ledger""".stripMargin
    kill(text, 4)
    state = state.withRestartable(true)
    assertEquals(Seq("1"), run(text)())
  }
}
