package carpool.spark.load

import org.assertj.core.api.Assertions.assertThat
import org.junit.jupiter.api.Assertions.{assertEquals, assertThrows}
import org.junit.jupiter.api.Test

import carpool.metadata.common.UserError
import carpool.spark.plan.Snapshot

/** A partition keeps its value and its place, however its folder is spelt or filled. */
class OddFoldersTest extends SourceChanges {
  private val Rates = Seq("--schema", "id INT, vat DECIMAL(4,2)")
  private val Nulls = "depot=__HIVE_DEFAULT_PARTITION__"

  @Test def aDecimalIsOnePartitionWithAnyNumberOfZeros(): Unit = {
    write("logs/vat=7.5/a.csv", 1)
    write("logs/vat=19/a.csv", 2)
    sync("logs", Rates: _*)
    assertThat(sync("logs", Rates: _*)).contains("nothing to sync")
    assertIds(1, 2)
  }

  @Test def aSyncDoesNotStoreAFileInASecondPartition(): Unit = {
    write("logs/at=2026-03-01 10%3A00%3A00/a.csv", 1)
    sync("logs", "--option", "timeZone=Europe/Oslo")
    assertRefused(sync("logs", "--option", "timeZone=UTC"), "a.csv", "--delete")
    sync("logs", "--option", "timeZone=UTC", "--delete")
    assertIds(1)
    assertEquals(Seq("2026-03-01 10:00:00"), valuesOf(1))
  }

  @Test def aNumberThatItsDecimalCannotHoldIsRefused(): Unit = {
    write("logs/vat=19/a.csv", 1)
    append("logs", Rates: _*)
    write("logs/vat=100/a.csv", 2)
    assertRefused(append("logs"), "'100'", "DECIMAL(4,2)")
    assertThrows(classOf[UserError], () => commands.load("t", s"$dir/logs", Rates: _*))
  }

  @Test def aColumnThatBeganWithNullsTakesValues(): Unit = {
    write(s"logs/$Nulls/a.csv", 1)
    append("logs")
    write("logs/depot=oslo/a.csv", 2)
    append("logs")
    assertEquals(Seq("null", "oslo"), valuesOf(1))
  }

  @Test def aColumnThatAnEarlierReleaseLeftVoidRefusesValues(): Unit = {
    write(s"logs/$Nulls/a.csv", 1)
    append("logs")
    rewriteRecord(_.put("schemaJson", table.schemaJson.replace("\"string\"", "\"void\"")))
    write("logs/depot=oslo/a.csv", 2)
    assertRefused(append("logs"), "'oslo'", "VOID")
  }

  @Test def aDayThatIsRewrittenWithNoBytesLosesItsRows(): Unit = {
    for (day <- 1 to 3) write(s"logs/day=$day/a.csv", day)
    sync("logs")
    delete("logs/day=2/a.csv")
    for (file <- Seq("2/b.csv", "3/a.csv", "4/a.csv"))
      commands.loads.write(dir.resolve(s"logs/day=$file"), Array.emptyByteArray)
    assertThat(sync("logs")).contains("replaced: day=2", "day=3")
    assertIds(1)
    assertThat(sync("logs")).contains("nothing to sync")
  }

  @Test def aDayOfWhichOnlyAnEmptyMarkerIsLeftKeepsItsRows(): Unit = {
    for (day <- 1 to 3) write(s"logs/day=$day/a.csv", day)
    for (marker <- Seq("1/a.done", "2/READY"))
      commands.loads.write(dir.resolve(s"logs/day=$marker"), Array.emptyByteArray)
    sync("logs")
    for (day <- 1 to 2) delete(s"logs/day=$day/a.csv")
    assertThat(sync("logs")).contains("nothing to sync")
    assertIds(1, 2, 3)
  }

  @Test def deleteRemovesNothingThatAFilterHides(): Unit = {
    for (day <- 1 to 2) write(s"logs/day=$day/old.csv", day)
    setAge("logs/day=1/old.csv", hours = 24 * 365 * 30)
    sync("logs")
    write("logs/day=3/new.csv", 3)
    val recent = Seq("--delete", "--option", "modifiedAfter=2010-01-01T00:00:00")
    assertRefused(sync("logs", recent: _*), "day=1", "modifiedAfter")
    assertRefused(sync("logs", "--delete", "--option", "pathGlobFilter=new*"), "pathGlobFilter")
    move("logs/day=1/old.csv", "logs/day=1/renamed.csv")
    assertRefused(sync("logs", recent: _*), "day=1")
    delete("logs/day=1")
    sync("logs", recent: _*)
    assertIds(2, 3)
  }

  @Test def aDroppedDayStaysOutInAnySpelling(): Unit = {
    for (day <- 1 to 2) write(s"logs/day=$day/depot=oslo/a.csv", day)
    append("logs")
    commands.drop("t", "day=1")
    for (day <- Seq(1, 3)) write(s"turned/depot=oslo/day=$day/b.csv", 10 + day)
    assertRefused(append("turned"), "day, depot", "depot, day")
    for (day <- Seq(1, 3)) write(s"logs/day=$day/depot=oslo/b.csv", 10 + day)
    append("logs", "--schema", "ID INT, DAY INT, DEPOT STRING")
    assertIds(2, 13)
    commands.drop("t", "day=3")
    assertIds(2)
  }

  @Test def aDraftIsHiddenWhateverItsName(): Unit = {
    write("logs/_day=1/day=1.csv", 1)
    write("logs/_day=1/_day=2.csv", 2)
    append("logs")
    append("logs/*/*")
    assertIds(1)
  }

  private def valuesOf(column: Int) =
    StoredColumn.asText(commands.pool, new Snapshot(table), column)
}
