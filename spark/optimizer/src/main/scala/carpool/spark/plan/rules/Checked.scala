package carpool.spark.plan.rules

import scala.util.Try
import scala.util.chaining._

import org.apache.spark.internal.Logging
import org.apache.spark.sql.execution.SparkPlan

/**
 * Stands between a rewrite of a physical plan and its use. A rewritten plan must have the same
 * columns, and no [[PlanFlaws]] that the plan had not before. An optional rule that throws, or that
 * gives an invalid plan, leaves the plan as it was.
 *
 * @param isStrict whether such a rule fails the job instead, so that a test cannot miss it
 * @param checksPartitions false for the plan of one stage, whose leaves declare no partitioning
 */
class Checked(isStrict: Boolean, checksPartitions: Boolean = true) extends Logging {

  /** The optional rule's plan, or `before` if the rule fails. */
  def apply(rule: String, before: SparkPlan)(rewrite: => SparkPlan): SparkPlan =
    unlessFailed(rule, Try(required(rule, before)(rewrite))).getOrElse(before)

  /** For a rule without which the plan cannot run. Throws rather than risk wrong rows. */
  def required(rule: String, before: SparkPlan)(rewrite: => SparkPlan): SparkPlan =
    rewrite.tap { after =>
      for (flaw <- PlanFlaws.added(before, after, checksPartitions).headOption)
        throw new IllegalStateException(s"$rule made an invalid plan, in which $flaw")
    }

  /** Checks only columns and orders, for a plan that has been cut at its exchanges. */
  def withinAStage: Checked = new Checked(isStrict, checksPartitions = false)

  /** What an optional rule gave, unless it threw. */
  def unlessFailed[A](rule: String, outcome: Try[A]): Option[A] = {
    for (failure <- outcome.failed)
      if (isStrict) throw failure
      else logWarning(s"$rule failed, so the query is planned without it", failure)
    outcome.toOption
  }
}

/** It is strict where Java's assertions are on, as they are in the unit tests. */
object Checked extends Checked(classOf[Checked].desiredAssertionStatus, checksPartitions = true)
