package carpool.spark.host

import scala.concurrent.duration._
import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._
import scala.util.Try

import carpool.metadata.common.UserError
import carpool.metadata.jobs.{ApplicationSpec, Job, JobRecord, ProgramState, Redactor}
import carpool.metadata.jobs.JobRecord.State
import carpool.metadata.membership.DriverAddress
import carpool.node.process.FenceCommand
import carpool.spark.commit.WriteRecorder
import carpool.spark.program.compat.TryLease
import carpool.spark.program.protocol.JobFileSystems
import carpool.spark.stage.ReplicaLocator
import org.apache.hadoop.fs.Path
import org.apache.spark.internal.Logging

/**
 * A driver's side of the rule that a program which has begun is not started again, unless its
 * user allows it. See journal/restarting-programs.md.
 */
private[spark] final class ProgramTries(podContext: HostContext) extends Logging {
  private val here =
    new ProgramState.Site(podContext.podId, podContext.home.fold(DriverAddress.CREW)(_.id))

  /**
   * Blocks until an earlier try on another node must have stopped itself. That node may be cut off
   * rather than dead. One on this node was killed with its driver.
   */
  def awaitEarlierTry(record: JobRecord)(requireWanted: => Unit): Unit =
    for (site <- Option(record.program.runningAt) if site != here) {
      val deposedFor =
        if (site.pod == here.pod) podContext.attempt.ageNanos.nanos else Duration.Zero
      val deadline = (TryLease.StoppedAfter - deposedFor).fromNow
      while (deadline.hasTimeLeft() && !ApplicationSpec.isServer(record.job)) {
        requireWanted
        Thread.sleep(200)
      }
    }

  /**
   * Blocks. The earlier try, or one of its tasks, may be frozen on any node of its pod that is down,
   * and would write again when it woke.
   */
  def fenceEarlierTry(record: JobRecord): Unit = for {
    command <- FenceCommand.ofThisPool.toScala if !ApplicationSpec.isServer(record.job)
    site <- Option(record.program.runningAt) if ProgramTries.mayStart(record)
    live = podContext.pool.membership.live
    node <- podContext.pool.spec.nodesOf(site.pod).asScala if !live.contains(node.id)
  } command.switchOff(node)

  /**
   * Blocks. Deposes the job's earlier tries, and decides in the same transaction whether it may
   * start. So no write can slip in between. If a later night has joined the job, and runs the jobs
   * that it needs again, it goes back to wait for those.
   *
   * @param isRemote whether its process is on another machine than this driver
   * @return the state that it found
   */
  def begin(run: JobRecord, tryId: String, isRemote: Boolean): ProgramState = {
    val site = if (isRemote) new ProgramState.Site(here.pod, ProgramTries.AnotherMachine) else here
    var found = ProgramState.NONE
    var mustWait = false
    val isOurs = podContext.attempt.update(
      run,
      now => {
        found = now.program
        if (now.state.finished || !now.posting.hasPod) throw new ProgramTries.Superseded
        if (!ProgramTries.mayStart(now)) throw new UserError(ProgramTries.NotRestarted)
        mustWait = !now.neededRuns.isEmpty
        if (mustWait) now.awaitingItsNeeds.withProgram(found.beginTry(null, found.runningAt))
        else now.withProgram(found.beginTry(tryId, site))
      }
    )
    if (!isOurs || mustWait) throw new ProgramTries.Superseded
    found
  }

  /**
   * Blocks. Undoes any save that the job's last try was committing, so that nobody who learns of the
   * job's end finds a part of it. Call it once that try has ended or cannot go on. It gives up on a file
   * system that only the program can reach, or that does not answer: the next use then undoes the save.
   *
   * @param tryId that try's, since a later try's saves must be left alone
   */
  def undoUnfinishedSaves(job: Job, tryId: String): Unit = {
    val folders =
      Try(podContext.pool.journal.job(job.name).get.program.stagingFolders.asScala.toSeq)
        .getOrElse(Nil)
        .map(new Path(_))
        .filter(_.getName.startsWith(WriteRecorder.stagingPrefixOf(tryId)))
    val fileSystems = new JobFileSystems(
      job,
      podContext.session.sparkContext.hadoopConfiguration,
      (file, copy) => podContext.store.download(new ReplicaLocator(podContext).of(file), copy)
    )
    def warn(text: String): Unit = {
      val shown = Redactor.of(job).redact(text)
      logWarning(s"job=${job.name} $shown")
      Try(podContext.pool.journal.logs.append(job.name, shown))
    }
    new SaveUndo(folder => fileSystems.using(folder), warn).run(folders)
  }

  /** The same for a try that an earlier driver ran. A driver that has itself been deposed throws. */
  def undoSavesOfLostTry(record: JobRecord): Unit =
    for (tryId <- Option(record.program.tryId) if !record.program.stagingFolders.isEmpty) {
      if (podContext.attempt.update(record, now => now))
        undoUnfinishedSaves(record.job, tryId)
    }
}

private[spark] object ProgramTries {
  val NotRestarted = "its driver or its node was lost, and it was not started again."

  /** No driver has this for its node, so every later driver waits until such a try has stopped. */
  private val AnotherMachine = -2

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
    val program = record.program.withInterrupted(isFault)
    record
      .withState(State.FAILED)
      .withError(program.explain(reason, record.job.name, record.identity))
      .withProgram(program)
  }
}
