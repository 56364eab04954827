package carpool.spark.program.protocol

import scala.concurrent.Future

import carpool.link.Digest
import carpool.metadata.catalog.Table
import carpool.metadata.metrics.ActionCost
import carpool.metadata.spec.StoredFile
import carpool.spark.plan.Stage
import carpool.spark.task.BlockSource
import org.apache.spark.scheduler.carpool.ExecutorNeed

/** Runs an application's stages. Every method may block, and is called from many threads. */
trait Host {

  /** The table as this host's tasks should read it. */
  def view(table: Table): Table

  /** How a task reads one of the job's own files. */
  def source(file: StoredFile): BlockSource

  /** Each claim is followed by at most one release. */
  def claim(stage: Stage): Unit
  def release(stage: Stage): Unit

  /** A claim that asks for the stage's kept runs to be sorted. False if it will have none. */
  def claimSorted(stage: Stage): Boolean = {
    claim(stage)
    false
  }

  /** Whether it would try coding for a shuffle of a table of that size. */
  def mayCode(tableBytes: Long): Boolean = false

  /** Lets the nodes evict the rows of a claimed stage. They are made again if they are needed. */
  def demote(stage: Stage): Unit

  /** See the [[Request]]s of these names. Those that wait throw once `cancelled` completes. */
  def run(stage: Stage, mostBytes: Long, cancelled: Future[Unit]): Long
  def stretch(stage: Stage, from: Long): Array[Byte]
  def stow(bytes: Array[Byte]): BlockSource
  def publish(stage: Stage, cancelled: Future[Unit]): Seq[StoredFile]

  /** See [[Request.MissingChunks]]. */
  def missingChunks: Set[Digest] = Set.empty

  /** See [[Request.SavesSent]]. */
  def savesSent(totalBytes: Long): Unit = ()

  /** By input, the memos of a stage that has run. None if it left no map outputs. */
  def memos(stage: Stage): Seq[Array[Byte]]

  /** What one run of each map has taken, for a stage that has run. */
  def cpuSeconds(stage: Stage): Double = 0

  /** What the stage, which has just run, and those before it have cost that no other action has had. */
  def takeCost(last: Stage): ActionCost = ActionCost.NONE

  /** Blocks unless this host may still act for the program. One that has been replaced ends here. */
  def requireInCharge(): Unit = ()

  /** The host runs `step` once the stage's inputs are ready, and before any of its tasks starts. */
  def beforeTasksOf(stage: Stage)(step: () => Unit): Unit = ()

  /** Blocks until no task of an earlier driver's can be running. */
  def awaitEarlierTasks(): Unit = ()

  /** Of those stages that have finished. */
  def finishedRows(stages: Seq[Stage]): Map[Stage, FinishedRows] = Map.empty

  /**
   * The claimed stage has finished under an earlier driver.
   *
   * @param mayDiffer whether it could give other rows if they are lost. All work is then void.
   */
  def inherit(stage: Stage, rows: FinishedRows, mayDiffer: Boolean): Unit = ()

  /** What has become of the static fields in those executors of a jar. */
  def stateOf(need: ExecutorNeed): ExecutorNeed.State = ExecutorNeed.Stateless

  /** Ends this try, with a failure that the program cannot catch. A restartable one starts again. */
  def abandon(why: String): Unit = ()

  /** Whether any stage so far is known not to be deterministic. */
  def hasVaried: Boolean = false

  /** Some lines for the job's log. */
  def log(lines: String): Unit
}
