package carpool.spark.night

import scala.jdk.CollectionConverters._

import org.assertj.core.api.Assertions.assertThat
import org.junit.jupiter.api.Test

import carpool.metadata.spec.{Changes, NodeSpec, PoolSpec}

/** Nodes 0 to 4 are pod 0, and 5 to 9 are pod 1. */
class PodHealthTest {
  private val nodes = (0 until 10).map { id =>
    new NodeSpec(id, s"n$id", "", id / 5, "host", "", 0, 1, 1, 1, "")
  }
  private val pool = new PoolSpec("p", nodes.asJava, java.util.List.of(0), null, "", 0, true)

  @Test def jobsLeaveABrokenPodOnlyForAFitOne(): Unit = {
    assertThat(podsLeft(live = Set(0, 1, 2, 5, 6), driven = Set(0, 1))).isEqualTo("1")
    assertThat(podsLeft(live = Set(0, 1, 5, 6), driven = Set(0, 1))).isEmpty()
  }

  @Test def jobsLeaveAPodThatIsGoneEvenForABrokenOne(): Unit =
    assertThat(podsLeft(live = Set(0, 1), driven = Set(0))).isEqualTo("1")

  @Test def nodesThatHaveNeverJoinedDoNotBreakAPod(): Unit = {
    import java.util.List.of
    val changes = new Changes(1, 0, of(), of(7, 8, 9), java.util.Map.of(), of())
    val growing = new PoolSpec("p", nodes.asJava, of(0), null, "", 0, true, changes, of(), null)
    assertThat(podsLeft(live = Set(0, 1, 2, 5, 6), driven = Set(0, 1), growing)).isEmpty()
  }

  @Test def aProgramThatMayNotStartAgainStaysWhileItsPodHasADriver(): Unit = {
    val live = Set(0, 1, 2, 5, 6)
    assertThat(podsLeft(live, driven = Set(0, 1), mayStartAgain = false)).isEmpty()
    assertThat(podsLeft(live, driven = Set(0), mayStartAgain = false)).isEqualTo("1")
  }

  private def podsLeft(
      live: Set[Int],
      driven: Set[Int],
      pool: PoolSpec = pool,
      mayStartAgain: Boolean = true
  ): String = {
    val health = Seq(0L, 3_600_000L).foldLeft(PodHealth.Unknown)(_.after(pool, live, driven, _))
    Seq(0, 1).filter(health.isToBeLeft(_, mayStartAgain)).mkString(",")
  }
}
