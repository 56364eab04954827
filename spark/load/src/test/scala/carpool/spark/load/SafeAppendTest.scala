package carpool.spark.load

import java.nio.file.Files

import org.apache.hadoop.fs.Path
import org.assertj.core.api.Assertions.{assertThat, assertThatThrownBy}
import org.junit.jupiter.api.Test

import carpool.spark.load.source.LoadedFiles

/** An append never leaves a source's rows in a table twice. */
class SafeAppendTest extends SourceChanges {
  @Test def aRestatedDayIsRefusedHoweverItIsNamed(): Unit = {
    write("logs/day=1/a.csv", 10)
    write("logs/day=2/a.csv", 20)
    append("logs")
    delete("logs/day=2/a.csv")
    append("logs")
    write("logs/day=2/b.csv", 21)
    write("logs/day=3/c.csv", 30)
    for (name <- Seq("logs", "logs/day=2", "logs/day=2/b.csv", "logs/*/b*"))
      assertRefused(append(name), "day=2/a.csv", "day=2/b.csv", "carpool load --sync t")
    assertRefused(append("logs/day=3"), "day=2/a.csv", "day=3/c.csv")
    append("logs/day=3", "--confirm-new")
    assertIds(10, 20, 30)
  }

  @Test def aLateFileIsAddedUnlessItsNeighbourWasRewritten(): Unit = {
    write("logs/day=1/a.csv", 1, 2)
    append("logs")
    write("logs/day=1/a.csv", 1, 2)
    write("logs/day=1/late.csv", 3)
    append("logs/day=1/late.csv")
    write("logs/day=1/a.csv", 1)
    write("logs/day=1/b.csv", 2)
    assertRefused(append("logs/day=1/b.csv"), "a.csv", "--sync")
    assertIds(1, 2, 3)
  }

  @Test def aRestatedDayIsRefusedInACopiedOrMovedSource(): Unit = {
    write("logs/day=1/a.csv", 10)
    write("logs/day=2/a.csv", 20)
    append("logs")
    copy("logs", "copy")
    delete("copy/day=2")
    write("copy/day=2/b.csv", 21)
    assertRefused(append("copy"), "day=2", "--sync")
    delete("logs")
    assertRefused(append("copy/day=2"), "day=2", "--sync")
  }

  @Test def aFileThatMovedToAnotherPartitionIsRefused(): Unit = {
    write("logs/day=20/a.csv", 1)
    append("logs")
    move("logs/day=20", "logs/day=2")
    assertRefused(append("logs/day=2"), "day=20/a.csv", "--sync")
    sync("logs", "--delete")
    write("logs/day=3/a.csv", 1)
    append("logs/day=3")
    assertIds(1, 1)
  }

  @Test def anEqualFileInAnotherPlainFolderIsNeitherSkippedNorAddedUnasked(): Unit = {
    Seq("monday", "tuesday", "copy").foreach(folder => write(s"$folder/fees.csv", 1))
    append("monday")
    assertRefused(append("tuesday"), "--again", "--confirm-new")
    append("tuesday", "--again")
    append("copy", "--confirm-new")
    append("copy")
    assertIds(1, 1)
  }

  @Test def aCompactionIntoAnotherPartitionOfItsDayIsRefused(): Unit =
    for ((outer, inner) <- Seq("a/day=1" -> "batch", "b/day=1" -> "hour", "c" -> "run")) {
      commands.pool.catalog.drop("t")
      for (id <- 1 to 2) write(s"$outer/$inner=$id/a.csv", id)
      append(outer.take(1))
      delete(outer)
      write(s"$outer/$inner=3/b.csv", 11, 12)
      for (name <- Seq(outer.take(1), s"$outer/$inner=3")) {
        assertRefused(append(name), s"$inner=1/a.csv", s"--sync --delete t '$dir/$outer'")
        assertRefused(sync(name), s"$inner=1/a.csv", s"--sync --delete t '$dir/$outer'")
      }
      sync(outer, "--delete")
      assertIds(11, 12)
    }

