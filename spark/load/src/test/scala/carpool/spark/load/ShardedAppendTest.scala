package carpool.spark.load

import org.assertj.core.api.Assertions.{assertThat, assertThatThrownBy}
import org.junit.jupiter.api.Test

/** Loads in two shards, with other commands after them and between them. */
class ShardedAppendTest extends SourceChanges {
  @Test def aSourceThatIsMadeAnewAfterALoadInShardsIsNotAddedAgain(): Unit = {
    for (day <- 0 to 1) write(s"logs/day=$day/a.csv", day)
    for (day <- 0 to 1) shard(day, s"logs/day=$day")
    makeAnew("logs")
    for (day <- 0 to 1) move(s"logs/day=$day/a.csv", s"logs/day=$day/b.csv")
    assertRefused(append("logs"), "day=0/a.csv", "--sync")
    sync("logs")
    assertIds(0, 1)
  }

  @Test def machinesThatHaveTheirOwnFilesAtOnePathAreOtherSources(): Unit = {
    write("logs/day=1/a.csv", 1)
    write("logs/day=1/same-name.csv", 2)
    shard(0, "logs")
    move("logs", "first-machine")
    write("logs/day=1/b.csv", 3)
    shard(1, "logs")
    assertRefused(sync("logs"), "--delete")
    asIfReadOnAnotherHost()
    write("logs/day=1/same-name.csv", 4)
    append("logs")
    assertRefused(sync("logs"), "--delete")
    move("logs/day=1/b.csv", "logs/day=1/c.csv")
    assertRefused(append("logs"), "day=1/b.csv")
    assertIds(1, 2, 3, 4)
  }

  @Test def aWaitingShardRunsAgainIfItsSourceWasMadeAnewAndSynced(): Unit =
    assertRunsAgainAfterASyncOf("north")(makeAnew("north"))

  @Test def aWaitingShardRunsAgainIfItsSourceWasMovedAndSynced(): Unit =
    assertRunsAgainAfterASyncOf("moved")(move("north", "moved"))

  @Test def anotherDepotAndAnotherDayMayBeAppendedBetweenTheShards(): Unit = {
    storeFirstShard()
    write("rome/day=2/r.csv", 5)
    append("rome")
    write("north/day=4/a.csv", 4)
    append("north/day=4")
    assertThat(shard(1, "south")).contains("is complete")
    assertIds(1, 3, 4, 5, 20)
  }

  @Test def aWaitingShardDoesNotBringBackADroppedDay(): Unit = {
    storeFirstShard()
    write("north/day=1/late.csv", 2)
    shard(0, "north/day=1")
    commands.drop("t", "day=1")
    assertRefused(shard(1, "south"), "Run these shards again: [0]")
    assertThat(shard(0, "north/day=1")).contains("is complete", "of dropped partitions")
    assertIds(3)
  }

  @Test def aWaitingShardRunsAgainIfTheTableWasDroppedOrReplaced(): Unit = {
    storeFirstShard()
    commands.pool.catalog.drop("t")
    assertThatThrownBy(() => shard(1, "south")).hasMessageContaining("Run these shards again: [0]")
    write("rome/day=5/r.csv", 5)
    commands.load("t", s"$dir/rome")
    assertRefused(shard(1, "south"), "Run these shards again: [0]")
    shard(0, "north")
    assertIds(1, 3, 5, 20)
  }

  private def assertRunsAgainAfterASyncOf(folder: String)(change: => Unit): Unit = {
    storeFirstShard()
    change
    delete(s"$folder/day=2/a.csv")
    write(s"$folder/day=2/b.csv", 22)
    sync(folder)
    assertRefused(shard(1, "south"), "Run these shards again: [0]")
    shard(0, folder)
    assertIds(1, 3, 22)
  }

  private def storeFirstShard(): Unit = {
    write("north/day=1/a.csv", 1)
    append("north")
    write("north/day=2/a.csv", 20)
    write("south/day=3/a.csv", 3)
    shard(0, "north")
  }

  private def shard(index: Int, name: String) =
    append(name, "--shard", s"$index/2", dir.getFileName.toString)
}
