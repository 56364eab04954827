package carpool.spark.load

import org.assertj.core.api.Assertions.assertThat
import org.junit.jupiter.api.Assertions.assertEquals
import org.junit.jupiter.api.Test

import carpool.spark.plan.Snapshot

/** An append reads the same text as the same value that the table's earlier loads did. */
class RememberedOptionsTest extends SourceChanges {
  private val Cities = Seq("--schema", "id INT, city STRING")
  private val Prices = Seq("--schema", "id INT, euros DECIMAL(9,3)")
  private val German = Seq("--option", "locale=de")

  private def add(name: String, text: String, options: String*): Unit = {
    commands.loads.write(dir.resolve(s"inbox/$name"), text.getBytes)
    append(s"inbox/$name", options: _*)
  }

  private def forgetOptions(): Unit =
    rewriteRecord(_.withObject("/history/conventions").remove("options"))

  private def valuesOf(column: Int) =
    StoredColumn.asText(commands.pool, new Snapshot(table), column)

  /** How the last load read its file. */
  private def lastOption(key: String) = segments.last.load.source.options.get(key)

  @Test def spacesThatTheTableHasKeptAreKept(): Unit = {
    add("a.csv", "id, city\n1, Oslo\n", Cities: _*)
    add("b.csv", "id, city\n2, Oslo\n")
    assertEquals(null, lastOption("ignoreleadingwhitespace"))
    assertIds(1, 2)
  }

  @Test def spacesThatTheTableHasRemovedAreRemoved(): Unit = {
    add("a.csv", "id, city\n1, Oslo\n")
    add("b.csv", "id, city\n2, Oslo\n", Cities: _*)
    assertEquals("true", lastOption("ignoreleadingwhitespace"))
  }

  @Test def aPaddedFileJoinsCleanOnesLikeAnotherCleanOne(): Unit = {
    add("a.csv", "id,city\n1,Oslo\n", Cities: _*)
    add("b.csv", "id, city\n2, Oslo\n")
    assertEquals("true", lastOption("ignoreleadingwhitespace"))
  }

  @Test def aTableOfAnEarlierReleaseIsAskedAboutOnce(): Unit = {
    add("a.csv", "id, city\n1, Oslo\n", Cities: _*)
    forgetOptions()
    assertRefused(add("b.csv", "id, city\n2, Oslo\n"), "ignoreLeadingWhiteSpace=true")
    append("inbox/b.csv", "--option", "ignoreLeadingWhiteSpace=false")
    add("c.csv", "id, city\n3, Oslo\n")
    assertEquals(null, lastOption("ignoreleadingwhitespace"))
    assertIds(1, 2, 3)
  }

  @Test def theLocaleIsRemembered(): Unit = {
    add("a.csv", "id;euros\n1;1.500\n", Prices ++ German: _*)
    add("b.csv", "id;euros\n2;1.500\n")
    assertEquals("de", lastOption("locale"))

    forgetOptions()
    add("c.csv", "id;euros\n3;1.500\n")
    assertEquals("de", lastOption("locale"))
  }

  @Test def aRememberedLocaleDoesNotChooseForAFileWithAnotherSeparator(): Unit = {
    add("a.csv", "id;weight\n1;1,125\n2;0,250\n", German: _*)
    for ((weight, name) <- Seq("1.500" -> "b", "\"1,125\"" -> "c"))
      assertRefused(add(s"$name.csv", s"id,weight\n3,$weight\n"), "locale=en", "locale=de")
    assertRefused(sync("inbox/b.csv", "--delete"), "'1.500'", "locale=en")
    add("d.csv", "id\tweight\n4\t1.500\n5\t0,5\n")
    append("inbox/b.csv", "--option", "locale=en")
    assertEquals(Seq("1.125", "0.250", "1500.000", "0.500", "1.500"), valuesOf(1))
  }

  @Test def anAppendAsksAboutPointsThatMayMarkThousands(): Unit = {
    add("a.csv", "id,amount\n1,12.5\n")
    add("b.csv", "id;amount\n2;980\n")
    assertRefused(add("c.csv", "id;amount\n3;1.234\n4;980\n"), "'1.234'", "decimals or thousands")
    assertRefused(sync("inbox/c.csv", "--delete"), "'1.234'")
    assertRefused(add("f.csv", "id;amount\n7;1,234\n"), "malformed")
    val lenient = Seq("--option", "mode=DROPMALFORMED")
    assertRefused(add("g.csv", "id;amount\n7;n.a.\n8;1.234\n", lenient: _*), "'1.234'")
    add("d.csv", "id\tamount\n5\t1.234\n")
    add("e.csv", "id;amount\n6;7.25\n")
    append("inbox/c.csv")
    assertIds(1 to 6: _*)
  }

  @Test def pointsOfATableOfAnEarlierReleaseStayDecimals(): Unit = {
    add("a.csv", "id;amount\n1;12.5\n")
    forgetOptions()
    add("b.csv", "id;amount\n2;1.234\n")
    assertEquals(Seq("12.5", "1.234"), valuesOf(1))
  }

