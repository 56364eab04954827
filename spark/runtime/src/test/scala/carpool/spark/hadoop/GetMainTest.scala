package carpool.spark.hadoop

import java.util.{List => JList, Map => JMap}

import carpool.metadata.common.UserError
import carpool.metadata.jobs.{ApplicationSpec, JobRecord}
import org.junit.jupiter.api.Assertions.{assertEquals, assertThrows, assertTrue}
import org.junit.jupiter.api.Test

class GetMainTest {
  private val job =
    new ApplicationSpec(ApplicationSpec.Form.values.head, "main", JList.of(), "python3", "/")
      .toJob("invoices", JMap.of())
  private val tuesdays = JobRecord.queued(job, "night-2").withState(JobRecord.State.COMPLETE)

  @Test def aLaterNightsOutputIsRefusedOnlyIfANightWasAskedFor(): Unit = {
    val refusal =
      assertThrows(classOf[UserError], () => GetMain.outputOf(tuesdays, Seq("night-1", "monday")))
    assertTrue(refusal.getMessage.contains("now belongs to night night-2, not to 'monday'"))
    assertEquals(tuesdays.output, GetMain.outputOf(tuesdays, Seq("night-2", "tuesday")))
    assertEquals(tuesdays.output, GetMain.outputOf(tuesdays, Nil))
  }
}