  @Test def aCompactionIntoAnotherDayIsRefusedByItsRows(): Unit = {
    for (day <- 1 to 2) write(s"logs/day=$day/a.csv", day, 10 + day)
    append("logs")
    delete("logs")
    Seq("logs", "other").foreach(root => write(s"$root/day=3/b.csv", 12, 11, 3, 2, 1))
    for (name <- Seq("logs", "logs/day=3", "other")) {
      assertRefused(append(name), "day=1/a.csv", "--delete")
      assertRefused(sync(name), "day=1/a.csv", "--delete")
    }
    sync("logs", "--delete")
    assertIds(1, 2, 3, 11, 12)
  }

  @Test def aRollingSourceIsAskedAboutOnce(): Unit =
    for (form <- Seq("day=%d", "hub=1/p=2026-03-0%d", "y=2026/m=3/d=%d/batch=1", "p=2026030%d12")) {
      commands.pool.catalog.drop("t")
      val root = form.hashCode.toString
      for (day <- 1 to 3) {
        write(s"$root/${form.format(day)}/a.csv", day)
        append(root, Seq("--trust", "rolling").filter(_ => day == 2): _*)
        delete(root)
      }
      assertIds(1, 2, 3)
    }

  @Test def rollingSnapshotsMayRepeatTheRowsOfDeletedOnes(): Unit = {
    for (day <- 1 to 2) write(s"stock/day=$day/a.csv", 1 to day: _*)
    append("stock", "--trust", "rolling")
    delete("stock/day=1")
    write("stock/day=3/a.csv", 1, 2, 3)
    append("stock")
    assertIds(1, 1, 1, 2, 2, 3)
  }

  @Test def aPartitionIsLostOnlyIfItsFilesAreAndIsAskedAboutOnce(): Unit = {
    for ((city, id) <- Seq("Malm%C3%B6", "Oslo").zipWithIndex) {
      write(s"logs/city=$city/a.csv", id)
      append(s"logs/city=$city")
    }
    delete("logs/city=Oslo")
    write("logs/city=Rome/a.csv", 2)
    append("logs", "--confirm-new")
    write("logs/city=Bern/a.csv", 3)
    append("logs")
    assertIds(0, 1, 2, 3)
  }

  @Test def aDepotsEqualFileIsNotPassedOver(): Unit = {
    for ((depot, id) <- Seq("oslo" -> 7, "rome" -> 9)) {
      write(s"$depot/day=1/vans.csv", id)
      append(depot)
    }
    Seq("oslo", "rome", "bern").foreach(depot => write(s"$depot/day=2/vans.csv", 5))
    append("oslo")
    for (name <- Seq("rome", "rome/day=2", "bern"))
      assertRefused(append(name), "day=2/vans.csv", "--again", "--confirm-new")
    move("oslo", "away")
    assertRefused(append("rome"), "day=2/vans.csv", "--again")
    move("away", "oslo")
    append("rome/day=2/vans.csv", "--again")
    copy("oslo", "copy")
    assertRefused(append("copy"), "--again", "--confirm-new")
    append("copy", "--confirm-new")
    Seq("rome", "oslo", "copy").foreach(append(_))
    assertIds(5, 5, 7, 9)
  }

  @Test def aDepotWhoseFilesAllEqualAnothersIsNotTakenForACopy(): Unit =
    for (file <- Seq("vans.csv", "day=1/vans.csv"); isOriginalGone <- Seq(false, true)) {
      commands.pool.catalog.drop("t")
      Seq("oslo", "rome").foreach(depot => write(s"depots/$depot/$file", 5))
      append("depots/oslo")
      if (isOriginalGone) delete("depots/oslo")
      assertRefused(append("depots/rome"), s"rome/$file", "--again", "--confirm-new")
      assertRefused(sync("depots/rome"), s"rome/$file", "--again", "--confirm-new")
      append("depots/rome", "--again")
      append("depots/rome")
      assertIds(5, 5)
      delete("depots")
    }

