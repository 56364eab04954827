package carpool.spark.plan.rules

import org.apache.spark.sql.internal.SQLConf

/**
 * An entry in the list of rules, `plan.jobs.PlanRules`.
 *
 * @param name what users see in `explain`, and give to [[DisabledRules]]
 * @param isRequired whether a job may be wrong, or may not run, without it. Such a rule cannot be turned
 *   off, and its failure is the job's.
 * @param code of the type that the rule's phase calls
 */
final case class PlanRule[Code](
    name: String,
    isRequired: Boolean,
    effect: PlanRule.Effect,
    code: Code
) {
  def changesBytes: Boolean = effect == PlanRule.ChangesBytes

  def isOn(conf: SQLConf): Boolean = isRequired || !DisabledRules.in(conf).contains(name)
}

object PlanRule {
  sealed trait Effect

  /**
   * The rule may move rows to other files or places, and so break ties and round sums otherwise. It may go
   * only by what the reference knows too, and a change to it needs a new number in `PlanRevisions`.
   */
  case object ChangesBytes extends Effect

  /** An output has the same bytes with the rule and without it. */
  case object KeepsBytes extends Effect

  def required[Code](name: String, effect: Effect, code: Code): PlanRule[Code] =
    PlanRule(name, isRequired = true, effect, code)

  def optional[Code](name: String, effect: Effect, code: Code): PlanRule[Code] =
    PlanRule(name, isRequired = false, effect, code)
}

/** The setting with which a job turns optional rules off. */
object DisabledRules {
  val Key = "spark.carpool.disabledRules"

  /** Their names, in alphabetical order. */
  def in(conf: SQLConf): Seq[String] =
    conf.getConfString(Key, "").split(',').map(_.trim).filter(_.nonEmpty).distinct.sorted.toSeq
}
