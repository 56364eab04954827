package carpool.spark.load

import org.assertj.core.api.Assertions.assertThat
import org.junit.jupiter.api.Test

class PartitionDropTest extends SourceChanges {
  @Test def daysAreDroppedByTheirValuesWheneverTheyWereLoaded(): Unit = {
    for (day <- Seq(3, 2)) write(s"logs/day=2025-03-0$day/a.csv", day)
    write("logs/day=__HIVE_DEFAULT_PARTITION__/a.csv", 0)
    append("logs")
    write("logs/day=2025-03-01/a.csv", 1)
    append("logs")
    assertThat(dropBefore("day=2025-03-03")).contains("2 partitions", "day=2025-03-01", "2 rows")
    assertIds(0, 3)
    commands.drop("t", "DAY=__HIVE_DEFAULT_PARTITION__")
    assertIds(3)
  }

  @Test def numbersAreComparedAsNumbersLevelByLevel(): Unit = {
    for (year <- Seq(2025, 2026); month <- Seq(9, 10))
      write(s"logs/y=$year/m=$month/a.csv", year * 100 + month)
    append("logs")
    dropBefore("y=2026/m=10")
    assertIds(202610)
  }

  @Test def aDroppedDayComesBackOnlyWhenItIsAskedFor(): Unit = {
    for (day <- 1 to 2) write(s"logs/day=$day/hub=1/a.csv", day)
    append("logs")
    commands.drop("t", "day=1")
    assertThat(commands.drop("t", "day=1")).contains("0 partitions")
    assertThat(append("logs/day=1")).contains("nothing to append")
    move("logs/day=1/hub=1", "logs/day=1/hub=2")
    write("logs/day=0/hub=1/a.csv", 0)
    assertThat(append("logs")).contains("left out 1 file of dropped partitions")
    assertRefused(append("logs/day=1"), "was dropped", "--again")
    assertIds(0, 2)

    append("logs/day=1", "--again")
    write("logs/day=1/hub=2/a.csv", 10)
    sync("logs")
    assertIds(0, 2, 10)
  }

  @Test def aDayThatWasBroughtBackFollowsItsSourceAgain(): Unit = {
    for (day <- 1 to 2) write(s"logs/day=$day/a.csv", day)
    append("logs")
    commands.drop("t", "day=2")
    write("logs/day=2/a.csv", 99)
    append("logs/day=2", "--again")
    write("logs/day=2/a.csv", 2)
    sync("logs")
    assertIds(1, 2)
  }

  @Test def anAppendThatBeganBeforeTheDropDoesNotBringItsDayBack(): Unit = {
    write("logs/day=1/a.csv", 1)
    append("logs")
    write("logs/day=1/late.csv", 2)
    val slow = commands.begin("t", s"$dir/logs", "--append")
    commands.pool.catalog.expireSegments("t", table.segmentIds)
    commands.drop("t", "day=1")
    assertRefused(slow(), "day=1 was dropped")
  }

  @Test def theRowsThatAProgramWroteAreDroppedToo(): Unit = {
    write("logs/day=1/a.csv", 10)
    append("logs")
    insert("SELECT * FROM (VALUES (11, 1), (20, 2), (12, 1), (0, NULL)) v(id, day)")
    dropBefore("day=2")
    assertIds(0, 20)
  }

  @Test def whatCannotBeUnderstoodOrFoundIsRefused(): Unit = {
    write("logs/day=2025-03-01/bay=A9/a.csv", 1)
    append("logs")
    assertRefused(commands.drop("t", "day=2025-03-02"), "no partition day=2025-03-02")
    assertRefused(commands.drop("t", "day=2025-03"), "not a value of day")
    assertRefused(commands.drop("t", "2025-03-01"), "Write it like day=")
    assertRefused(dropBefore("day="), "not a value of day")
    assertRefused(dropBefore("id=5"), "partitioned by day, bay")
    assertRefused(dropBefore("bay=A10"), "bay is a STRING")
  }

  @Test def stringsAreComparedOnlyWhereTheirOrderIsKnown(): Unit = {
    for (
      values <- Seq("2026-Feb 2026-Mar 2026-Apr", "Jan Feb", "28022026 01032026", "11AM 01PM") ++
        Seq("31-01-26 01-02-26", "Q4-25 Q1-26")
    ) {
      val second = loadInOrder(values)
      assertRefused(dropBefore(second), "p is a STRING", "--partition")
    }
    for (values <- Seq("2025-12 2026-01", "2026-W09 2026-W10", "09 10", "FY2025Q4 FY2026Q1")) {
      dropBefore(loadInOrder(values))
      assertIds(1)
    }
  }

  @Test def aValueIsNotRoundedToThatOfAPartition(): Unit = {
    write("logs/rate=1.3/a.csv", 1)
    commands.load("t", s"$dir/logs", "--schema", "id INT, rate DECIMAL(2,1)")
    assertRefused(commands.drop("t", "rate=1.25"), "not a value of rate")
  }

