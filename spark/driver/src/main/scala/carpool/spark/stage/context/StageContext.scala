package carpool.spark.stage.context

import carpool.metadata.catalog.Table
import carpool.metadata.index.{RunGenerations, TableIndex}
import carpool.metadata.jobs.Redactor
import carpool.metadata.spec.{NodeSpec, PoolSpec}
import carpool.shuffle.health.NodeTracker
import org.apache.spark.scheduler.carpool.CoreClaim
import org.apache.spark.sql.SparkSession

/**
 * All that is needed to run stages in one pod. Stage code reaches executors, ZooKeeper and the store
 * only through [[tasks]], [[stageJournal]] and [[files]], so a test can replace each of them.
 */
trait StageContext extends Timers {
  def podId: Int

  /** From any thread. The latest that the driver knows. */
  def spec: PoolSpec

  /** From any thread. The pod's nodes, which change as nodes are added and retired. */
  def nodes: Seq[NodeSpec]

  final def cores: Int = nodes.map(_.cores).sum

  /** On the loop. What each task has for its rows while all cores are busy, on the poorest node. */
  final def taskMemoryBytes: Long = {
    val fraction = session.sparkContext.getConf.getDouble("spark.memory.fraction", 0.6)
    val heapBytes = nodes.map { node =>
      pod.heaps.bytes(node.id) / (if (pod.sharesAnExecutor) cores else node.cores)
    }
    heapBytes.filter(_ > 0).minOption.fold(Long.MaxValue)(least => (least * fraction).toLong)
  }

  /** The node that the driver runs on. A driver with a shared executor has none. */
  def home: Option[NodeSpec]

  /** The table with this pod's holders. If the pod does not store it, its nodes fetch the chunks. */
  final def viewOf(table: Table): Table = table.inPod(spec, podId).orElse(table)

  /** Blocks. The table as the catalog has it now, which may be newer than a night's snapshot. */
  def latestTable(name: String): Option[Table]

  def runGenerations: RunGenerations

  /** Blocks. Tells the register the width that an index's stripes have been given. */
  def freezeStripes(index: TableIndex, shift: Int): Unit = ()

  /** Blocks. Tells the register the cuts of hot keys that an index has been given. */
  def freezeCuts(index: TableIndex): Unit = ()

  /** Blocks. Tells the register how large one copy of an index is. */
  def noteIndexSize(index: TableIndex, bytes: Long): Unit = ()

  /** Which nodes are available, and calls to their daemons. */
  def pod: NodeTracker

  /** May block. Brings `pod.pairs` up to date, which must be done before a stage is bound. */
  def refreshPairs(): Unit

  def hasMulticast: Boolean

  /** For planning. Tasks are started through [[tasks]]. */
  def session: SparkSession

  /** Those of the pod's unfinished jobs. Tasks carry them, so that executors can hide them. */
  @volatile var passwords: Redactor = Redactor.NONE

  /** Those of the pod's unfinished jobs, by their names. */
  @volatile var claims: Map[String, CoreClaim] = Map.empty

  /** A stage that several jobs share has the claim of the most urgent. */
  final def claimOf(jobs: Seq[String]): CoreClaim =
    jobs.flatMap(claims.get).maxByOption(_.priority).getOrElse(CoreClaim.OfNoJob).copy(jobs = jobs)

  private[spark] val missingBlobs = new MissingBlobs

  def tasks: TaskLauncher
  def stageJournal: StageJournal
  def files: StageFiles
}