  @Test def aSyncReadsFilesAgainThatOtherOptionsHaveRead(): Unit = {
    commands.loads.write(dir.resolve("rates/a.csv"), "id,valid\n1,03/04/2026\n2,n/a\n".getBytes)
    def syncWith(options: String*) =
      sync(
        "rates",
        Seq("--schema", "id INT, valid DATE") ++ options.flatMap(Seq("--option", _)): _*
      )
    syncWith("dateFormat=MM/dd/yyyy", "mode=DROPMALFORMED")
    assertThat(syncWith("dateFormat=MM/dd/yyyy", "pathGlobFilter=*.csv")).contains(
      "nothing to sync"
    )
    syncWith("dateFormat=dd/MM/yyyy", "mode=DROPMALFORMED")
    assertEquals(Seq("2026-04-03"), valuesOf(1))
    syncWith("dateFormat=dd/MM/yyyy", "nullValue=n/a")
    assertEquals(Seq("2026-04-03", "null"), valuesOf(1))
    assertThat(syncWith("dateFormat=dd/MM/yyyy", "nullValue=n/a")).contains("nothing to sync")
  }

  @Test def aSyncReadsFilesAgainOnceAWrongOptionIsRemoved(): Unit = {
    commands.loads.write(dir.resolve("rates/a.csv"), "id,city\nx,Malmö\n".getBytes("UTF-8"))
    val texts = Seq("--schema", "id STRING, city STRING")
    sync("rates", texts ++ Seq("--option", "header=false"): _*)
    sync("rates", texts: _*)
    assertEquals(Seq("Malmö"), valuesOf(1))
    assertThat(sync("rates", texts: _*)).contains("nothing to sync")
  }

  @Test def aForgottenFormatIsAskedForOnlyIfItReadsTheFileToo(): Unit = {
    add("a.csv", "id,valid\n1,2026-03-04\n", "--option", "dateFormat=yyyy-dd-MM")
    assertRefused(sync("inbox"), "dateFormat='yyyy-dd-MM'", "dateFormat='yyyy-MM-dd'")
    assertRefused(add("b.csv", "id,valid\n2,2026-05-06\n"), "dateFormat")
    add("c.csv", "id,valid\n3,2026-05-26\n")
    assertEquals(Seq("2026-04-03", "2026-05-26"), valuesOf(1))
  }

  @Test def aFormatThatNoLongerFitsExcusesNoOtherOption(): Unit = {
    val options = Seq("--option", "dateFormat=dd.MM.yyyy", "--option", "timeZone=Asia/Tokyo")
    add("a.csv", "id,valid,at\n1,04.03.2026,2026-03-01 10:00:00\n", options: _*)
    val isoDates = "id,valid,at\n2,2026-03-05,2026-03-02 10:00:00\n"
    assertRefused(add("b.csv", isoDates), "timeZone='Asia/Tokyo'")
  }

  @Test def aSyncReadsFilesAgainWhoseOptionsNoRecordHas(): Unit = {
    commands.loads.write(dir.resolve("rates/a.csv"), "id,city\n1,N/A\n".getBytes)
    sync("rates")
    rewriteRecord(_.withObject("/segments/0/load").put("hasTooManyFiles", true).remove("source"))
    assertThat(sync("rates")).contains("nothing to sync")
    sync("rates", "--option", "nullValue=N/A")
    assertEquals(Seq("null"), valuesOf(1))
  }

  @Test def aForgottenOptionIsAskedForIfItChangesAValue(): Unit = {
    val options = Seq("--option", "timeZone=Europe/Berlin", "--option", "nullValue=N/A")
    add("a.csv", "id,at,city\n1,2026-03-01 10:00:00,N/A\n2,,Oslo\n", options: _*)
    assertRefused(sync("inbox"), "timeZone='Europe/Berlin'", "timeZone='UTC'")
    add("b.csv", "id,at,city\n3,2026-03-02 10:00:00Z,Oslo\n")
    assertRefused(
      add("c.csv", "id,at,city\n4,2026-03-03 10:00:00,Oslo\n"),
      "timeZone='Europe/Berlin'"
    )
    assertRefused(add("d.csv", "id,at,city\n5,,N/A\n", options.take(2): _*), "nullValue='N/A'")
    sync("inbox", "--option", "timeZone=UTC", "--option", "nullValue=")
    assertEquals(Seq("N/A", "N/A", "Oslo", "Oslo", "Oslo"), valuesOf(2).sorted)
    assertThat(sync("inbox")).contains("nothing to sync")
  }

  @Test def aTableWithBothDecimalMarksAsksForTheLocale(): Unit = {
    add("a.csv", "id;euros\n1;1.5\n", Prices: _*)
    add("b.csv", "id;euros\n2;1,5\n", German: _*)
    assertRefused(add("c.csv", "id;euros\n3;1.500\n"), "--option locale=de", "--option locale=en")
  }
}
