package carpool.spark.load

import scala.jdk.CollectionConverters._

import carpool.spark.plan.{PruneFolders, Snapshot, StoredTable}
import org.apache.spark.sql.catalyst.expressions.{EqualTo, Literal}
import org.apache.spark.sql.catalyst.plans.logical.Filter
import org.assertj.core.api.Assertions.assertThat
import org.junit.jupiter.api.Assertions.{assertEquals, assertNotEquals}
import org.junit.jupiter.api.Test

import carpool.metadata.journal.RecordedPlan

class SyncTest extends SourceChanges {
  @Test def onlyThePartitionsThatDifferChange(): Unit = {
    for (day <- 1 to 4) write(s"logs/day=$day/a.csv", 10 * day)
    sync("logs")
    val (identities, loadedAt) = ((1 to 3).map(identityOfDay), segments.head.loadedAtMillis)
    delete("logs/day=2")
    write("logs/day=2/b.csv", 21, 22)
    write("logs/day=4/late.csv", 41)
    write("logs/day=5/a.csv", 50)
    assertThat(sync("logs"))
      .contains("stored 4 rows", "added: day=5", "added files to: day=4", "replaced: day=2")
    assertIds(10, 21, 22, 30, 40, 41, 50)
    assertEquals(Seq(identities(0), identities(2)), Seq(1, 3).map(identityOfDay))
    assertNotEquals(identities(1), identityOfDay(2))
    assertEquals(loadedAt, segments.head.loadedAtMillis)

    val synced = segments
    assertThat(sync("logs")).contains("nothing to sync")
    assertThat(append("logs")).contains("nothing to append")
    assertEquals(synced, segments)
  }

  @Test def aChunkThatManyPartitionsShareLosesOnlyTheRowsOfOne(): Unit = {
    for (day <- 1 to 80) write(s"logs/day=$day/a.csv", day, 100 + day)
    sync("logs")
    assertThat(table.chunks.size).isLessThan(10)
    write("logs/day=40/a.csv", 1000)
    sync("logs")
    assertIds((1 to 80).filter(_ != 40).flatMap(day => Seq(day, 100 + day)) :+ 1000: _*)

    // A recorded plan must be able to make the trimmed segment's chunks from the remaining files.
    val trimmed = segments.head
    val blobs = trimmed.chunks.asScala.map(RecordedPlan.Blob.of).toSeq
    val load = new RecordedPlan.Load(trimmed.id, trimmed.load.source, 1, blobs.asJava, 0, null)
    val rebuilt = new java.util.concurrent.ConcurrentLinkedQueue[RecordedPlan.Blob]
    new ChunkRebuilder(commands.loads.spark, "t", load, identity)
      .rebuild(_ => true, commands.workers)((blob, _) => rebuilt.add(blob))
    assertEquals(blobs.toSet, rebuilt.asScala.toSet)
  }

  @Test def onlyDeleteRemovesPartitionsAndOnlyInsideItsPath(): Unit = {
    for (day <- 1 to 2; hub <- 1 to 2) write(s"logs/day=$day/hub=$hub/a.csv", 10 * day + hub)
    sync("logs")
    delete("logs/day=1")
    delete("logs/day=2/hub=1")
    assertThat(sync("logs")).contains("kept without --delete: day=1/hub=1")
    for (name <- Seq("logs/day=2*", "logs/day=2/hub=2/a.csv"))
      assertRefused(sync(name, "--delete"), "--delete would remove all")
    assertThat(sync("logs/day=2", "--delete")).contains("deleted: day=2/hub=1")
    assertIds(11, 12, 22)
    assertThat(sync("logs/*=*", "--delete"))
      .contains("deleted: day=1/hub=1", "deleted: day=1/hub=2")
    assertIds(22)
    write("logs/day=1/hub=1/a.csv", 11)
    sync("logs")
    assertIds(11, 22)
  }

  @Test def aCopyOfTheSourceOrALostPartitionIsAskedAboutOnce(): Unit = {
    for (hub <- 1 to 2) write(s"logs/hub=$hub/a.csv", hub)
    sync("logs")
    copy("logs", "copy")
    assertRefused(sync("copy"), "from another folder", "--confirm-new")
    sync("copy", "--confirm-new")
    delete("copy/hub=1")
    write("copy/hub=3/a.csv", 3)
    assertRefused(sync("copy"), "hub=1/a.csv", "--confirm-new")
    sync("copy", "--confirm-new")
    write("copy/hub=4/a.csv", 4)
    sync("copy")
    assertIds(1, 2, 3, 4)
  }

