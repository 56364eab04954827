package carpool.spark.load

import java.nio.file.Files

import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.Path
import org.junit.jupiter.api.Assertions.assertEquals
import org.junit.jupiter.api.Test

import carpool.spark.load.source.WholeFiles

/** Where sound files look like harmful ones, a load asks, and the table remembers the answer. */
class TrustedSourceTest extends SourceChanges {
  @Test def rowsThatMovedToAnotherDayAndChangedAreRefused(): Unit =
    for (
      (change, index) <- Seq[String => Unit](
        root => delete(s"$root/day=1"),
        root => delete(s"$root/day=1/b.csv"),
        root => write(s"$root/day=1/b.csv", 11),
        root => {
          delete(s"$root/day=1")
          write(s"$root/day=1/c.csv", 10, 11)
        }
      ).zipWithIndex
    ) {
      commands.pool.catalog.drop("t")
      write(s"$index/day=1/a.csv", 10)
      write(s"$index/day=1/b.csv", 11, 12)
      append(s"$index")
      change(s"$index")
      write(s"$index/day=2/a.csv", 22)
      assertRefused(append(s"$index/day=2"), "day=1/b.csv", "day=2/a.csv", "--sync --delete")
      assertRefused(sync(s"$index/day=2"), "day=1/b.csv", "day=2/a.csv", "--sync --delete")
    }

  @Test def aRollingSourceMayLoseOnlyItsOldestDays(): Unit = {
    for (day <- 8 to 10) write(s"logs/day=$day/a.csv", day)
    append("logs")
    delete("logs/day=8")
    write("logs/day=11/a.csv", 11)
    assertRefused(append("logs"), "day=8/a.csv", "--trust rolling")
    append("logs", "--trust", "rolling")
    delete("logs/day=9")
    write("logs/day=12/a.csv", 12)
    sync("logs")
    assertIds(8 to 12: _*)

    write("logs/day=9/b.csv", 90)
    assertRefused(append("logs"), "day=9/a.csv")
    move("logs/day=9", "logs/day=7")
    assertRefused(append("logs"), "day=7/b.csv")
    delete("logs/day=7")
    delete("logs/day=11")
    write("logs/day=13/a.csv", 13)
    assertRefused(append("logs"), "has lost " + s"$dir/logs/day=11/a.csv,")
    assertRefused(sync("logs"), "day=11/a.csv")
  }

  @Test def rowsWithoutADayAreNotTheOldest(): Unit = {
    write("logs/day=1/a.csv", 1)
    write("logs/day=__HIVE_DEFAULT_PARTITION__/a.csv", 9)
    append("logs", "--trust", "rolling")
    delete("logs/day=__HIVE_DEFAULT_PARTITION__")
    write("logs/day=2/a.csv", 2)
    assertRefused(append("logs"), "__HIVE_DEFAULT_PARTITION__/a.csv")
  }

  @Test def daysThatEndInTheirYearRollOverTheEndOfAMonth(): Unit =
    for (
      days <- Seq(
        "30.12.2025 31.12.2025 01.01.2026 02.01.2026",
        "01-30-2026 01-31-2026 02-01-2026 02-02-2026"
      )
    ) {
      commands.pool.catalog.drop("t")
      val folders = days.split(' ').map(day => s"${days.head}/day=$day")
      for ((folder, index) <- folders.zipWithIndex) {
        write(s"$folder/a.csv", index)
        if (index > 1) delete(folders(index - 2))
        append(s"${days.head}", "--trust", "rolling")
      }
      assertIds(0 to 3: _*)
    }

