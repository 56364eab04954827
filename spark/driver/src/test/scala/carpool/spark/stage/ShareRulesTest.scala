package carpool.spark.stage

import scala.jdk.CollectionConverters._

import carpool.coding.{Member, Ownership}
import carpool.spark.columnar.Shares
import carpool.spark.stage.job.ShareWriters
import org.junit.jupiter.api.Assertions._
import org.junit.jupiter.api.Test

class ShareRulesTest {
  private def pod(small: Int, mid: Int, large: Int) =
    (Seq.fill(small)(1) ++ Seq.fill(mid)(2) ++ Seq.fill(large)(4)).zipWithIndex.map {
      case (cores, node) => new Member(node, cores)
    }

  private def pairsOf(members: Seq[Member]) = members.map(_.node).grouped(2).toSeq

  private def mirrored(members: Seq[Member]) = new ShareRules(members, pairsOf(members))

  @Test def aWidePodHasOneShareForEachPair(): Unit = {
    val members = pod(20, 100, 30)
    val shares = mirrored(members).choose(340, 1e8, 36000, isSort = false)
    val owners = Ownership.dealToPairs(
      340,
      members.asJava,
      pairsOf(members).map(_.map(Int.box).asJava).asJava,
      members.map(member => Int.box(member.node)).toSet.asJava
    )
    assertEquals(75, shares.count)
    for (partition <- 0 until 340)
      assertEquals(
        owners(shares.firstPartition(shares.shareOf(partition))) / 2,
        owners(partition) / 2
      )
  }

  @Test def piecesThatAreLargeEnoughAreLeftAlone(): Unit =
    assertFalse(mirrored(pod(2, 10, 4)).choose(38, 1e9, 230000, isSort = false).isMerged)

  @Test def aSmallPodWithoutPairsMergesOnlyManyNarrowPartitions(): Unit = {
    val rules = new ShareRules(pod(2, 10, 3), Nil)
    assertFalse(rules.choose(34, 3e7, 73000, isSort = false).isMerged)
    assertFalse(rules.choose(544, 3e7, 73000, isSort = true).isMerged)
    assertTrue(rules.choose(544, 3e7, 73000, isSort = false).isMerged)
  }

  @Test def noShareHasMorePartitionsThanAReducerShouldRead(): Unit = {
    val shares = mirrored(pod(80, 400, 120)).choose(10880, 3e9, 67000, isSort = true)
    assertEquals(Shares.MAX_PARTITIONS, (0 until shares.count).map(shares.size).max)
    assertEquals(80 + 400 + 2 * 120, shares.count)
  }

  @Test def partnersHaveSharesOfTheirOwnUnlessThatHalvesTheBlocks(): Unit = {
    val rules = mirrored(pod(80, 400, 120))
    def areByPartner(partitions: Int) =
      rules.areByPartner(
        rules.choose(partitions, 3e9, 67000, isSort = false),
        Destinations.usual(partitions)
      )
    assertTrue(areByPartner(10880))
    assertFalse(areByPartner(5440))
  }

  @Test def aShareGetsOneReplicaWriterThatIsNotItsOwner(): Unit = {
    val members = pod(2, 10, 3).asJava
    val owners = Ownership.deal(68, members, (0 until 15).map(Int.box).toSet.asJava)
    val shares = Shares.of(owners, 16)
    val chosen = Ownership.twins(owners, members, (_, _) => true).toIndexedSeq
    val writers = ShareWriters.regroup(chosen, shares, p => Seq(owners(p)), _ != _)
    for (partition <- 0 until 68) {
      assertEquals(writers(shares.firstPartition(shares.shareOf(partition))), writers(partition))
      assertNotEquals(owners(partition), writers(partition))
    }
    members.forEach(m => assertTrue(writers.count(_ == m.node) <= 2 * m.capacity + 2, s"$m"))
  }

  @Test def partnersThatHaveAShareStayItsReplicaWriters(): Unit = {
    val holders = (partition: Int) => if (partition % 2 == 0) Seq(0, 1) else Seq(1, 0)
    val chosen = Vector(1, 0, 1, 0)
    assertEquals(chosen, ShareWriters.regroup(chosen, Shares.of(new Array(4), 4), holders, _ != _))
  }
}
