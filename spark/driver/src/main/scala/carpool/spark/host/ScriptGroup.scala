package carpool.spark.host

import scala.collection.mutable
import scala.concurrent.duration._
import scala.jdk.CollectionConverters._

import carpool.link.Digest
import carpool.metadata.jobs.{ApplicationSpec, Decisions, Job, Redactor, SparkSettings}
import carpool.spark.plan.Stage
import carpool.spark.plan.portable.ForeseenScan
import carpool.spark.program.protocol.{Peers, PeerScript}

/**
 * Scripts on a lake's cache that were admitted together, and of which any can plan the others'
 * queries. It collects the forecast of their shuffles, and holds each shared stage for the scripts that
 * have yet to read it. See journal/scripts-that-share.md. Thread-safe.
 *
 * @param maxWait how long the forecast waits for previews once none is left to hand out
 */
private[spark] final class ScriptGroup(
    maxWait: FiniteDuration = ScriptGroup.MaxWait
) {
  private val members = mutable.LinkedHashMap.empty[String, Member]
  private val foreseen = mutable.SortedMap.empty[String, Seq[ForeseenScan]]

  /** By job, the member that is planning its script. */
  private val previewers = mutable.Map.empty[String, Member]
  private var deadline = Option.empty[Deadline]

  /** It never changes once anyone has seen it, or two scripts would arrive at different stages. */
  private var complete = Option.empty[Seq[ForeseenScan]]
  private val stages = mutable.Map.empty[Digest, Stage]

  /** @param hold keeps a stage until the script's job ends. */
  def join(script: PeerScript, hold: Stage => Unit): Member = synchronized {
    members(script.job) = new Member(script, hold)
    members(script.job)
  }

  final class Member private[ScriptGroup] (val script: PeerScript, val hold: Stage => Unit)
      extends Peers {
    override def nextToForesee(): Option[PeerScript] = ScriptGroup.this.synchronized {
      val open = members.keys.find(job => !foreseen.contains(job) && !previewers.contains(job))
      open.filter(_ => complete.isEmpty).map { job =>
        previewers(job) = this
        members(job).script
      }
    }

    override def foresaw(job: String, scans: Seq[ForeseenScan]): Unit =
      ScriptGroup.this.synchronized {
        previewers -= job
        foreseen(job) = scans
        ScriptGroup.this.notifyAll()
      }

    override def forecast(): Option[Seq[ForeseenScan]] = ScriptGroup.this.synchronized {
      if (deadline.isEmpty) deadline = Some(maxWait.fromNow)
      if (complete.isEmpty && previewers.nonEmpty) ScriptGroup.this.wait(ScriptGroup.PollMillis)
      if (complete.isEmpty && (previewers.isEmpty || deadline.get.isOverdue()))
        complete = Some(foreseen.values.flatten.toList)
      complete
    }

    override def share(stage: Stage, jobs: Seq[String]): Stage = {
      val (shared, readers) = ScriptGroup.this.synchronized {
        stages.getOrElseUpdate(stage.id, stage) -> (this +: jobs.flatMap(members.get)).distinct
      }
      readers.foreach(_.hold(shared))
      shared
    }

    /** A preview that it has not finished is not handed on, since that may be what killed it. */
    def leave(): Unit = ScriptGroup.this.synchronized {
      members -= script.job
      for ((job, previewer) <- previewers.toSeq if previewer eq this) foresaw(job, Nil)
    }
  }
}

private[spark] object ScriptGroup {

  /** A preview copies the tables that the cache lacks, which may take far longer. */
  private val MaxWait = 2.minutes
  private val PollMillis = 200L

  /**
   * By job, a group for each script that lists tables for the cache.
   *
   * @param mayShare if false, each is in a group of its own
   */
  def of(jobs: Seq[(Job, Decisions)], mayShare: Boolean): Map[String, ScriptGroup] = {
    val groups = mutable.Map.empty[Any, ScriptGroup]
    jobs.collect {
      case (job, decided) if usesTheCache(job) =>
        val salt = s"${decided.salt} scripts ${if (mayShare) "" else job.name}"
        val classPath = ProcessKind.classPathOf(job.files.asScala.toSeq)
        // A preview may log the script's text, and a job's log is rid of only its own passwords.
        val kind = (salt, job.settings, classPath, Redactor.of(job).secrets.asScala.toSet)
        job.name -> groups.getOrElseUpdate(kind, new ScriptGroup)
    }.toMap
  }

  private def usesTheCache(job: Job) =
    job.settings.containsKey(SparkSettings.CACHE) &&
      ApplicationSpec.of(job).form == ApplicationSpec.Form.SQL
}
