package carpool.spark.stage

import scala.jdk.CollectionConverters._

import carpool.metadata.jobs.Output
import carpool.spark.plan.Stage
import org.apache.spark.sql.execution.LimitExec
import org.apache.spark.sql.execution.aggregate.BaseAggregateExec

/** How large the output is likely to be that a job writes straight from a stage's rows. */
private[spark] sealed trait ExpectedOutput {
  def bytes(stageBytes: Double): Double
}

private[spark] object ExpectedOutput {
  final case class AsLastTime(lastBytes: Long) extends ExpectedOutput {
    override def bytes(stageBytes: Double): Double = lastBytes.toDouble
  }

  final case class PartOfStage(part: Double) extends ExpectedOutput {
    override def bytes(stageBytes: Double): Double = stageBytes * part
  }

  /** Taking a small output for large costs some maps. The opposite sends all rows twice. */
  val Unknown: ExpectedOutput = PartOfStage(1)

  /**
   * None unless `last`, a job's last stage, reads `stage`. A sample of chunks can't tell what a
   * reducer's filter leaves, because the reducer would see only some of each key's rows. So without
   * an earlier output, only an aggregate or a limit is taken to make the output small.
   */
  def of(stage: Stage, last: Stage, earlier: Option[Output]): Option[ExpectedOutput] =
    Option.when(last.scans.isEmpty && last.inputs.exists(_.id == stage.id)) {
      def shrinks = last.plan.exists {
        case _: BaseAggregateExec | _: LimitExec => true
        case _ => false
      }
      earlier
        .map(output => AsLastTime(output.files.asScala.map(_.bytes).sum))
        .getOrElse(if (shrinks) PartOfStage(0.1) else Unknown)
    }
}
