package carpool.spark.host

import java.util.{List => JList, Map => JMap}

import carpool.metadata.common.Json
import carpool.metadata.index.{Demand, Routing, TableIndex}
import carpool.metadata.jobs.{ProgramState, WriteLog}
import org.junit.jupiter.api.Assertions.assertEquals
import org.junit.jupiter.api.Test

class ProgramIndexesTest {
  private val (key, hash) = (JList.of("parcel"), Routing.hash(8))
  private val index = TableIndex.founded("scans", key, hash, key, 0)
  private var register = () => Seq.empty[TableIndex]
  private var roomBytes = Long.MaxValue
  private var state = ProgramState.NONE

  private def inANewTry(query: String): Seq[TableIndex] = {
    state = Json.fromBytes(Json.toBytes(state), classOf[ProgramState])
    val demand = new Demand(query, "scans", key, true, hash, false, key, 1, 1L << 30, 1, JMap.of())
    new ProgramIndexes(
      _ => register(),
      _ => register(),
      () => roomBytes,
      state,
      Some(change => state = change(state))
    )
      .serving(Seq(demand))
  }

  @Test def aQuerysFirstAnswerStandsUntilTheProgramRunsAfresh(): Unit = {
    assertEquals(Nil, inANewTry("early"))
    register = () => Seq(index)
    assertEquals(Seq(index), inANewTry("late"))

    state = state.forNewRun(true, WriteLog.EMPTY, state.functionSalt)
    assertEquals(Nil, inANewTry("early"))
    assertEquals(Seq(index), inANewTry("late"))

    state = state.forNewRun(true, WriteLog.EMPTY, "another salt")
    assertEquals(Seq(index), inANewTry("early"))
  }

  @Test def aQueryBuildsNoIndexThatTheDisksCannotHold(): Unit = {
    roomBytes = 2L << 30
    register = () => Seq(index)
    assertEquals(Nil, inANewTry("cramped"))
    val built = new TableIndex("scans", key, hash, key, true, 0, 0, 1L << 30, JList.of())
    register = () => Seq(built)
    assertEquals(Seq(built), inANewTry("later"))
  }

  @Test def aRegisterThatFailsCostsOnlyTheIndex(): Unit = {
    register = () => throw new IllegalStateException("no quorum")
    assertEquals(Nil, inANewTry("query"))
  }
}
