package carpool.spark.lake

import carpool.metadata.jobs.{ProgramState, Redactor, ScriptProgress}
import carpool.spark.commit.WriteRecorder
import org.junit.jupiter.api.Assertions.{assertThrows, assertTrue}
import org.junit.jupiter.api.Test

/** The journal is a variable. `InterruptedWriteTest` has real tables and faults. */
class ReplacedPartitionsTest {
  private var state = ProgramState.NONE.withScript(new ScriptProgress(0, "", "", 0, "", null))

  /** One try of a statement, whose inserts each replace one partition of a table. */
  private def run(inserts: (String, String)*): Unit = {
    val recorder =
      new WriteRecorder("try", Redactor.NONE, change => { state = change(state); state }, () => ())
    InterruptedWrite.marking(recorder) {
      for ((table, folder) <- inserts)
        ReplacedPartitions.requireAndRecord(recorder, table, Seq(folder))
    }
  }

  private def assertLeavesOut(folder: String)(inserts: (String, String)*): Unit = {
    val refusal = assertThrows(classOf[ReplacedPartitions.LeftOut], () => run(inserts: _*))
    assertTrue(refusal.getMessage.contains(s"replaced $folder,"), refusal.getMessage)
  }

  @Test def eachTableOfAMultiInsertIsComparedWithItsOwnEarlierTry(): Unit = {
    run("a" -> "day=mon", "b" -> "day=tue")
    run("a" -> "day=mon", "b" -> "day=tue")
    assertLeavesOut("day=tue")("a" -> "day=mon", "b" -> "day=mon")
  }

  @Test def oneTryMayOverwriteATableTwice(): Unit = {
    run("a" -> "day=mon", "a" -> "day=tue")
    assertLeavesOut("day=tue")("a" -> "day=mon")
  }
}
