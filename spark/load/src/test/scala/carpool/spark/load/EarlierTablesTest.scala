package carpool.spark.load

import java.nio.file.Files

import scala.jdk.CollectionConverters._

import com.fasterxml.jackson.databind.node.ObjectNode
import org.junit.jupiter.api.Test

import carpool.link.Digest

/** Appends and syncs to tables whose records have only the fields that earlier releases wrote. */
class EarlierTablesTest extends SourceChanges {
  @Test def theFirstAppendToATableOfVersion2MustBeConfirmed(): Unit = {
    loadAsVersion2()
    write("logs/day=3/a.csv", 3)
    assertRefused(append("logs"), "an earlier release", "day=3/a.csv", "--confirm-new", "--sync")
    append("logs", "--confirm-new")
    write("logs/day=4/a.csv", 4)
    append("logs")
    assertIds(2, 3, 4)
  }

  @Test def aSyncReplacesAFileThatVersion2KnewOnlyByItsSizeAndTime(): Unit = {
    loadAsVersion2()
    val file = dir.resolve("logs/day=2/a.csv")
    val time = Files.getLastModifiedTime(file)
    write("logs/day=2/a.csv", 9)
    Files.setLastModifiedTime(file, time)
    assertRefused(append("logs"), "an earlier release")
    sync("logs")
    write("logs/day=3/a.csv", 3)
    append("logs")
    assertIds(3, 9)
  }

  @Test def aPartitionedTableOfVersion3NeedsNoConfirmation(): Unit = {
    write("logs/day=1/a.csv", 1)
    append("logs")
    rewriteRecord(asVersion3)
    write("logs/day=2/a.csv", 2)
    append("logs")
    rewriteRecord(asVersion3)
    move("logs/day=1/a.csv", "logs/day=1/b.csv")
    assertRefused(append("logs"), "day=1/a.csv")
    sync("logs")
    assertIds(1, 2)
  }

  @Test def thePlainFilesOfVersion3AreNotAddedAgain(): Unit = {
    write("inbox/1.csv", 1)
    append("inbox")
    rewriteRecord { json =>
      asVersion3(json)
      json.withObject("/history").putArray("roots")
      json.withObject("/segments/0").putArray("inheritedFolders")
    }
    write("inbox/2.csv", 2)
    assertRefused(append("inbox"), "an earlier release", "--sync")
    append("inbox/2.csv")
    sync("inbox")
    write("inbox/3.csv", 3)
    append("inbox")
    assertIds(1, 2, 3)
  }

  @Test def plainFilesThatVersion3FoundTooManyToListAreNotAddedAgain(): Unit = {
    write("inbox/1.csv", 1)
    append("inbox")
    rewriteRecord { json =>
      asVersion3(json)
      json.withObject("/history").putArray("roots")
      json.withObject("/segments/0").putArray("inheritedFolders")
      json.withObject("/segments/0/load").remove("source")
    }
    write("inbox/2.csv", 2)
    assertRefused(append("inbox"), "an earlier release", "--sync")
    append("inbox/2.csv", "--confirm-new")
    assertIds(1, 2)
  }

  @Test def aFileOfVersion3ThatGrewAndWasRenamedIsNotAddedAgain(): Unit = {
    write("inbox/log.csv", 1)
    append("inbox")
    rewriteRecord { json =>
      asVersion3(json)
      json.withObject("/history").putArray("roots")
      json.withObject("/segments/0").putArray("inheritedFolders")
    }
    write("inbox/log-1.csv", 1, 2)
    write("inbox/log.csv", 3, 4)
    assertRefused(append("inbox/log-1.csv"), "an earlier release", "--confirm-new")
    delete("inbox/log.csv")
    assertRefused(append("inbox/log-1.csv"), "an earlier release", "--confirm-new")
  }

  @Test def aDayOfVersion2IsNeitherDoubledNorRemovedThoughNoAppendHasSeenIt(): Unit = {
    loadAsVersion2()
    write("logs/day=3/a.csv", 3)
    append("logs/day=3", "--confirm-new")
    write("rome/day=2/r.csv", 20)
    assertRefused(sync("rome"), "logs/day=2/a.csv", "--delete")
    move("logs/day=2/a.csv", "logs/day=2/b.csv")
    assertRefused(append("logs/day=2"), "an earlier release", "--sync")
    sync("logs")
    assertIds(2, 3)
  }

  @Test def aPartitionThatVersion4MisspeltIsNotAddedAgain(): Unit = {
    write("logs/city=Malm%C3%83%C2%B6/a.csv", 1)
    append("logs")
    move("logs/city=Malm%C3%83%C2%B6", "logs/city=Malm%C3%B6")
    assertRefused(sync("logs"), "city=MalmÃ¶", "city=Malmö")
  }

  @Test def aValueThatVersion4MisspeltDoesNotGetASecondSpelling(): Unit = {
    write("logs/day=1/city=Malm%C3%83%C2%B6/a.csv", 1)
    append("logs")
    move("logs/day=1/city=Malm%C3%83%C2%B6", "logs/day=1/city=Malm%C3%B6")
    write("logs/day=2/city=Malm%C3%B6/a.csv", 2)
    assertRefused(append("logs/day=2"), "city=MalmÃ¶", "city=Malmö", "0.4.0", "--again")
    assertRefused(sync("logs/day=2"), "two spellings")
    commands.drop("t", "city=MalmÃ¶")
    append("logs/day=1", "--again")
    append("logs")
    assertIds(1, 2)
  }

  private def loadAsVersion2(): Unit = {
    write("logs/day=2/a.csv", 2)
    append("logs")
    val timeMillis = Files.getLastModifiedTime(dir.resolve("logs/day=2/a.csv")).toMillis
    rewriteRecord { json =>
      json.remove("history")
      json.withObject("/segments/0/load").retain("estimatedBytes", "source", "shards")
      val stamp = Digest.of(s"day=2/a.csv 5 $timeMillis".getBytes).low
      json.withObject("/segments/0/folders/0").putArray("fileStamps").add(stamp)
    }
  }

  private def asVersion3(json: ObjectNode): Unit = {
    json.withObject("/history").retain("roots", "expiredFolders", "finishedLoads", "conventions")
    json.at("/history/roots").asScala.foreach(_.withObject("").retain("names", "files"))
  }
}