  /** Days 1 and 2 have a row in common, so sampled rows prove nothing. */
  @Test def aRenamedDayIsKnownByItsFileAndIsAskedAboutOnce(): Unit = {
    for (day <- 1 to 2) write(s"stock/day=$day/a.csv", 1 to day: _*)
    sync("stock")
    move("stock/day=2", "stock/day=3")
    assertRefused(sync("stock"), "day=2/a.csv", "day=3/a.csv", "--delete")
    sync("stock", "--delete")
    assertIds(1, 1, 2)

    move("stock/day=3", "stock/day=4")
    sync("stock", "--confirm-new")
    write("stock/day=5/a.csv", 1, 2)
    sync("stock")
    assertIds(1, 1, 1, 1, 2, 2, 2)
  }

  @Test def aSnapshotThatIsTheSameEachDayIsNotTakenForARenamedDay(): Unit = {
    for (day <- 1 to 4) {
      write(s"rates/day=$day/a.csv", 7)
      if (day > 2) delete(s"rates/day=${day - 2}")
      sync("rates", "--trust", "rolling")
    }
    assertIds(7, 7, 7, 7)
  }

  @Test def aRenamedDayIsKnownAlthoughItsDepotsHaveEqualFiles(): Unit = {
    for (day <- 1 to 2; depot <- Seq("oslo", "rome"))
      write(s"prices/day=$day/depot=$depot/a.csv", 1 to day: _*)
    sync("prices")
    move("prices/day=2", "prices/day=3")
    assertRefused(sync("prices"), "day=2", "day=3", "--delete")
  }

  @Test def rewrittenPartitionsCanBeSyncedOneByOne(): Unit = {
    for (hub <- 1 to 2) write(s"logs/hub=$hub/a.csv", hub)
    sync("logs")
    delete("logs")
    for (hub <- 1 to 2) write(s"logs/hub=$hub/b.csv", 10 + hub)
    for (hub <- 1 to 2) sync(s"logs/hub=$hub")
    assertIds(11, 12)
  }

  @Test def anEmptySourceIsRefused(): Unit = {
    write("logs/day=1/a.csv", 1)
    sync("logs")
    write("logs/day=1/a.csv")
    assertRefused(sync("logs", "--delete"), "has no rows")
    delete("logs/day=1")
    assertRefused(sync("logs", "--delete"), "has no rows")
  }

  @Test def aMalformedFileOrAnotherLayoutChangesNothing(): Unit = {
    write("logs/day=1/a.csv", 1)
    sync("logs")
    commands.loads.write(dir.resolve("logs/day=1/a.csv"), "id\n2\nx\n".getBytes)
    assertRefused(sync("logs"), "a.csv, line 3")
    commands.loads.write(dir.resolve("flat.csv"), "id,day\n1,1\n".getBytes)
    assertRefused(sync("flat.csv"), "partitioned by day")
  }

  @Test def droppedDaysStayDroppedThoughTheyAreRestated(): Unit = {
    for (day <- 1 to 3) {
      write(s"logs/day=$day/a.csv", day)
      append("logs")
    }
    commands.pool.catalog.expireSegments("t", java.util.Set.of(segments.head.id))
    commands.drop("t", "day=2")
    sync("logs")
    assertIds(3)
    for (day <- 1 to 3) move(s"logs/day=$day/a.csv", s"logs/day=$day/b.csv")
    assertThat(sync("logs", "--delete")).contains("left out: day=1, day=2")
    assertIds(3)
  }

  @Test def rowsFromElsewhereAreRemovedOnlyWithDelete(): Unit = {
    write("oslo/day=1/a.csv", 1)
    write("oslo/day=1/b.csv", 2)
    write("rome/day=1/c.csv", 3)
    append("oslo")
    write("oslo/day=1/a.csv", 4)
    assertRefused(sync("oslo/day=1/a.csv"), "oslo/day=1/b.csv")
    append("rome", "--confirm-new")
    assertRefused(sync("oslo"), "rome/day=1/c.csv", "--delete")
    sync("{oslo,rome}")
    assertIds(2, 3, 4)
    sync("oslo", "--delete")
    assertIds(2, 4)
  }

  @Test def aCorrectedDayComesFromAnotherFolderOnlyWithDelete(): Unit = {
    for (day <- 1 to 2) write(s"logs/day=$day/a.csv", day)
    sync("logs")
    write("fixed/day=2/a.csv", 20)
    assertRefused(sync("fixed"), "logs/day=2/a.csv", "--delete")
    delete("logs/day=2")
    assertRefused(sync("fixed"), "logs/day=2/a.csv", "--delete")
    sync("fixed/day=2", "--delete")
    assertIds(1, 20)
  }

