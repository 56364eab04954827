package carpool.spark.plan.sharing

import java.io.{NotSerializableException, ObjectOutputStream, OutputStream}
import java.nio.charset.StandardCharsets.ISO_8859_1

import scala.util.Try

import carpool.spark.plan.{CanonicalPlans, ScanUse}
import carpool.spark.plan.rules.UserFunctions
import org.apache.spark.sql.catalyst.expressions.{Expression, PythonUDF}
import org.apache.spark.sql.catalyst.plans.physical.RangePartitioning
import org.apache.spark.sql.execution.SparkPlan
import org.apache.spark.sql.execution.exchange.{Exchange, ShuffleExchangeExec}
import org.apache.spark.util.AccumulatorV2

/**
 * Says whether a user's deterministic functions of one row may run above an index, and not beneath the
 * query's own shuffle. There they run once for each row, and the shuffle can be coded.
 */
private[sharing] object MovedFunctions {

  /** It completes "it reads no index because". */
  def whyNot(query: SparkPlan, use: ScanUse): Option[String] =
    if (!UserFunctions.areIn(use.steps)) None
    else if (use.steps.exists(_.expressions.exists(mayCount)))
      Some("a user's function may add to an accumulator")
    else
      Option.when(CanonicalPlans.readTwiceIn(query)(use.exchange) || isSampled(query, use)) {
        "a user's function would then run twice"
      }

  /**
   * Whether to move them although there is no index, so that the shuffle can be coded. That must not
   * send far more.
   */
  def payAlone(use: ScanUse): Boolean = {
    val table = use.scan.snapshot
    val widths = table.measuredWidths.getOrElse(table.schema.map(_.dataType.defaultSize.toDouble))
    val (sent, onlyRead) =
      use.scan.output.zip(use.scan.columns).partition(it => use.exchange.outputSet.contains(it._1))
    use.isPlain &&
    onlyRead.map(it => widths(it._2)).sum <= sent.map(it => widths(it._2)).sum
  }

  /** Whether the stage that ends with this step reads the exchange. */
  def reads(step: SparkPlan, use: ScanUse): Boolean =
    (step eq use.exchange) || !step.isInstanceOf[Exchange] && step.children.exists(reads(_, use))

  /** Whether its reader's rows go to a sort, whose sample computes them too. */
  private def isSampled(query: SparkPlan, use: ScanUse): Boolean =
    query.exists {
      case sort: ShuffleExchangeExec =>
        sort.outputPartitioning.isInstanceOf[RangePartitioning] && reads(sort.child, use)
      case _ => false
    }

  /** A reader may stop early, or run again for the next action, so counts would differ above it. */
  private def mayCount(value: Expression): Boolean = value match {
    case function: PythonUDF =>
      val pickle = new String(function.func.command.toArray, ISO_8859_1)
      // A large function is in a broadcast, and then not even its result's type is here.
      pickle.contains("pyspark.accumulators") || !pickle.contains("pyspark.sql.types") ||
      function.children.exists(mayCount)
    case _ => Try(serialiseWithoutAccumulators(value)).isFailure
  }

  private def serialiseWithoutAccumulators(value: Expression): Unit =
    new ObjectOutputStream(OutputStream.nullOutputStream) {
      enableReplaceObject(true)
      override def replaceObject(part: AnyRef): AnyRef = part match {
        case _: AccumulatorV2[_, _] => throw new NotSerializableException("an accumulator")
        case _ => part
      }
    }.writeObject(value)
}
