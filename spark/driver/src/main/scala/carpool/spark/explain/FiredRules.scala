package carpool.spark.explain

import scala.jdk.CollectionConverters._

import carpool.metadata.journal.Forecast
import carpool.metadata.spec.StoredFile
import carpool.spark.plan.{Binder, Stage, StageRules}
import carpool.spark.plan.jobs.PlanRules
import carpool.spark.plan.rules.RuleLog
import carpool.spark.task.BlockSource

/** Says which planning rules changed a job's plan. */
private object FiredRules {

  /** @param log has watched the planning that gave `last` */
  def of(last: Stage, log: RuleLog): Forecast.Rules = {
    log.watch(last.lineage.foreach(_.bind(WithoutRows).unpersistBroadcasts()))
    val fired = PlanRules.All.filter(log.hasFired).map { rule =>
      new Forecast.Rule(rule.name, rule.isRequired, rule.changesBytes)
    }
    val failures = log.failures.map { case (rule, failure) =>
      s"Warning: the rule $rule failed, so the job is planned without it: $failure"
    }
    new Forecast.Rules(fired.asJava, failures.asJava)
  }

  /** The last phase runs as a stage is bound. It looks at no row, so the stage is given none. */
  private object WithoutRows extends Binder {
    override def rules: StageRules = PlanRules
    override def chunk(file: StoredFile): BlockSource = Sampling.Skipped
    override def partition(stage: Stage, partition: Int): BlockSource = Sampling.Skipped
    override def fetch(stage: Stage): Array[Byte] = Array.emptyByteArray
    override def writesFiles: Boolean = true
  }
}