  @Test def aFileInCommonDoesNotMakeAnotherFolderTheSource(): Unit = {
    for (depot <- Seq("oslo", "rome")) write(s"$depot/day=0/fees.csv", 5)
    write("oslo/day=1/a.csv", 1)
    write("rome/day=1/b.csv", 2)
    sync("oslo")
    assertRefused(sync("rome"), "oslo/day=1/a.csv", "--delete")
    delete("oslo")
    assertRefused(sync("rome"), "oslo/day=1/a.csv", "--delete")
    sync("rome", "--delete")
    assertIds(2, 5)
  }

  @Test def theRowsOfADeletedFileThatThePathDoesNotNameStay(): Unit = {
    write("inbox/oslo-1.csv", 1)
    sync("inbox/oslo-*")
    delete("inbox/oslo-1.csv")
    write("inbox/rome-1.csv", 2)
    assertRefused(sync("inbox/rome-*"), "oslo-1.csv", "--delete")
    sync("inbox")
    assertIds(2)
  }

  @Test def anotherHostsRowsAreReplacedOnlyIfItsFolderHasAFileInCommon(): Unit = {
    for (day <- 1 to 2) write(s"logs/day=$day/a.csv", day)
    sync("logs")
    asIfReadOnAnotherHost()
    move("logs/day=1/a.csv", "a.csv")
    write("logs/day=2/a.csv", 20)
    assertRefused(sync("logs"), "--delete")
    move("a.csv", "logs/day=1/a.csv")
    sync("logs")
    assertIds(1, 20)
  }

  @Test def aSyncFailsIfTheFilesThatItPassedOverAreLostMeanwhile(): Unit = {
    write("logs/day=1/a.csv", 1)
    sync("logs")
    write("logs/day=2/a.csv", 2)
    val slow = commands.begin("t", s"$dir/logs", "--sync")
    write("other/day=3/a.csv", 3)
    commands.load("t", s"$dir/other")
    assertRefused(slow(), "run this again")
  }

  @Test def aSyncDoesNotBringBackADayThatIsDroppedMeanwhile(): Unit = {
    write("logs/day=1/hub=1/a.csv", 1)
    sync("logs")
    write("logs/day=1/hub=2/a.csv", 2)
    val slow = commands.begin("t", s"$dir/logs", "--sync")
    commands.drop("t", "day=1")
    assertRefused(slow(), "again")
  }

  @Test def aProgramsRowsAreNeitherDoubledNorRemovedUnasked(): Unit = {
    write("logs/day=1/a.csv", 10)
    sync("logs")
    insert("SELECT * FROM (VALUES (20, 2), (30, 3)) v(id, day)")
    write("logs/day=1/a.csv", 11)
    sync("logs")
    write("logs/day=2/a.csv", 20, 21)
    assertRefused(sync("logs"), "day=2 of t has rows that a program wrote")
    sync("logs/day=2", "--delete")
    assertIds(11, 20, 21, 30)
  }

  @Test def aTableWithoutPartitionsKeepsTheLoadsWhoseFilesAreUnchanged(): Unit = {
    for (id <- 1 to 3) {
      write(s"inbox/$id.csv", id)
      sync("inbox")
    }
    val first = segments.head
    delete("inbox/2.csv")
    write("inbox/3.csv", 2, 3, 4)
    sync("inbox")
    assertIds(1, 2, 3, 4)
    assertEquals(first, segments.head)
    write("other/5.csv", 5)
    assertRefused(sync("other"), "inbox/1.csv", "--delete")
  }

  @Test def theLossOfOneOfTwoEqualFilesIsNoticed(): Unit = {
    Seq("inbox/a/1.csv", "inbox/b/1.csv").foreach(write(_, 1))
    sync("inbox")
    move("inbox", "moved")
    sync("moved")
    assertIds(1, 1)
    delete("moved/a")
    sync("moved")
    assertIds(1)
  }

  @Test def aSyncFailsIfItsPartitionsChangeMeanwhileButNotIfOthersDo(): Unit = {
    write("logs/day=1/a.csv", 10)
    sync("logs")
    write("logs/day=1/a.csv", 11)
    val first = commands.begin("t", s"$dir/logs/day=1", "--sync")
    val second = commands.begin("t", s"$dir/logs/day=1", "--sync")
    write("logs/day=2/a.csv", 20)
    append("logs/day=2")
    first()
    assertRefused(second(), "run it again")
    assertIds(11, 20)
  }

  /** What the fingerprint of a job that reads only this day has of the table. */
  private def identityOfDay(day: Int): String = {
    val scan = StoredTable(new Snapshot(table))
    val pruned =
      PruneFolders(Filter(EqualTo(scan.output.last, Literal(day)), scan))
    pruned.collectFirst { case StoredTable(snapshot, _) => snapshot.identity }.get
  }
}
