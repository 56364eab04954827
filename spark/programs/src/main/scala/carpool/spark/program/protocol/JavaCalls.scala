package carpool.spark.program.protocol

import java.util.UUID

import carpool.spark.patch.{BytecodePatch, Interception}
import carpool.spark.plan.JobSettings
import org.apache.spark.scheduler.carpool.ExecutorNeed
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{CallMethodViaReflection, Literal}
import org.apache.spark.sql.internal.SQLConf

/**
 * The methods that SQL calls through `java_method`, `reflect` and `try_reflect` may change anything in
 * their JVM, so they never run in one that serves other jobs.
 */
private[spark] object JavaCalls {

  /**
   * For a driver, which evaluates variables and queries of constants.
   *
   * @param executor runs a call in one of those executors, and throws what that throws
   */
  def runIn(executor: (ExecutorNeed, () => AnyRef) => AnyRef): Unit =
    Interception.around(BytecodePatch.JavaCalls) { call =>
      val function = call.receiver.asInstanceOf[CallMethodViaReflection]
      val row = call.arguments.head.asInstanceOf[InternalRow]
      val arguments = function.children.map(it => Literal(it.eval(row), it.dataType))
      val caller = SQLConf.get.getConfString(JobSettings.CallerKey, s"${UUID.randomUUID}")
      executor(ExecutorNeed.forJavaCalls(caller), evaluation(function.copy(children = arguments)))
    }

  private def evaluation(function: CallMethodViaReflection): () => AnyRef = () => {
    function.initialize(0)
    function.eval(InternalRow.empty).asInstanceOf[AnyRef]
  }

  @volatile private var isAnyMade = false

  /** For a program's own process, which no other job may take over once [[wereMade]] holds. */
  def watch(): Unit = Interception.around(BytecodePatch.JavaCalls) { call =>
    isAnyMade = true
    call.proceed()
  }

  def wereMade: Boolean = isAnyMade
}
