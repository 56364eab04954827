package carpool.spark.reference

import java.nio.file.{Files, Path}
import java.nio.file.StandardCopyOption.REPLACE_EXISTING

import scala.collection.mutable
import scala.jdk.CollectionConverters._
import scala.util.Using

import carpool.link.Digest
import carpool.metadata.common.UserError
import carpool.metadata.jobs.{Job, PlanRevisions}
import carpool.metadata.journal.RecordedPlan
import carpool.metadata.journal.RecordedPlan.RecordedJob
import carpool.shuffle.worker.storage.Folders
import carpool.spark.{OneProcess, Reference}
import carpool.spark.hadoop.{FileSystems, RecordLimit}
import carpool.spark.load.LoadMain
import carpool.spark.load.source.Workers
import carpool.spark.plan.Stage
import carpool.spark.plan.jobs.{Choices, JobPlan}
import carpool.spark.process.CommandMain
import org.apache.spark.sql.SparkSession

/** `PLAN JOB DIR [OLD=NEW]...`: writes what a job gives, from its recorded plan and with no pool. */
object RecordedReferenceMain {
  private val MaxReaderThreads = 4

  def main(args: Array[String]): Unit = CommandMain.run {
    val plan = RecordedPlan.read(Path.of(args(0)))
    val sources = for {
      job <- plan.jobs.asScala.toSeq
      input <- job.tables.asScala
      load <- input.loads.asScala
      file <- load.source.files.asScala
    } yield file.path
    val moved = new MovedFiles(args.toSeq.drop(3), sources)
    val session = newSession()
    val scratch = Files.createTempDirectory("carpool-reference")
    val threads = Runtime.getRuntime.availableProcessors.min(MaxReaderThreads)
    try
      Using.resource(new Workers(threads)) { workers =>
        new RecordedReference(plan, session, moved, workers, scratch)
          .write(plan.job(args(1)), Files.createDirectories(Path.of(args(2))))
      }
    finally Folders.delete(scratch)
  }

  /** It opens source files as the loader does. */
  private[reference] def newSession(): SparkSession = {
    val session = OneProcess.newSession(FileSystems.Settings.map { case (key, value) =>
      s"spark.hadoop.$key" -> value
    })
    RecordLimit.install(session.sparkContext.hadoopConfiguration)
    session
  }
}

/**
 * Runs a job of a recorded plan as the [[Reference]] does, after the jobs whose outputs it reads.
 *
 * Range bounds and skew splits follow from the rows and the chunks. So they are worked out again and
 * compared with the recorded ones, which checks that part of the pool's work too.
 */
private final class RecordedReference(
    plan: RecordedPlan,
    session: SparkSession,
    moved: MovedFiles,
    workers: Workers,
    scratch: Path
) {
  private val reader = session.newSession()
  LoadMain.ReaderSettings.foreach { case (key, value) => reader.conf.set(key, value) }

  private val remade = mutable.Set.empty[String]

  /** Of a job whose logic is deterministic, it is for the caller to compare the files. */
  def write(job: RecordedJob, folder: Path): Unit = {
    PlanRevisions.otherRelease(job.choices).ifPresent { release =>
      throw new UserError(
        s"job ${job.name} was planned by $release, whose rules may write other bytes than " +
          "this release's. Use that one to replay its plan"
      )
    }
    if (job.choices.engine != Choices.Engine)
      throw new UserError(
        s"job ${job.name} ran on ${job.choices.engine}, and this Carpool has ${Choices.Engine}, " +
          "which may write other bytes. Use the release that ran it"
      )
    job.tables.asScala.flatMap(input => Option(input.outputOf)).filter(remade.add).foreach(remake)

    val inputs = new RecordedInputs(plan, job, reader, moved, workers, scratch)
    val submitted = new Job(job.name, job.kind, job.text, job.settings, inputs.shippedFiles.asJava)
    val decisions = Choices.decisions(job.choices, job.name)
    val planned = JobPlan(session, submitted, inputs.tables, _ => decisions)
    // All at once where the plan shows them, so that a missing file is found before any work.
    inputs.rebuild(
      if (planned.isRecursive) inputs.tables.flatMap(_.chunks.asScala)
      else planned.stages.lineage.flatMap(_.scans).flatMap(_.snapshot.chunks)
    )

    val bound = mutable.Map.empty[Digest, Stage.Bound]
    val reference = new Reference((chunk, _) => inputs.rebuild(Seq(chunk)), scratch) {
      override protected def bind(stage: Stage): Stage.Bound = {
        bound(stage.id) = super.bind(stage)
        bound(stage.id)
      }
    }
    val last = reference.lastStageOf(planned)
    reference.write(last, planned.format, folder)

    val chosen = Choices.of(planned, last.lineage.flatMap(s => bound.get(s.id).map(s -> _)))
    if (!planned.isRepeatable && !isAsRecorded(job, folder))
      throw new UserError(
        s"job ${job.name} cannot be reproduced, because its logic is not deterministic: it reads " +
          "the clock or draws random numbers"
      )
    job.choices.differenceFrom(chosen).ifPresent { kind =>
      throw new UserError(
        s"the source files give job ${job.name} other $kind than its plan has recorded. " +
          "Has the plan been edited, or does this release of Carpool plan the job otherwise?"
      )
    }
  }

  /** Leaves the job's files in `scratch`, under their digests. */
  private def remake(name: String): Unit = {
    val (job, folder) = (plan.job(name), Files.createTempDirectory(scratch, "output"))
    write(job, folder)
    if (!isAsRecorded(job, folder))
      throw new UserError(
        s"job $name, whose output is read as a table, gave other bytes than it did on the pool. " +
          "A script that is not deterministic, or that reads other files, would do that"
      )
    job.output.forEach { part =>
      Files.move(folder.resolve(part.name), scratch.resolve(part.digest.hex), REPLACE_EXISTING)
    }
  }

  private def isAsRecorded(job: RecordedJob, folder: Path) = job.filesThatDifferIn(folder).isEmpty
}
