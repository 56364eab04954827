package carpool.spark.night

import scala.jdk.CollectionConverters._

import carpool.metadata.jobs.JobRecord
import carpool.metadata.jobs.JobRecord.State
import carpool.metadata.journal.Journal

/** Holds back the jobs that need other jobs' outputs, and fails those that will never get them. */
private[spark] final class DependencyGate(journal: Journal) {

  /** Blocks. The unfinished jobs, but for those that must still wait. */
  def openJobs(): Seq[JobRecord] = {
    val all = journal.jobs.asScala.toSeq
    val byName = all.map(record => record.job.name -> record).toMap
    all.filterNot(_.runState.finished).filter { record =>
      val needed = record.job.needs.asScala.values.toSeq.sorted.map(byName)
      record.posting.hasPod || needed.isEmpty || mayPass(record, needed)
    }
  }

  private def mayPass(record: JobRecord, needed: Seq[JobRecord]): Boolean = {
    val obstacles = needed.collect {
      case other if other.state == State.CANCELLED => other -> "was cancelled"
      case other if other.state == State.FAILED => other -> "failed"
    }
    obstacles.headOption.foreach { case (other, fate) =>
      journal.fail(record, s"it needs the output of ${other.job.name}, which $fate")
    }
    val isReady = obstacles.isEmpty && needed.forall(_.runState == State.COMPLETE)
    // If a complete program must run anew, the change to its record brings another look.
    if (isReady && record.job.isProgram && record.state == State.QUEUED && record.hasCompleted) {
      journal.resolvePendingKeep(record.job.name)
      false
    } else isReady
  }
}
