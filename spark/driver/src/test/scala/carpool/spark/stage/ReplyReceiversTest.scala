package carpool.spark.stage

import scala.util.Random

import carpool.link.Digest
import carpool.spark.task.ChunkTags
import org.junit.jupiter.api.Assertions.{assertEquals, assertTrue}
import org.junit.jupiter.api.Test

/** The sizes are Larkspur's. */
class ReplyReceiversTest {
  private val nodes = 0 until 600
  private val pairs = nodes.grouped(2).toIndexedSeq
  private val holders = {
    val random = new Random(1)
    def batch = Iterator.continually(pairs(random.nextInt(pairs.size))).distinct.take(2).flatten
    IndexedSeq.fill(134000)(batch.toSeq.sorted)
  }

  private def choose(isLast: Boolean, pairs: Seq[Seq[Int]]) = {
    val chosen = ReplyReceivers.choose(holders, 10880, isLast, nodes, pairs, hasMulticast = true)
    for ((here, chunk) <- holders.zipWithIndex)
      assertTrue(chosen.nodes(chosen.shares.shareOf(chunk)).forall(here.contains))
    chosen
  }

  @Test def aLastReplyGoesToOnePairInFullShares(): Unit = {
    val chosen = choose(isLast = true, pairs)
    assertEquals(pairs.toSet, chosen.nodes.toSet)
    assertTrue(chosen.shares.count <= holders.size / 16 + pairs.size)
    val most =
      holders.indices.groupBy(it => chosen.nodes(chosen.shares.shareOf(it))).values.map(_.size).max
    assertTrue(most < 1.15 * holders.size / pairs.size, s"one pair got $most chunks")
  }

  @Test def withoutPairsItGoesToOneHolder(): Unit =
    assertTrue(choose(isLast = true, Nil).shares.count <= holders.size / 16 + nodes.size)

  @Test def aReplyThatIsShuffledAgainGoesToAllHolders(): Unit =
    assertTrue(holders == choose(isLast = false, pairs).nodes)

  @Test def chunksThatAreEqualOrCollideGetTagsOfTheirOwn(): Unit = {
    val chunks = Seq(new Digest(2, 5), new Digest(2, 5), new Digest(4, 5), new Digest(9, 8))
    val tags = ChunkTags.of(chunks)
    assertEquals(chunks.indices, chunks.indices.map(at => tags.positions(tags(at).toLong)))
  }
}
