package carpool.spark.night

import scala.jdk.CollectionConverters._

import carpool.metadata.jobs.JobRecord
import carpool.metadata.jobs.JobRecord.State
import carpool.metadata.metrics.StageReport

/** What a change to a job's record means, in lines for the job's log. */
private[spark] object Events {
  def between(before: JobRecord, after: JobRecord): Seq[String] = {
    val stages = if (after.stages == before.stages) Nil else after.stages.asScala.map(describe)
    val notes = after.notes.asScala.diff(before.notes.asScala)
    val state = Option.when(after.state != before.state)(after.state).map {
      case State.FAILED if before.recomputation.isUnderWay =>
        s"its output could not be made again: ${after.error}"
      case State.RUNNING => s"started in pod ${after.posting.pod}, for night ${after.night}"
      case State.QUEUED => "queued again"
      case State.FAILED | State.CANCELLED => s"${after.state.word}: ${after.error}"
      case State.COMPLETE =>
        val files = after.output.files.asScala
        s"complete: ${files.map(_.rows).sum} rows in ${files.size} files"
    }
    (stages ++ notes ++ state).toSeq
  }

  /** For a job that a new driver found running. Its record does not change. */
  def restarted(pod: Int): String =
    s"restarted by a new driver in pod $pod, because the driver that ran it was lost"

  def moved(fromPod: Int, toPod: Int): String =
    s"moved to pod $toPod to be restarted, because pod $fromPod has failed"

  private def describe(stage: StageReport) =
    f"stage ${stage.description}: r=${stage.coding}, ${stage.seconds}%.1f s, " +
      s"${stage.figures.shuffleBytes} bytes shuffled"
}
