package carpool.spark.host

import scala.concurrent.Future
import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._

import java.nio.file.Path

import carpool.metadata.Pool
import carpool.metadata.catalog.Table
import carpool.metadata.index.{RunGenerations, TableIndex}
import carpool.metadata.journal.Attempt
import carpool.metadata.spec.PoolSpec
import carpool.node.process.ExecutorOrders.Status
import carpool.node.store.StoreClient
import carpool.spark.stage.context.StageContext
import org.apache.spark.scheduler.carpool.ExecutorNeed

/** What hosting a program needs, besides running its stages: the pool's journal and its store. */
trait HostContext extends StageContext {
  def pool: Pool
  def poolDir: Path

  /** This driver's right to write the records of the pod's jobs. */
  def attempt: Attempt

  def store: StoreClient

  /** From any thread. */
  def nodesWithExecutors: Set[Int]

  private[spark] def programPlaces: ProgramPlaces
  private[spark] def programProcesses: ProgramProcesses

  /** See `ExecutorSets.end`. */
  private[spark] def endExecutorsOf(run: Long, awaited: Set[String]): Future[Map[String, Status]] =
    Future.successful(Map.empty)

  /** See `ExecutorSets.stateOf`. */
  private[spark] def stateOf(need: ExecutorNeed): ExecutorNeed.State = ExecutorNeed.Stateless

  /** Whether a stage of that run waits until the nodes have room for its executors. */
  private[spark] def waitsForExecutors(run: Long): Boolean = false

  /** Blocks. No shuffle can have more of the pod's disks than its tables leave. */
  final def roomBytes(): Long = {
    val own = nodes.map(_.id).toSet
    val stored = pool.catalog.tables.asScala.iterator
      .flatMap(viewOf(_).chunks.asScala)
      .distinctBy(_.digest)
      .map(chunk => chunk.bytes * chunk.holders.asScala.count(own(_)))
      .sum
    (nodes.map(_.diskBytes.toDouble).sum - stored).max(0).toLong
  }

  final override def spec: PoolSpec = pool.spec

  final override def latestTable(name: String): Option[Table] = pool.catalog.table(name).toScala

  final override def runGenerations: RunGenerations = pool.runGenerations

  final override def noteIndexSize(index: TableIndex, bytes: Long): Unit =
    pool.indexes.noteSize(index, bytes)

  final override def freezeStripes(index: TableIndex, shift: Int): Unit =
    pool.indexes.freeze(index, shift)

  final override def freezeCuts(index: TableIndex): Unit = pool.indexes.freezeCuts(index)
}