  @Test def aDayDoesNotNameItsFirstHour(): Unit = {
    for (hour <- 0 to 1) write(s"logs/h=2026-03-01 0$hour%3A00%3A00/a.csv", hour)
    append("logs")
    assertRefused(commands.drop("t", "h=2026-03-01"), "whole time")
    commands.drop("t", "h=2026-03-01 00:00:00")
    assertIds(1)
    dropBefore("h=2026-03-02")
    assertIds()
  }

  @Test def dottedMonthsAreNotTakenForFractions(): Unit = {
    for (month <- Seq(1, 2, 11)) write(s"logs/month=2026.$month/a.csv", month)
    append("logs")
    assertRefused(dropBefore("month=2026.2"), "2026.11", "--partition")
    assertRefused(commands.drop("t", "month=2026.10"), "would mean 2026.1")
    delete("logs/month=2026.11")
    commands.load("t", s"$dir/logs")
    dropBefore("month=2026.2")
    assertIds(2)
  }

  @Test def aDepotWithALowerNumberIsNotEarlier(): Unit = {
    for (depot <- Seq(3, 7); day <- Seq(1, 5))
      write(s"logs/depot=$depot/day=$day/a.csv", 10 * depot + day)
    append("logs")
    assertRefused(dropBefore("depot=7/day=3"), "depot=3/day=", "--partition")
    dropBefore("depot=3/day=3")
    assertIds(35, 71, 75)
  }

  @Test def datesThatEndInTheYearAreNotTakenForNumbers(): Unit = {
    val doubtful = Seq(
      "11.2025 12.2025 1.2026",
      "28022026 31032026 30042026",
      "12302025 12312025 1012026",
      "512025 522025 12026",
      "280226 310326 300426",
      "11.25 12.25 1.26",
      "122025 12026"
    )
    for (values <- doubtful) {
      val second = loadInOrder(values)
      assertRefused(dropBefore(second), "its order of", "--partition")
    }
    val plain = Seq("20251231 20260101", "201112 201201", "1912 2001", "11.2025 12.2025")
    for (values <- plain :+ "125 215 260") {
      dropBefore(loadInOrder(values))
      assertIds(1 to values.count(_ == ' '): _*)
    }
  }

  @Test def aYearInsideItsMonthIsNotComparedLast(): Unit = {
    write("logs/month=12/year=2025/a.csv", 1)
    write("logs/month=1/year=2026/a.csv", 2)
    append("logs")
    for (bound <- Seq("month=12/year=2025", "year=2026/month=1"))
      assertRefused(dropBefore(bound), "month before year", "--partition")
    dropBefore("year=2026")
    assertIds(2)
  }

  @Test def datesWithoutLeadingZerosAreNotTakenForNumbers(): Unit = {
    val doubtful = Seq(
      "202511 202512 20261",
      "2026131 2026310 202691",
      "2026929 2026930 2026101",
      "2026030111 2026030112 202603025",
      "20260228 20260301 202609",
      "5125 5225 126"
    )
    for (values <- doubtful) {
      val second = loadInOrder(values)
      assertRefused(dropBefore(second), "its order of", "--partition")
    }
    val plain =
      Seq("20269 202610", "2026101 2026110 2026111", "20254 20261", "2026 19000 35000 47000 58000")
    for (values <- plain) {
      dropBefore(loadInOrder(values))
      assertIds(1 to values.count(_ == ' '): _*)
    }
  }

  @Test def anOuterColumnOverrulesOnlyTheShorterPartsOfItsTime(): Unit = {
    def load(lower: String, bound: String) = {
      commands.pool.catalog.drop("t")
      for ((partition, id) <- Seq(lower, bound).zipWithIndex)
        write(s"${bound.hashCode}/$partition/a.csv", id)
      append(s"${bound.hashCode}")
    }
    val doubtful = Seq(
      "hour=3/logdate=2026-09-01" -> "hour=5/logdate=2026-03-01",
      "transit_days=1/day=20260901" -> "transit_days=3/day=20260301",
      "loaded=2026-01-01/day=2026-09-01" -> "loaded=2026-01-02/day=2026-03-01",
      "year=2026/transit_days=1/day=200" -> "year=2026/transit_days=3/day=60"
    )
    for ((lower, bound) <- doubtful) {
      load(lower, bound)
      assertRefused(dropBefore(bound), "would compare", "--partition")
    }
    val plain = Seq(
      "logdate=2026-02-01/hour=9" -> "logdate=2026-03-01/hour=5",
      "year=2025/day=2025-12-31" -> "year=2026/day=2026-03-01",
      "year=2026/month=2/day=28/depot=9" -> "year=2026/month=3/day=1/depot=7"
    )
    for ((lower, bound) <- plain) {
      load(lower, bound)
      dropBefore(bound)
      assertIds(1)
    }
  }

  /** Loads a partition for each of the values, and returns the second. */
  private def loadInOrder(values: String): String = {
    commands.pool.catalog.drop("t")
    val (folder, names) = (values.hashCode, values.split(' '))
    for ((value, id) <- names.zipWithIndex) write(s"$folder/p=$value/a.csv", id)
    append(s"$folder")
    s"p=${names(1)}"
  }

  private def dropBefore(filter: String) = commands.drop("t", filter, isUpperBound = true)
}