  @Test def onlyTheOldestDayMayGoHoweverDatesAreSpelt(): Unit =
    for (
      (days, number) <- Seq(
        "day=27-02-2026 day=28-02-2026 day=01-03-2026 day=02-03-2026",
        "day=2.27.2026 day=2.28.2026 day=3.1.2026 day=3.2.2026",
        "day=27Feb2026 day=28Feb2026 day=01Mar2026 day=02Mar2026",
        "day=27022026 day=28022026 day=01032026 day=02032026",
        "day=260227 day=260228 day=260301 day=260302",
        "year=2026/month=Jan year=2026/month=Feb year=2026/month=Mar year=2026/month=Apr",
        "month=11/year=2025 month=12/year=2025 month=1/year=2026 month=2/year=2026",
        "week=2025-W51 week=2025-W52 week=2026-W01 week=2026-W02"
      ).zipWithIndex
    ) {
      commands.pool.catalog.drop("t")
      val folders = days.split(' ').map(day => s"$number/$day")
      for (index <- 0 to 2) write(s"${folders(index)}/a.csv", index)
      append(s"$number", "--trust", "rolling")
      move(folders(2), "aside")
      write(s"${folders(3)}/a.csv", 3)
      assertRefused(append(s"$number"), "has lost")
      move("aside", folders(2))
      delete(folders(0))
      append(s"$number")
      assertIds(0 to 3: _*)
    }

  @Test def aLostDayWhoseOrderCannotBeToldIsNotTheOldest(): Unit = {
    for ((day, id) <- Seq("12-02-2026", "01-03-2026").zipWithIndex)
      write(s"logs/day=$day/a.csv", id)
    append("logs", "--trust", "rolling")
    delete("logs/day=01-03-2026")
    write("logs/day=02-03-2026/a.csv", 2)
    assertRefused(append("logs"), "day=01-03-2026")
  }

  @Test def aConfirmedLossIsAskedAboutAgainOnlyForItsOwnDay(): Unit = {
    for (day <- 1 to 2) write(s"logs/day=$day/a.csv", day)
    append("logs")
    delete("logs/day=2")
    write("logs/day=3/a.csv", 3)
    append("logs", "--confirm-new")
    write("logs/day=4/a.csv", 4)
    append("logs")
    write("logs/day=2/b.csv", 20)
    assertRefused(append("logs"), "day=2/a.csv", "day=2/b.csv")
    assertIds(1 to 4: _*)
  }

  @Test def theNewDayOfAMovedSourceNeedsNoOption(): Unit = {
    write("logs/day=1/a.csv", 1)
    append("logs")
    move("logs", "moved")
    for (day <- 2 to 3) {
      write(s"moved/day=$day/a.csv", day)
      append(s"moved/day=$day")
    }
    assertIds(1, 2, 3)
  }

  @Test def aRenamedDayAmongEqualSnapshotsIsRefused(): Unit =
    for (renamed <- 1 to 2; promise <- Seq("nothing", "rolling", "new-rows")) {
      commands.pool.catalog.drop("t")
      val root = s"$promise$renamed"
      for (day <- 1 to 2) write(s"$root/day=$day/a.csv", 7)
      sync(root, "--trust", promise)
      move(s"$root/day=$renamed", s"$root/day=3")
      assertRefused(sync(root), s"day=$renamed/a.csv", "day=3/a.csv")
      assertRefused(append(root), s"day=$renamed/a.csv", "day=3/a.csv")
    }

  @Test def aFixedNameBringsNewRowsEachNightButNoRowTwice(): Unit =
    for (file <- Seq("a/today.csv", "b/hub=north/today.csv")) {
      commands.pool.catalog.drop("t")
      val root = file.take(1)
      write(file, 1, 2, 3)
      append(root)
      write(file, 4, 5, 6)
      assertRefused(append(root), "--trust new-rows")
      append(root, "--trust", "new-rows")
      write(file, 7, 8)
      Seq.fill(2)(append(root))
      assertIds(1 to 8: _*)
      for (ids <- Seq(Seq(7, 8, 9), Seq(9, 8), Seq(1, 20, 30))) {
        write(file, ids: _*)
        assertRefused(append(root), "repeats rows")
      }
    }

