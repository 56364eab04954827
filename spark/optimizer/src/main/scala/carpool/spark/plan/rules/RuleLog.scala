package carpool.spark.plan.rules

import scala.collection.mutable

/** Which rules changed a plan, and which failed. For one thread at a time. */
final class RuleLog {
  private val fired = mutable.Set.empty[String]
  private val failed = mutable.LinkedHashMap.empty[String, Throwable]

  /** Notes the rules that this thread runs meanwhile, unless another log is watching from within. */
  def watch[A](planning: => A): A = {
    val outer = RuleLog.current
    RuleLog.ofThread.set(Some(this))
    try planning
    finally RuleLog.ofThread.set(outer)
  }

  def hasFired(rule: PlanRule[_]): Boolean = fired(rule.name)

  /** The first failure of each optional rule that had one, by the rule's name. */
  def failures: Seq[(String, Throwable)] = failed.toSeq

  private[rules] def noteFired(rule: PlanRule[_]): Unit = fired += rule.name

  private[rules] def noteFailure(rule: PlanRule[_], failure: Throwable): Unit =
    failed.getOrElseUpdate(rule.name, failure)
}

object RuleLog {
  private val ofThread = ThreadLocal.withInitial(() => Option.empty[RuleLog])

  private[rules] def current: Option[RuleLog] = ofThread.get

  /** For the plans of samples, whose rules are not the job's. */
  def unwatched[A](planning: => A): A = new RuleLog().watch(planning)
}