  @Test def aSyncKeepsTheRowsOfAnotherDepotsEqualFile(): Unit = {
    Seq("oslo", "rome").foreach(depot => write(s"$depot/day=1/vans.csv", 5))
    append("oslo")
    append("rome", "--again")
    assertRefused(sync("oslo"), "rome/day=1/vans.csv")
    sync("{oslo,rome}")
    assertIds(5, 5)
  }

  @Test def aConfirmedLossIsNotAskedAboutAgain(): Unit = {
    write("logs/hub=north/1.csv", 1)
    append("logs")
    delete("logs/hub=north/1.csv")
    write("logs/hub=north/2.csv", 2)
    assertRefused(append("logs"), "--confirm-new")
    append("logs", "--confirm-new")
    write("logs/hub=north/3.csv", 3)
    append("logs")
    assertIds(1, 2, 3)
  }

  @Test def aPlainFolderAddsOnlyItsNewFilesUnlessAllAreAskedFor(): Unit = {
    write("inbox/monday.csv", 1, 2)
    append("inbox")
    write("inbox/tuesday.csv", 3)
    assertThat(append("inbox")).contains("passed over 1 file")
    write("inbox/holiday.csv")
    move("inbox", "moved")
    assertThat(append("moved")).contains("nothing to append")
    assertIds(1, 2, 3)
    append("moved/tuesday.csv", "--again")
    assertIds(1, 2, 3, 3)
    sync("moved")
    assertIds(1, 2, 3)
  }

  @Test def aFixedNameBringsNewRowsOnlyIfTheyAreConfirmed(): Unit = {
    write("today.csv", 1, 2, 3)
    append("today.csv")
    write("today.csv", 4, 5, 6)
    assertRefused(append("today.csv"), "today.csv", "--sync", "--confirm-new")
    append("today.csv", "--confirm-new")
    append("today.csv")
    val (grown, corrected, rolledOn) = (Seq(4, 5, 6, 7), Seq(40, 5, 60), Seq(6, 7, 8))
    for (ids <- Seq(grown, corrected, rolledOn)) {
      write("today.csv", ids: _*)
      assertRefused(append("today.csv"), "repeats rows", "an earlier version of")
    }
    append("today.csv", "--confirm-new")
    assertIds(1, 2, 3, 4, 5, 6, 6, 7, 8)
  }

  @Test def aRestatementIsRefusedThoughMostRowsHaveChanged(): Unit = {
    write("today.csv", 1 to 161: _*)
    append("today.csv")
    write("today.csv", (1 to 161).map(id => if (id > 15 && id <= 30) id else 1000 + id): _*)
    assertRefused(append("today.csv"), "repeats rows")
    assertIds(1 to 161: _*)
  }

  @Test def renamedAndCompactedPlainFilesAreRefused(): Unit = {
    write("logs/01/a.csv", 1)
    write("logs/02/a.csv", 2)
    append("logs")
    move("logs/01/a.csv", "logs/01/b.csv")
    for (name <- Seq("logs", "logs/*/*.csv", "logs/01/b.csv"))
      assertRefused(append(name), "01/a.csv", "--sync")
    delete("logs/01")
    delete("logs/02")
    write("logs/all.csv", 1, 2)
    assertRefused(append("logs"), "01/a.csv", "02/a.csv", "all.csv")
  }