  @Test def anInboxMayBeEmptiedButADayNotRestated(): Unit = {
    for (id <- 1 to 3) {
      write(s"logs/day=$id/$id.csv", id)
      append("logs", Seq("--trust", "new-rows").filter(_ => id == 1): _*)
      delete(s"logs/day=$id")
    }
    assertIds(1, 2, 3)
    write("logs/day=2/b.csv", 20)
    assertRefused(append("logs"), "day=2/2.csv")
  }

  @Test def aPromiseIsKeptWithoutNewRowsAndCanBeWithdrawn(): Unit = {
    def promises = table.history.conventions.trust.toString
    write("logs/a.csv", 1)
    append("logs")
    append("logs", "--trust", "new-rows")
    sync("logs", "--trust", "rolling")
    commands.load("t", s"$dir/logs")
    assertEquals("[ROLLING, NEW_ROWS]", promises)
    append("logs", "--trust", "nothing", "--trust", "whole-files")
    assertEquals("[WHOLE_FILES]", promises)
    write("logs/a.csv", 2)
    assertRefused(append("logs"), "another version")
  }

  @Test def aFileWithoutAnEndMarkNeedsEvidenceThatItIsWhole(): Unit =
    for (name <- Seq("a.csv.snappy", "a.csv.lz4", "a.json.snappy")) {
      commands.pool.catalog.drop("t")
      def deliver(day: Int, file: String = name) = {
        val text = if (name.contains("json")) s"""{"id": $day}\n""" else s"id\n$day\n"
        val packed = commands.loads.packed(name, text.getBytes)
        commands.loads.write(dir.resolve(s"$name/day=$day/$file"), packed)
      }
      deliver(1)
      Files.createFile(dir.resolve(s"$name/_SUCCESS"))
      append(name, "--schema", "id INT")
      setAge(s"$name/_SUCCESS", hours = 1)
      deliver(2, s"part-00000-$name")
      append(name)
      deliver(3)
      assertRefused(append(name), s"day=3/$name", "--trust whole-files")
      append(name, "--trust", "whole-files")
      deliver(4)
      append(name)
      assertIds(1 to 4: _*)
    }

  /** A mapping keeps the file open for writing after its descriptor is closed. */
  @Test def halfALineIsRefusedAlthoughItsWriterIsNotListed(): Unit = {
    write("logs/a.csv", 1)
    append("logs")
    val file = commands.loads.write(dir.resolve("logs/b.csv"), "id\n23".getBytes)
    val script = "import ctypes, os, sys; f = os.open(sys.argv[1], os.O_RDWR); " +
      "ctypes.CDLL(None).mmap(None, ctypes.c_size_t(1), 3, 1, f, ctypes.c_long(0)); " +
      "os.close(f); print(flush=True); sys.stdin.read()"
    val writer = new ProcessBuilder("python3", "-c", script, s"$file").start()
    try {
      writer.getInputStream.read()
      assertRefused(append("logs"), "b.csv is still being written")
      assertRefused(append("logs", "--trust", "whole-files"), "b.csv is still being written")
    } finally writer.destroyForcibly().waitFor()
    append("logs")
    assertIds(1, 23)
  }

  @Test def halfALineNeedsEvidenceWhereTheKernelCannotTell(): Unit = {
    def check(name: String, isTrusted: Boolean = false) =
      new WholeFiles(Seq(new Path(s"file:$dir/$name")), new Configuration, isTrusted, _ => None)
        .requireLastLines(None, commands.workers)
    write("a.csv", 1)
    append("a.csv")
    check("a.csv")
    commands.loads.write(dir.resolve("b.csv"), "id\n23".getBytes)
    assertRefused(check("b.csv"), "b.csv ends without a line break", "--trust whole-files")
    check("b.csv", isTrusted = true)
    Files.createFile(dir.resolve("_SUCCESS"))
    check("b.csv")
  }
}
