package carpool.spark.program.compat

import scala.util.Using

import carpool.spark.plan.LocalSpark
import org.apache.spark.sql.execution.SQLExecution
import org.junit.jupiter.api.Assertions.assertEquals
import org.junit.jupiter.api.Test

class LocalPropertiesTest {
  @Test def aProgramsPropertyMayHaveAnyNameButWhatAQueryAddsIsLeftOut(): Unit =
    Using.resource(new LocalSpark) { spark =>
      import spark.session.{conf, range, sparkContext => sc}
      val own = Seq("batch", "spark.executor.batch", "spark.sql.batch", "spark.task.batch")
      own.foreach(sc.setLocalProperty(_, "7"))
      assertEquals(own.map(_ -> "7"), LocalProperties.of(sc).own)

      conf.set("spark.task.depot", "7")
      conf.set("spark.sql.ansi.enabled", "false")
      SQLExecution.withNewExecutionId(range(1).queryExecution) {
        assertEquals((own :+ "spark.task.depot").map(_ -> "7"), LocalProperties.of(sc).own)
      }
    }

  @Test def onlyTheLabelsThatAProgramHasChosenAreTheSameInEachTry(): Unit =
    Using.resource(new LocalSpark) { spark =>
      import spark.session.{addTag, range, sparkContext => sc}
      sc.setJobDescription("monday")
      sc.addJobTag("billing")
      addTag("nightly")
      SQLExecution.withNewExecutionId(range(1).queryExecution) {
        assertEquals(
          Seq("monday", "billing", "nightly"),
          LocalProperties.of(sc).chosenLabels.map(_._2).diff(Seq("true"))
        )
      }
    }
}
