package carpool.spark.night

import scala.collection.mutable
import scala.concurrent.duration._
import scala.jdk.CollectionConverters._
import scala.jdk.DurationConverters._
import scala.jdk.OptionConverters._

import carpool.metadata.jobs.JobRecord
import carpool.metadata.jobs.JobRecord.State
import carpool.metadata.journal.Recomputation
import carpool.node.client.OutputAudit
import carpool.node.client.OutputAudit.{Cause, Loss}

/**
 * The leader's watch over complete jobs' outputs, whether or not a client waits for their night. A
 * lost one is made again at once, if that gives the same bytes. Until it is back, the job's record
 * says that it is missing, and so its night is not complete. See journal/lost-outputs.md.
 *
 * For one thread. Every method blocks.
 */
private[spark] final class OutputWatch(podContext: NightContext, limits: OutputWatch.Limits) {
  import OutputWatch._
  import podContext.pool

  private val journal = pool.journal
  private val missingSince = mutable.Map.empty[RunKey, Deadline]
  private val recomputations = mutable.Map.empty[RunKey, Int].withDefaultValue(0)
  private var watchedNights = Set.empty[String]
  private var nextAudit = Deadline.now

  def look(): Unit = {
    val all = journal.jobs.asScala.toSeq
    val open = all.filterNot(_.state.finished)
    val openNights = open.map(_.night).toSet
    val needed = open.flatMap(_.job.needs.values.asScala).toSet
    // Two pods can each commit a night's last job, and then neither has checked the others.
    val hasEnded = (watchedNights -- openNights).filter(id => all.count(_.night == id) > 1)
    watchedNights = openNights
    val (awaited, delivered) = all.filter(isSettled).partition { job =>
      openNights(job.night) || hasEnded(job.night) || needed(job.job.name) ||
      job.missingOutput != null
    }
    if (awaited.nonEmpty || delivered.nonEmpty) {
      val live = pool.membership.live
      def isSuspect(job: JobRecord) =
        job.missingOutput != null || OutputAudit.hasFileWithoutHolder(job, live)
      val isAuditDue = nextAudit.isOverdue() || hasEnded.nonEmpty
      if (isAuditDue) nextAudit = limits.betweenAudits.fromNow
      val asked = awaited.filter(isAuditDue || isSuspect(_))
      val askedToo = ofLastNight(delivered.filter(job => isSuspect(job) && isPlainSql(job)))
      val losses = findLosses(podContext, asked ++ askedToo, live)
      missingSince.filterInPlace((run, _) => losses.contains(run.job))
      for (job <- asked) {
        val loss = losses.get(job.job.name)
        if (loss.isEmpty == (job.missingOutput != null)) note(podContext, job, loss)
        loss.foreach(recover(job, _, mayGiveUp = !openNights(job.night)))
      }
      for (job <- askedToo; loss <- losses.get(job.job.name)) recover(job, loss, mayGiveUp = false)
    }
  }

  /** A night that has succeeded stays so. Its SQL jobs have no side effects, so they may run again. */
  private def ofLastNight(jobs: Seq[JobRecord]): Seq[JobRecord] =
    if (jobs.isEmpty) Nil
    else journal.lastNight.toScala.toSeq.flatMap(last => jobs.filter(_.night == last.id))

  private def jobThatNeeds(name: String): Option[String] = journal.jobs.asScala
    .find(other => !other.state.finished && other.job.needs.containsValue(name))
    .map(_.job.name)

  private def recover(seen: JobRecord, loss: Loss, mayGiveUp: Boolean): Unit = {
    val run = RunKey(seen.job.name, seen.firstNight)
    val missingFor = Deadline.now - missingSince.getOrElseUpdate(run, Deadline.now)
    val isCertain = loss.cause == Cause.DENIED ||
      missingFor >= limits.grace && podContext.attempt.ageNanos >= limits.graceAtStart.toNanos
    for (job <- journal.job(run.job).toScala if isCertain && isStillAs(seen)(job)) {
      val obstacle =
        if (loss.cause == Cause.NO_ANSWER) Some("they may still have it, but do not answer")
        else if (recomputations(run) >= MaxRecomputations) Some("making it again has failed")
        else Recomputation.obstacle(pool, job).toScala
      val what = Recomputation.describeLoss(pool.spec, loss.file)
      obstacle match {
        case None =>
          if (journal.recompute(job)) {
            recomputations(run) += 1
            val need = jobThatNeeds(run.job).fold("")(name => s"$name needs it, and ")
            journal.logs.append(run.job, s"its output is being made again: $need$what")
          }
        case Some(why) =>
          if (mayGiveUp && missingFor >= limits.waitForHolders)
            journal.noteLostOutput(job, s"$what, and $why")
      }
    }
  }
}

private[spark] object OutputWatch {

  /**
   * @param grace for holders that are down, in case they have only lost their sessions
   * @param graceAtStart from the driver's start, since the pool's nodes may be starting too
   * @param waitForHolders before a night fails for an output that cannot be made again
   */
  final case class Limits(
      betweenAudits: FiniteDuration = 30.seconds,
      grace: FiniteDuration = 4.seconds,
      graceAtStart: FiniteDuration = 20.seconds,
      waitForHolders: FiniteDuration = 1.minute
  )

  private final case class RunKey(job: String, firstNight: String)

  private val MaxRecomputations = 3
  private val Patience = 5.seconds

  /** Blocks. Call it before a job's commit: if that ends its night, the night's outputs are checked. */
  def checkIfLast(podContext: NightContext, name: String, night: String): Unit = {
    val others =
      podContext.pool.journal.jobs.asScala.toSeq.filter(it =>
        it.night == night && it.job.name != name
      )
    if (others.nonEmpty && others.forall(_.state == State.COMPLETE)) {
      val asked = others.filter(job => isSettled(job) && job.missingOutput == null)
      val losses = findLosses(podContext, asked, podContext.pool.membership.live)
      for (job <- asked; loss <- losses.get(job.job.name)) note(podContext, job, Some(loss))
    }
  }

  private def findLosses(
      podContext: NightContext,
      jobs: Seq[JobRecord],
      live: java.util.Set[Integer]
  ): Map[String, Loss] =
    OutputAudit.findLosses(podContext.store, jobs.asJava, live, Patience.toJava).asScala.toMap

  private def note(podContext: NightContext, job: JobRecord, loss: Option[Loss]): Unit = {
    val what = loss.map(it => Recomputation.describeLoss(podContext.pool.spec, it.file))
    podContext.pool.journal.noteMissingOutput(job, what.orNull)
  }

  /** Complete, not being made again, and not given up. */
  private def isSettled(job: JobRecord): Boolean =
    job.state == State.COMPLETE && job.runState == State.COMPLETE &&
      job.recomputation != Recomputation.LOST

  private def isStillAs(seen: JobRecord)(job: JobRecord): Boolean =
    isSettled(job) && job.isSameRunAs(seen) && job.output == seen.output

  private def isPlainSql(job: JobRecord): Boolean = !job.job.mayRunUsersCode
}
