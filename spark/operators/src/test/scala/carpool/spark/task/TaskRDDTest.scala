package carpool.spark.task

import java.io.IOException

import scala.util.Try

import carpool.metadata.jobs.Redactor
import carpool.shuffle.health.StageFailure.FailureKind
import org.apache.spark.sql.catalyst.expressions.variant.VariantExpressionEvalUtils.parseJson
import org.apache.spark.unsafe.types.UTF8String
import org.junit.jupiter.api.Assertions.assertEquals
import org.junit.jupiter.api.Test

class TaskRDDTest {
  @Test def aMalformedValueIsNoFaultOfTheNode(): Unit = {
    val failure = Try(parseJson(UTF8String.fromString("{bad"))).failed.get
    assertEquals(FailureKind.JOB, TaskRDD.blame(failure, Redactor.NONE).blame)
  }

  @Test def aFailedReadIsTheNodesFault(): Unit = {
    val failure = new RuntimeException(new IOException("Input/output error"))
    assertEquals(FailureKind.NODE, TaskRDD.blame(failure, Redactor.NONE).blame)
  }
}
