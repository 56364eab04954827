package carpool.spark.night

import scala.jdk.CollectionConverters._

import carpool.metadata.catalog.{Segment, Table}
import carpool.metadata.jobs.{Decisions, Job, Night, StreamSpec}
import carpool.planner.Prices
import carpool.spark.plan.LocalSpark
import carpool.spark.plan.jobs.JobPlan
import org.apache.spark.sql.types.StructType
import org.junit.jupiter.api.{AfterAll, Test, TestInstance}
import org.junit.jupiter.api.Assertions.{assertEquals, assertNotEquals}

/** A failed job's stages are kept, and any later job that has a stage of the same name takes them. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class NightPlanTest {
  private val spark = new LocalSpark
  private val table =
    new Table("t", StructType.fromDDL("id LONG").json, java.util.List.of[Segment]())

  @AfterAll def stop(): Unit = spark.close()

  @Test def onlyItsOwnRerunTakesTheMapsOfAStreamingJob(): Unit = {
    val spec = new StreamSpec(Seq("t").asJava, "./rates.sh", null, "cat", 2, null)
    assertEquals(firstStage(spec.toJob("monday")), firstStage(spec.toJob("monday")))
    assertNotEquals(firstStage(spec.toJob("monday")), firstStage(spec.toJob("tuesday")))
  }

  @Test def sqlJobsShareAStageUnlessItDrawsNumbersWithoutASeed(): Unit = {
    def stages(key: String) = Seq("monday", "tuesday").map { name =>
      firstStage(new Job(name, Job.SQL, s"SELECT DISTINCT $key FROM range(0, 9, 1, 2)"))
    }
    assertEquals(1, stages("id % 2").distinct.size)
    assertEquals(2, stages("aes_encrypt(string(id), '0123456789abcdef')").distinct.size)
  }

  private def firstStage(job: Job) = {
    val decisions = new Decisions(2, "", java.util.Map.of())
    val plan = JobPlan(spark.session, job, Seq(table), _ => decisions)
    val night = new Night("n", Seq(job).asJava, 0, true, false, 0)
    val laidOut = new NightPlan(night, Seq(job.name -> plan), new Prices(1e6, 2), true, Map.empty)
    laidOut.lastStages.head._2.inputs.head.id
  }
}
