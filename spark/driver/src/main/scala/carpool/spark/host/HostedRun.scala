package carpool.spark.host

import scala.concurrent.{Future, Promise}

import carpool.link.Digest
import carpool.metadata.jobs.{Decisions, Output}
import carpool.metadata.metrics.StageReport
import carpool.shuffle.health.{Setback, StageFailure}
import carpool.shuffle.health.StageFailure.FailureKind
import carpool.spark.stage.{Run, StageOptions, StageRuns}

/** One try at a job that finds its stages as it runs, and hands them to a [[PodHost]]. */
private[spark] abstract class HostedRun(
    podContext: HostContext,
    runs: StageRuns,
    name: String,
    decided: Decisions,
    stageOptions: StageOptions,
    mayResume: Boolean = true
) extends Run {
  private val result = Promise[Output]()
  protected val host =
    new PodHost(podContext, runs, name, decided, stageOptions, mayResume, abandon)
  private var unused = Seq.empty[Digest]

  /** Ends this try, all of whose work is void. */
  protected def abandon(void: StageFailure): Unit = result.tryFailure(void)

  /** Blocks, on a thread of its own, until the whole job is done. */
  protected def work(): Output

  /** Throws if the job has been cancelled, or has failed. */
  protected def requireWanted(): Unit = output.value.foreach(_.get)

  /** What it has yet to do is known only to itself. */
  def stagesDone: Double = host.stagesDone

  override def output: Future[Output] = result.future

  override def start(): Unit = result.completeWith(podContext.background(work()))

  override def progress: String = host.progress

  override def cancel(): Unit =
    result.tryFailure(new StageFailure(FailureKind.FINAL, "the job was replaced"))

  override def takePrinted(): Seq[String] = Nil

  override def isRepeatable: Boolean = host.isRepeatable

  override def evictionNotes: Seq[String] = host.evictionNotes

  override def takeSetbacks(): Seq[Setback] = host.takeSetbacks()

  override def partsAdopted: Int = host.partsAdopted

  override def close(keepData: Boolean): Seq[StageReport] = {
    val (reports, released) = host.close(keepData)
    unused = released
    reports
  }

  override def deleteData(): Unit = runs.delete(unused)
}
