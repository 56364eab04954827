package carpool.spark.load

import scala.jdk.CollectionConverters._

import org.assertj.core.api.Assertions.{assertThat, assertThatThrownBy}
import org.junit.jupiter.api.Test

import carpool.coding.{Chunking, Layout}
import carpool.metadata.catalog.{Segment, Table}
import carpool.metadata.common.UserError
import carpool.metadata.spec.{NodeSpec, PoolSpec}
import carpool.node.store.Volume

/** Pods 0 to 2 have 2, 10 and 3 nodes, and pod 3 has one mid node fewer. Two pods to a host. */
class PodChoiceTest {
  private val TableBytes = 1L << 30
  private val nodes = (0 until 59).map { id =>
    val cores = if (id % 15 < 2) 1 else if (id % 15 < 5) 4 else 2
    new NodeSpec(id, s"n$id", "", id / 15, s"host${id / 30}", "", 0, cores, 1, 1, "")
  }
  private val pool = new PoolSpec("p", nodes.asJava, java.util.List.of(0), null, "", 0, true)

  @Test def aTableGoesToEveryPodThatIsUpAndHasRoom(): Unit = {
    assertPods(choice().forTable(None), 0, 1, 2, 3)
    assertPods(choice(up = n => n.pod != 0 && n.id < 50).forTable(None), 1, 2)
    assertPods(choice(full = _.pod == 2).forTable(None), 0, 1, 3)
  }

  @Test def podsThatShareADiskLeaveHalfOfItFree(): Unit = {
    assertPods(choice(volume = _ => new Volume(0, 12 * TableBytes)).forTable(None), 0, 2)
    assertPods(choice(volume = _ => new Volume(0, 5 * TableBytes)).forTable(None), 0)
  }

  @Test def podsThatWereAskedForAreJoinedByOneOnAnotherHost(): Unit = {
    assertPods(choice().forTable(Some(Seq(1, 2))), 1, 2)
    assertPods(choice().forTable(Some(Seq(1))), 1, 2)
    assertThatThrownBy(() => choice(up = _.pod != 1).forTable(Some(Seq(1))))
      .isInstanceOf(classOf[UserError])
      .hasMessageContaining("pod 1")
  }

  @Test def aPodThatIsDownForANewTableIsToCatchUpIfItsDiskCanTakeIt(): Unit = {
    def later(choice: PodChoice) = choice.catchingUpWith(choice.forTable(None))

    assertPods(later(choice()))
    assertPods(later(choice(up = n => n.pod != 0 && n.id < 50)), 0, 3)
    assertPods(later(choice(up = _.pod < 2)), 2, 3)
    assertPods(later(choice(up = _.pod != 1, volume = _ => new Volume(0, 12 * TableBytes))))
  }

  @Test def aPodThatIsDownForAnAppendIsToCatchUp(): Unit = {
    val layouts = choice().forTable(Some(Seq(0, 2)))
    val segment = new Segment("s", layouts.asJava, java.util.List.of())

    val (now, later) = choice(up = _.pod != 0).forAppend(new Table("t", "", List(segment).asJava))

    assertPods(now, 2)
    assertPods(later, 0)
  }

  @Test def aSmallPodWithFewerNodesUpThanCopiesIsToCatchUp(): Unit =
    for (size <- 2 to 4) {
      val small = (0 until 2 * size).map { id =>
        new NodeSpec(id, s"n$id", "", id / size, "host", "", 0, 1, 1, 10 * TableBytes, "")
      }
      val pods = new PoolSpec("p", small.asJava, java.util.List.of(0), null, "", 0, true)
      def choiceOf(up: Seq[NodeSpec]) = {
        val rooms = up.map(node => Room(node, node.diskBytes, new Volume(node.id, node.diskBytes)))
        new PodChoice(pods, rooms, Some(size), TableBytes)
      }
      val segment = new Segment("s", choiceOf(small).forTable(None).asJava, java.util.List.of())
      val oneDown = choiceOf(small.init)
      val (now, later) = oneDown.forAppend(new Table("t", "", List(segment).asJava))

      assertThat(now.map(Segment.podOf(pods, _)).asJava).containsExactly(0)
      assertThat(later.map(Segment.podOf(pods, _)).asJava).containsExactly(1)
      assertThat(oneDown.catchingUpWith(now).map(Segment.podOf(pods, _)).asJava).containsExactly(1)
    }

  @Test def ifNoPodHasANodeUpForEachCopyThoseThatAreDownKeepTheirPlaces(): Unit =
    for ((size, up) <- Seq(4 -> 3, 4 -> 2, 5 -> 3)) {
      val small = (0 until 2 * size).map { id =>
        new NodeSpec(id, s"n$id", "", id / size, "host", "", 0, 1, 1, 10 * TableBytes, "")
      }
      val pods = new PoolSpec("p", small.asJava, java.util.List.of(0), null, "", 0, true)
      def choiceOf(upInEachPod: Int) = {
        val rooms = small
          .filter(_.id % size < upInEachPod)
          .map(node => Room(node, node.diskBytes, new Volume(node.id, node.diskBytes)))
        new PodChoice(pods, rooms, Some(4), TableBytes)
      }
      val whole = choiceOf(size).forTable(None).asJava
      val table = new Table("t", "", List(new Segment("s", whole, java.util.List.of())).asJava)

      assertThat(choiceOf(up).forTable(None).asJava).isEqualTo(whole)
      assertThat(choiceOf(up).forTable(Some(Seq(0, 1))).asJava).isEqualTo(whole)
      assertThat(choiceOf(up).forAppend(table)._1.asJava).isEqualTo(whole)
      assertThatThrownBy(() => choiceOf(1).forTable(None)).isInstanceOf(classOf[UserError])
    }

  @Test def everyPodsNodesGetTheirSharesOfTheSameChunks(): Unit = {
    val layouts = choice().forTable(None)
    val rows = 10_000_000L
    val cuts = Chunking.cut(layouts.head, rows, TableBytes, 1)
    for (layout <- layouts.tail) {
      val placed = cuts.asScala.zip(Chunking.holdersIn(layout, layouts.head, cuts, 1).asScala)
      val error = if (layout.members.size == layouts.head.members.size) 0.001 else 0.1
      layout.heldShares.forEach { (node, share) =>
        val held = placed.collect { case (cut, holders) if holders.contains(node) => cut.rows }.sum
        assertThat(held / (share * rows)).isBetween(1 - error, 1 + error)
      }
    }
  }

  private def choice(
      up: NodeSpec => Boolean = _ => true,
      full: NodeSpec => Boolean = _ => false,
      volume: NodeSpec => Volume = node => new Volume(node.id, 10 * TableBytes)
  ) = {
    val rooms =
      nodes.filter(up).map(node => Room(node, if (full(node)) 0 else 10 * TableBytes, volume(node)))
    new PodChoice(pool, rooms, Some(4), TableBytes)
  }

  private def assertPods(layouts: Seq[Layout], pods: Int*): Unit =
    assertThat(layouts.map(Segment.podOf(pool, _)).mkString(",")).isEqualTo(pods.mkString(","))
}
