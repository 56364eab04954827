package carpool.spark.load

import org.junit.jupiter.api.Assertions.assertEquals
import org.junit.jupiter.api.Test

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

  @Test def aTableWithBothDecimalMarksAsksForTheLocale(): Unit = {
    add("a.csv", "id;euros\n1;1.5\n", Prices: _*)
    add("b.csv", "id;euros\n2;1,5\n", German: _*)
    assertRefused(add("c.csv", "id;euros\n3;1.500\n"), "--option locale=de", "--option locale=en")
  }
}
