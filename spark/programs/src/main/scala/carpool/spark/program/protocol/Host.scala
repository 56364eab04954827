package carpool.spark.program.protocol

import scala.concurrent.Future

import carpool.link.Digest
import carpool.metadata.catalog.Table
import carpool.metadata.spec.StoredFile
import carpool.spark.plan.Stage
import carpool.spark.task.BlockSource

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

  /** Lets the nodes evict the rows of a claimed stage. They are made again if they are needed. */
  def demote(stage: Stage): Unit

  /** See the [[Request]]s of these names. Those that wait throw once `cancelled` completes. */
  def run(stage: Stage, mostBytes: Long, cancelled: Future[Unit]): Long
  def stretch(stage: Stage, from: Long): Array[Byte]
  def stow(bytes: Array[Byte]): BlockSource
  def publish(stage: Stage, cancelled: Future[Unit]): Seq[StoredFile]

  /** See [[Request.TakeLease]]. Closing it does not block. */
  def lease(): AutoCloseable

  /** See [[Request.MissingChunks]]. */
  def missingChunks: Set[Digest] = Set.empty

  /** See [[Request.SavesSent]]. */
  def savesSent(totalBytes: Long): Unit = ()

  /** By input, the memos of a stage that has run. None if it left no map outputs. */
  def memos(stage: Stage): Seq[Array[Byte]]

  /** What one run of each map has taken, for a stage that has run. */
  def cpuSeconds(stage: Stage): Double = 0

  /** Some lines for the job's log. */
  def log(lines: String): Unit
}
