package carpool.spark.load

import scala.jdk.CollectionConverters._

import org.apache.spark.sql.types.StructType
import org.assertj.core.api.Assertions.assertThat
import org.junit.jupiter.api.Assertions.{assertEquals, assertThrows}
import org.junit.jupiter.api.Test

import carpool.coding.{Family, Pairing}
import carpool.metadata.catalog.Table
import carpool.metadata.common.UserError
import carpool.metadata.spec.NodeSpec
import carpool.node.store.Volume

class PlacementTest {
  private val MB = 1000000L
  private val Mirrored = CodeRequest(Some(Family.MIRRORED))

  @Test def autoTakesAsManyCopiesAsNodesAndDisksAllow(): Unit = {
    assertEquals(4, Placement.choose(None, 100 * MB, rooms(8, 1000 * MB)).r)
    assertEquals(3, Placement.choose(None, 100 * MB, rooms(3, 1000 * MB)).r)
    assertEquals(3, Placement.choose(None, 100 * MB, rooms(8, 80 * MB)).r)
    assertEquals(2, Placement.choose(None, 100 * MB, rooms(8, 30 * MB)).r)
  }

  @Test def aForcedRIsKeptButNeverBelowTwoCopies(): Unit = {
    assertEquals(4, Placement.choose(Some(4), 100 * MB, rooms(8, 60 * MB)).r)
    assertEquals(2, Placement.choose(Some(1), 100 * MB, rooms(8, 1000 * MB)).r)
  }

  @Test def tooFewNodesOrTooLittleDiskIsRefused(): Unit = {
    assertThat(refusal(Placement.choose(Some(4), MB, rooms(3, 1000 * MB))))
      .contains("4 nodes", "--coding 3")
    assertThat(refusal(Placement.choose(Some(1), MB, rooms(1, 1000 * MB)))).contains("2 nodes")
    assertThat(refusal(Placement.choose(Some(4), 100 * MB, rooms(8, 40 * MB))))
      .contains("does not fit", "50.0 MB", "40.0 MB", "use --coding 3 or 2, which would fit")
    assertThat(refusal(Placement.choose(Some(4), 100 * MB, rooms(8, 20 * MB))))
      .contains("does not fit", "not even 2 copies")
  }

  @Test def aWidePodRefusesThreeCopiesOfASmallTableUnlessThatIsOnlyThePlans(): Unit = {
    val wide = rooms(150, 1000 * MB)
    def choose(r: Int, code: CodeRequest) = Placement.choose(Some(r), MB, wide, code, pairsOf(wide))
    assertThat(refusal(choose(3, CodeRequest()))).contains("3 copies", "use --coding 4 or 2")
    assertEquals(2, choose(3, CodeRequest(isPlanned = true)).r)
    assertEquals(Family.MIRRORED, choose(4, CodeRequest()).family)
    assertThat(refusal(choose(4, CodeRequest(Some(Family.GRID)))))
      .contains("grid", "leave out --code")
    assertThat(refusal(choose(2, Mirrored))).contains("always has 4 copies")
  }

  @Test def aPairKeepsItsPlaceWhileOnePartnerIsDownButNotWhileOneIsFull(): Unit = {
    val all = rooms(8, 1000 * MB)
    def holders(up: Seq[Room]) =
      Placement.choose(None, MB, up, Mirrored, pairsOf(all)).members.asScala.map(_.node).toSeq
    assertEquals(0 to 7, holders(all.drop(1)))
    assertEquals(2 to 7, holders(all.drop(2)))
    assertEquals(2 to 7, holders(all.updated(0, rooms(1, 0).head)))
  }

  @Test def aWidePodChoosesTheMirroredCodeWhicheverNodesAreDown(): Unit = {
    val all = rooms(52, 1000 * MB)
    val codes = Seq(CodeRequest(), CodeRequest(isPlanned = true), Mirrored)
    for (code <- codes; down <- Seq(Set(0), Set(51), Set(3, 8, 20))) {
      val up = all.filterNot(room => down(room.node.id))
      val layout = Placement.choose(None, 100 * MB, up, code, pairsOf(all))

      assertEquals(Family.MIRRORED, layout.family)
      assertEquals(0 until 52, layout.members.asScala.map(_.node).toSeq.sorted)
    }
  }

  @Test def aWidePodWithANodeDownTakesFewerCopiesIfItsDisksAreNearlyFull(): Unit = {
    val all = rooms(52, 10 * MB)
    assertEquals(2, Placement.choose(None, 100 * MB, all.drop(1), pairs = pairsOf(all)).r)
  }

  @Test def aFullNodeIsLeftOut(): Unit = {
    val oneFull = rooms(6, 1000 * MB).updated(0, rooms(1, 0).head)
    val layout = Placement.choose(None, 100 * MB, oneFull)
    assertEquals(4, layout.r)
    assertEquals(java.util.Set.of(1, 2, 3, 4, 5), layout.heldShares.keySet)
  }

  @Test def anAppendNeedsTheTablesColumns(): Unit = {
    val table = new Table("t", StructType.fromDDL("id BIGINT").json, java.util.List.of())
    assertEquals(table.schemaJson, TableLoad.schemaForAppend(table, StructType.fromDDL("ID LONG")))
    assertThat(refusal(TableLoad.schemaForAppend(table, StructType.fromDDL("id INT"))))
      .contains("'id BIGINT'", "'id INT'")
  }

  private def rooms(nodes: Int, freeBytes: Long): Seq[Room] = (0 until nodes).map { id =>
    Room(
      new NodeSpec(id, s"n$id", "mid", 0, "host", "127.0.0.1", 1, 2, 0, 0, "dir"),
      freeBytes,
      new Volume(id, freeBytes)
    )
  }

  private def pairsOf(rooms: Seq[Room]) =
    Pairing.of(rooms.map(_.node.member).asJava, java.util.List.of()).asScala.toSeq

  private def refusal(action: => Any): String =
    assertThrows(classOf[UserError], () => action).getMessage
}
