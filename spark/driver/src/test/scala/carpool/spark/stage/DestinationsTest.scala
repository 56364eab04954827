package carpool.spark.stage

import carpool.link.Digest
import carpool.metadata.spec.StoredFile
import org.junit.jupiter.api.Assertions.{assertEquals, assertSame, assertTrue}
import org.junit.jupiter.api.Test

class DestinationsTest {
  private val (a, b) = (new Digest(0, 1), new Digest(0, 2))
  private val both = Map(a -> 6, b -> 6)
  private val join = (0 until 6).map(p => Seq(a -> p, b -> p))

  private def each(stage: Digest) = (0 until 6).map(p => Seq(stage -> p))
  private def coalesced(reads: Destinations.Reads, size: Int) =
    reads.grouped(size).map(_.flatten).toSeq

  @Test def theSidesOfAJoinAreDealtAsUsualAndShareTheirChoiceOfNodes(): Unit = {
    val chosen = Destinations.choose(both, Seq(join), Map.empty)
    assertTrue(chosen.values.forall(_.isUsual))
    assertSame(chosen(a).joined.get, chosen(b).joined.get)
  }

  @Test def aUnionChangesNothing(): Unit = assertEquals(
    Map(a -> Destinations.usual(6), b -> Destinations.usual(6)),
    Destinations.choose(both, Seq(each(a) ++ each(b)), Map.empty)
  )

  @Test def aSideThatAnotherJobCoalescesTakesTheOtherSideAlong(): Unit = {
    val chosen = Destinations.choose(both, Seq(join, coalesced(each(a), 3)), Map.empty)
    for (stage <- Seq(a, b)) assertEquals(Seq(0, 0, 0, 1, 1, 1), chosen(stage).turns)
  }

  @Test def anIndexKeepsItsOwnersAndTheOtherSideComesToThem(): Unit = {
    val chosen = Destinations.choose(both, Seq(join, coalesced(each(b), 3)), Map.empty, Nil, Set(a))
    assertTrue(chosen(a).isUsual && !chosen(a).isFree)
    assertSame(chosen(a).joined.get, chosen(b).joined.get)
    assertTrue(!Destinations.choose(Map(a -> 6), Seq(each(a)), Map.empty, Nil, Set(a))(a).isFree)
  }

  @Test def readersThatCoalesceDifferentlyAreBothServed(): Unit = {
    val readers = Seq(coalesced(each(a), 2), coalesced(each(a), 4))
    assertEquals(
      Seq(0, 0, 0, 0, 1, 1),
      Destinations.choose(Map(a -> 6), readers, Map.empty)(a).turns
    )
  }

  @Test def aLaterStageFollowsTheOneThatItIsJoinedTo(): Unit = {
    val earlier = Destinations(Vector(0, 0, 1, 1, 2, 2), None)
    assertEquals(
      earlier.turns,
      Destinations.choose(Map(b -> 6), Seq(join), Map(a -> earlier))(b).turns
    )
  }

  private def chunk(bytes: Long, holders: Integer*) =
    new StoredFile("chunk", a, bytes, 1, java.util.List.of(holders: _*))

  @Test def partitionsGoToTheNodeThatHoldsMostOfTheChunksThatAreReadWithThem(): Unit = {
    val reads = coalesced(each(a), 3)
    val chunks = Seq(Nil, Seq(chunk(10, 1, 2, 9), chunk(5, 2, 3, 9)))
    val pinned = Destinations.besideChunks(reads, chunks, Map(1 -> 5, 2 -> 7, 3 -> 0))
    val chosen = Destinations.choose(Map(a -> 6), Seq(reads), Map.empty, pinned)(a)
    assertEquals(Destinations(Vector(0, 0, 0, 7, 7, 7), None, followsChunks = true), chosen)
  }

  @Test def aProductWithATablePinsNothing(): Unit = {
    val chunks = Seq.fill(6)(Seq(chunk(10, 1))) ++ Seq.fill(6)(Seq(chunk(10, 2)))
    assertEquals(Nil, Destinations.besideChunks(each(a) ++ each(a), chunks, Map(1 -> 0, 2 -> 1)))
  }

  @Test def aCartesianProductIsNotLeftToOneNode(): Unit = {
    val product = for (one <- each(a); other <- each(b)) yield one ++ other
    for (chosen <- Destinations.choose(both, Seq(product), Map.empty).values)
      assertEquals(6, chosen.turns.distinct.size)
  }
}
