package carpool.spark.driver

import scala.concurrent.{Future, Promise}

import carpool.link.Digest
import carpool.pool.{Decisions, Output, StageReport}
import carpool.shuffle.health.StageFailure
import carpool.shuffle.health.StageFailure.Blame

/** One try at a job that finds its stages as it runs, and hands them to a [[PodHost]]. */
private abstract class HostedRun(
    cluster: HostContext,
    runs: StageRuns,
    name: String,
    decided: Decisions,
    tactics: Tactics,
    mayResume: Boolean = true
) extends Run {
  private val result = Promise[Output]()
  protected val host = new PodHost(cluster, runs, name, decided, tactics, mayResume, abandon)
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

  override def start(): Unit = result.completeWith(cluster.background(work()))

  override def progress: String = host.progress

  override def cancel(): Unit =
    result.tryFailure(new StageFailure(Blame.FINAL, "the job was replaced"))

  override def takePrinted(): Seq[String] = Nil

  override def isRepeatable: Boolean = host.isRepeatable

  override def evictionNotes: Seq[String] = host.evictionNotes

  override def close(keepData: Boolean): Seq[StageReport] = {
    val (reports, released) = host.close(keepData)
    unused = released
    reports
  }

  override def deleteData(): Unit = runs.delete(unused)
}