  @Test def aFileThatWasRenamedAndChangedInEveryRowIsRefusedHoweverItIsNamed(): Unit = {
    write("exports/in/monday.csv", 1)
    append("exports")
    delete("exports/in/monday.csv")
    write("exports/in/tuesday.csv", 11, 12)
    for (name <- Seq("exports/in/tuesday.csv", "exports/in/t*"))
      assertRefused(append(name), "monday.csv", "--confirm-new")
    move("exports/in", "exports/all")
    for (name <- Seq("exports/*/*.csv", "exports/all"))
      assertRefused(append(name), "monday.csv", "--confirm-new")
    assertRefused(append("exports/all"), "--delete")
    sync("exports/all", "--delete")
    assertIds(11, 12)
  }

  @Test def lateFilesAndOtherDepotsNeedNoOption(): Unit = for (partition <- Seq("", "/day=1")) {
    commands.pool.catalog.drop("t")
    for ((depot, id) <- Seq("oslo", "rome", "oslo", "rome", "bern").zipWithIndex) {
      write(s"${partition.length}/$depot$partition/$id.csv", id)
      append(s"${partition.length}/$depot")
      makeAnew(s"${partition.length}/$depot")
    }
    assertIds(0 to 4: _*)
  }

  @Test def aLogThatWasRotatedIntoAnotherFolderIsRefused(): Unit = {
    write("logs/app.csv", 1)
    append("logs")
    write("archive/monday.csv", 1, 2)
    write("logs/app.csv", 3)
    assertRefused(append("archive"), "logs/app.csv", "--confirm-new")
  }

  @Test def soIsOneThatWasRotatedOutOfAPartition(): Unit = {
    write("logs/hub=1/app.csv", 1)
    append("logs")
    write("archive/hub=1/monday.csv", 1, 2)
    write("logs/hub=1/app.csv", 3)
    assertRefused(append("archive"), "logs/hub=1/app.csv", "--confirm-new")
  }

  @Test def aFolderThatAProgramReadIsKnownThroughALink(): Unit = {
    write("sunday/a.csv", 1)
    write("monday/b.csv", 2)
    append("sunday")
    insert("SELECT 2 AS id")
    Files.createSymbolicLink(dir.resolve("latest"), dir.resolve("monday"))
    val read = LoadedFiles.hashesOfFolderOf(new Path(s"file:$dir/latest/b.csv"))
    rewriteRecord { json =>
      val folders = json.withObject("/history").putArray("foldersReadByPrograms")
      read.foreach(folders.add(_))
    }
    assertRefused(append("monday"), "a program has saved", "read from the folder")
  }

  @Test def aFileThatIsOlderThanAProgramsSaveIsRefusedThoughItsRowsDiffer(): Unit = {
    write("sunday/a.csv", 1)
    append("sunday")
    write("monday/b.csv", 2)
    setAge("monday/b.csv", hours = 1)
    insert("SELECT 20 AS id")
    assertRefused(append("monday"), "may have read from", "b.csv", "--confirm-new")
    assertRefused(append("monday", "--shard", "0/2", "night"), "may have read from")
    append("monday", "--confirm-new")
    append("monday")
    assertIds(1, 2, 20)
  }

  @Test def aLaterFileIsRefusedOnlyIfItHasARowThatAProgramSaved(): Unit = {
    write("sunday/a.csv", 1)
    append("sunday")
    val slow = commands.begin("t", s"$dir/monday", "--append")
    insert("SELECT range::INT AS id FROM range(100, 200)")
    for (ids <- Seq(Seq(2, 157, 3), (1000 to 1500) ++ Seq(157) ++ (2000 to 2100))) {
      write("monday/b.csv", ids: _*)
      setAge("monday/b.csv", hours = -1)
      assertRefused(append("monday"), "that are also in", "b.csv", "--confirm-new")
    }
    assertRefused(slow(), "that are also in")
    write("monday/b.csv", 1, 2)
    setAge("monday/b.csv", hours = -1)
    append("monday")
    assertIds(Seq(1, 1, 2) ++ (100 until 200): _*)
  }

