package carpool.spark.kept

import scala.collection.mutable
import scala.util.Random

import carpool.link.Digest
import carpool.spark.runs.Slice
import org.junit.jupiter.api.Assertions.{assertEquals, assertTrue}
import org.junit.jupiter.api.Test

class SliceCoverTest {
  private def day(number: Int, chunks: Int = 3) = (0 until chunks).map { index =>
    val digest = new Digest(number, index)
    NamedChunk(digest, digest, rows = 100, origin = number)
  }

  private def shuffled(parts: Seq[SliceCover.Part]) =
    parts.filterNot(_.isKept).map(_.slice.chunks).sum

  /** The same chunks may be in a table twice, and a chunk's name may change while its bytes do not. */
  @Test def everyChunkIsReadOnceAndInOrderWhateverHappensToTheTable(): Unit = for (
    seed <- 0 until 300
  ) {
    val random = new Random(seed)
    val rowsBySlice = mutable.Map.empty[Slice, Seq[Digest]]
    var table = (0 until random.nextInt(60)).flatMap(day(_, 1 + random.nextInt(4)))
    for (night <- 0 until 20) {
      val at = random.nextInt(table.size + 1)
      table = random.nextInt(6) match {
        case 0 => table.patch(at, Nil, random.nextInt(5))
        case 1 => table.patch(at, day(100 + night), random.nextInt(3))
        case 2 => table ++ table.slice(at, at + 4)
        case 3 => table.patch(at, table.lift(at).map(_.copy(name = new Digest(-1, night))), 1)
        case _ => table ++ day(200 + night)
      }
      val parts = SliceCover.of(table, rowsBySlice.keys, minRows = random.nextInt(500))
      val read = parts.flatMap { part =>
        if (part.isKept) rowsBySlice(part.slice) else part.chunks.map(table(_).name)
      }
      assertEquals(table.map(_.name), read, s"each chunk is read once: seed $seed, night $night")
      for (part <- parts if !part.isKept) rowsBySlice(part.slice) = part.chunks.map(table(_).name)
    }
  }

  @Test def aMovingWindowShufflesOnlyItsNewDay(): Unit = {
    var kept = SliceCover.of((1 to 28).flatMap(day(_)), Nil, 0).map(_.slice)
    for (first <- 2 to 60) {
      val parts = SliceCover.of((first until first + 28).flatMap(day(_)), kept, 0)
      assertEquals((28, 3), (parts.size, shuffled(parts)))
      kept = parts.map(_.slice)
    }
  }

  @Test def theSlicesOfATableThatOnlyGrowsAreJoinedNowAndThen(): Unit = {
    var (kept, total) = (Seq.empty[Slice], 0)
    for (days <- 1 to 700) {
      val parts = SliceCover.of((1 to days).flatMap(day(_, 1)), kept, 0)
      assertTrue(parts.size <= 130, s"${parts.size} slices of $days days")
      total += shuffled(parts)
      kept = parts.map(_.slice)
    }
    assertTrue(total < 5 * 700, s"$total days were shuffled")
  }
}
