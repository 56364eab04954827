package carpool.spark.driver

import scala.concurrent.duration._

import carpool.pool._
import carpool.pool.JobRecord.State
import carpool.pool.jobs.ProgramState
import carpool.spark.programs.TryLease

/**
 * A driver's side of the rule that a program which has begun is not started again, unless its
 * user allows it. See journal/restarting-programs.md.
 */
private final class ProgramTries(cluster: Cluster) {
  private val here =
    new ProgramState.Site(cluster.podId, cluster.driver.home.fold(DriverAddress.CREW)(_.id))

  /**
   * Blocks until an earlier try on another node must have stopped itself. That node may be cut off
   * rather than dead. One on this node was killed with its driver.
   */
  def awaitEarlierTry(record: JobRecord)(requireWanted: => Unit): Unit =
    for (site <- Option(record.program.runningAt) if site != here) {
      val deposedFor = if (site.pod == here.pod) cluster.attempt.ageNanos.nanos else Duration.Zero
      val deadline = (TryLease.StoppedAfter - deposedFor).fromNow
      while (deadline.hasTimeLeft() && !ApplicationSpec.isServer(record.job)) {
        requireWanted
        Thread.sleep(200)
      }
    }

  /**
   * Blocks. Deposes the job's earlier tries, and decides in the same transaction whether it may
   * start. So no write can slip in between. If a later night has joined the job, and runs the jobs
   * that it needs again, it goes back to wait for those.
   *
   * @return the state that it found
   */
  def begin(job: Job, tryId: String): ProgramState = {
    var found = ProgramState.NONE
    var mustWait = false
    val isOurs = cluster.attempt.update(
      job.name,
      job,
      now => {
        found = now.program
        if (now.state.finished || !now.posting.hasPod) throw new ProgramTries.Superseded
        if (!ProgramTries.mayStart(now)) throw new UserError(ProgramTries.NotRestarted)
        mustWait = !now.neededRuns.isEmpty
        if (mustWait) now.awaitingItsNeeds.withProgram(found.beginTry(null, found.runningAt))
        else now.withProgram(found.beginTry(tryId, here))
      }
    )
    if (!isOurs || mustWait) throw new ProgramTries.Superseded
    found
  }
}

private object ProgramTries {
  val NotRestarted = "its driver or its node was lost, and it was not started again."

  /** The job was cancelled or submitted anew, so what became of this try no longer matters. */
  final class Superseded extends Exception

  /** A notebooks' server repeats no statement when it starts again. */
  def mayStart(record: JobRecord): Boolean =
    record.program.mayStart || ApplicationSpec.isServer(record.job)

  /**
   * `record` as it is once it has failed. The error lists what it had written.
   *
   * @param isFault whether the pool or a node is to blame, so that the job's own work was sound
   */
  def failed(
      record: JobRecord,
      reason: String,
      isFault: Boolean
  ): JobRecord = {
    val program = record.program.withInterrupted(isFault && record.job.isProgram)
    record.withState(State.FAILED).withError(program.explain(reason)).withProgram(program)
  }
}