  @Test def confirmingSomeFilesDoesNotClearAnotherThatReplacedALostOne(): Unit = {
    write("oslo/day=1/a.csv", 1)
    append("oslo")
    move("oslo/day=1/a.csv", "oslo/day=1/compacted.csv")
    for ((name, id) <- Seq("rome/day=1/r.csv" -> 2, "oslo/day=1/late.csv" -> 3)) {
      write(name, id)
      append(name, "--confirm-new")
      assertRefused(append("oslo"), "a.csv", "compacted.csv")
    }
  }

  @Test def aCompactionIntoAnotherPlainFolderIsRefused(): Unit = {
    for (id <- 1 to 2) write(s"exports/2026/01/$id.csv", id)
    append("exports")
    delete("exports/2026/01")
    write("exports/2026/january.csv", 11, 12)
    assertRefused(append("exports/2026/january.csv"), "01/1.csv", "--confirm-new")
    write("compacted/january.csv", 1, 2)
    assertRefused(append("compacted"), "01/1.csv", "--confirm-new")
    write("exports/2026/02/3.csv", 3)
    assertRefused(append("exports/2026/02"), "--confirm-new")
    append("exports/2026/02", "--confirm-new")
    assertRefused(append("compacted"), "repeats rows", "--confirm-new")
    assertIds(1, 2, 3)
  }

  @Test def aSourceThatAnotherHostHasReadIsTheSameSource(): Unit = {
    write("logs/day=1/a.csv", 1)
    append("logs")
    asIfReadOnAnotherHost()
    move("logs/day=1/a.csv", "logs/day=1/b.csv")
    assertRefused(append("logs"), "day=1/a.csv", "--sync")
    write("rome/day=1/r.csv", 2)
    delete("logs")
    append("rome")
    assertIds(1, 2)
  }

  @Test def anAppendFailsIfTheFilesThatItPassedOverAreLostMeanwhile(): Unit = {
    write("logs/day=1/a.csv", 1)
    write("other/day=3/a.csv", 3)
    append("logs")
    write("logs/day=2/a.csv", 2)
    val Seq(first, second) = Seq.fill(2)(commands.begin("t", s"$dir/logs", "--append")): @unchecked
    commands.pool.catalog.drop("t")
    assertThatThrownBy(() => first()).hasMessageContaining("run this again")
    commands.load("t", s"$dir/other")
    assertRefused(second(), "run this again")
    append("logs")
    assertIds(1, 2, 3)
  }

  @Test def ofTwoAppendsOfTheSameFilesAtOnceOneIsRefused(): Unit = {
    write("logs/day=1/a.csv", 10)
    append("logs")
    write("logs/day=2/a.csv", 20)
    val slow = commands.begin("t", s"$dir/logs", "--append")
    append("logs/day=2")
    assertRefused(slow(), "another load")
    assertIds(10, 20)
  }

  @Test def ofTwoAppendsAtOnceThatReadTwoVersionsOfADayOneIsRefused(): Unit = {
    write("logs/day=1/a.csv", 10)
    append("logs")
    val slow = commands.begin("t", s"$dir/logs", "--append")
    write("logs/day=2/a.csv", 20)
    append("logs")
    move("logs/day=2/a.csv", "logs/day=2/b.csv")
    assertRefused(slow(), "day=2/a.csv")
  }

  @Test def aWaitingShardIsNotCommittedAfterItsDayWasRestatedAndSynced(): Unit = {
    def shard(index: Int) = append(s"logs/day=$index", "--shard", s"$index/2", "night")
    write("logs/day=9/a.csv", 90)
    append("logs")
    write("logs/day=0/a.csv", 1)
    shard(0)
    move("logs/day=0/a.csv", "logs/day=0/b.csv")
    sync("logs")
    write("logs/day=1/a.csv", 10)
    assertRefused(shard(1), "Run these shards again: [0]")
    assertThat(shard(0)).contains("is complete")
    assertIds(1, 10, 90)
  }
}
