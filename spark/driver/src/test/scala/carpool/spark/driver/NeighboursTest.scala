package carpool.spark.driver

import scala.jdk.CollectionConverters._

import carpool.metadata.spec.{Changes, NodeSpec, PoolSpec}
import org.assertj.core.api.Assertions.assertThat
import org.junit.jupiter.api.Test

/** Each letter is a node, and names its host. */
class NeighboursTest {
  @Test def aPodAsksOtherHostsOnlyWhileItHasTooFew(): Unit = {
    assertThat(hostsAsked(own = "abc", others = "de")).isEmpty()
    assertThat(hostsAsked(own = "abb", others = "adde")).isEqualTo("de")
  }

  @Test def aPodInOneRackAsksEveryOtherRack(): Unit = {
    val nodes = ("aaa" + "a" + "b" * 30 + "c").zipWithIndex.map { case (rack, id) =>
      new NodeSpec(id, s"n$id", "", if (id < 3) 0 else 1, s"h$id", "", 0, 1, 1, 1, "", s"$rack")
    }
    val pool = new PoolSpec("p", nodes.asJava, java.util.List.of(0), null, "", 0, true)
    assertThat(Neighbours.of(pool, 0).map(_.rack).sorted.mkString).isEqualTo("bbbbbc")
  }

  @Test def aHostWhoseNodeHasNeverJoinedNeitherCountsNorIsAsked(): Unit =
    assertThat(hostsAsked(own = "aade", others = "bcf", awaited = Seq(2, 3, 6))).isEqualTo("bc")

  private def hostsAsked(own: String, others: String, awaited: Seq[Int] = Nil): String = {
    val nodes = (own + others).zipWithIndex.map { case (host, id) =>
      new NodeSpec(id, s"n$id", "", if (id < own.length) 0 else 1, s"$host", "", 0, 1, 1, 1, "")
    }
    import java.util.List.of
    val changes = new Changes(1, 0, of(), awaited.map(Int.box).asJava, java.util.Map.of(), of())
    val pool = new PoolSpec("p", nodes.asJava, of(0), null, "", 0, true, changes, of(), null)
    Neighbours.of(pool, 0).map(_.host).sorted.mkString
  }
}
