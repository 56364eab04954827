package carpool.spark.plan

import scala.util.Using

import carpool.spark.plan.jobs.JobPlan
import org.junit.jupiter.api.Assertions.assertEquals
import org.junit.jupiter.api.Test

class KeySampleTest {
  @Test def aSortSamplesOnlyTheStartsOfLongKeys(): Unit = Using.resource(new LocalSpark) { spark =>
    val sorted = spark.stockPlan(
      """SELECT repeat(string(id), 100000) COLLATE UTF8_LCASE AS text, binary(text) AS bytes
        |FROM range(5) ORDER BY text DESC, bytes""".stripMargin
    )
    val sample = JobPlan.stagesOf(sorted, "").lineage.flatMap(_.sample).head.plan
    val keys = sample.transformUp { case scan: StageScan => scan.stage.plan }
    val lengths = spark.rows(keys).map(row => (row.getString(0).length, row.getBinary(1).length))
    assertEquals(Seq.fill(5)((1024, 1024)), lengths)
  }
}
