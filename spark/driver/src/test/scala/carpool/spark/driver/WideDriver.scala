package carpool.spark.driver

import java.nio.file.{Files, Path}
import java.util.concurrent.CompletableFuture

import scala.concurrent.duration._
import scala.jdk.CollectionConverters._
import scala.util.Random

import carpool.coding.{LargeTables, Layout}
import carpool.link.{Digest, PoolSecret}
import carpool.metadata.Pool
import carpool.metadata.catalog.{Segment, Table}
import carpool.metadata.jobs.{Decisions, Job}
import carpool.metadata.spec.{NodeSpec, PoolSpec, StoredFile}
import carpool.metadata.zookeeper.EmbeddedZooKeeper
import carpool.planner.Prices
import carpool.spark.common.Settings
import carpool.spark.executors.ExecutorSets
import carpool.spark.plan.jobs.JobPlan
import org.apache.hadoop.util.ShutdownHookManager
import org.apache.spark.scheduler.carpool.PinnedCluster
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.types.StructType
import org.junit.jupiter.api.Assertions.assertFalse

/**
 * A real driver, with Spark's scheduler and a real ZooKeeper, over a [[SimulatedPod]] of 60 nodes, or
 * of 600 with `-Dcarpool.scale=larkspur`. A driver cannot be stopped, so it ends with its process.
 *
 * @param chunksByTable its mirrored tables. One of a single chunk is tiny.
 */
private[spark] final class WideDriver(
    chunksByTable: Map[String, Int],
    taskMillis: Long,
    patience: FiniteDuration,
    columnsOf: String => String = _ => WideDriver.Columns
) extends AutoCloseable {
  private val counts = if (WideDriver.isLarkspur) Seq(80, 400, 120) else Seq(8, 40, 12)
  private val spec = specIn(
    Files.createTempDirectory(Path.of("target"), "wide-pool").toAbsolutePath
  )

  val nodes: Seq[NodeSpec] = spec.nodes.asScala.toSeq
  val cores: Int = nodes.map(_.cores).sum
  val prices = new Prices(12.5e9, cores)
  val simulated = new SimulatedPod(nodes, chunksByTable.values.max.max(cores), taskMillis)
  val podContext: PodContext = startDriver()

  /** Plans with different salts share no stage. */
  def plan(sql: String, salt: Int): JobPlan = JobPlan(
    podContext.session,
    new Job(s"j$salt", Job.SQL, sql),
    podContext.pool.catalog.tables.asScala.toSeq,
    read => new Decisions(cores, s"$salt", JobPlan.segmentsOf(read))
  )

  override def close(): Unit = simulated.close()

  def kill(node: Int): Unit = {
    val startNanos = System.nanoTime
    simulated.kill(node)
    await(
      !CompletableFuture.supplyAsync(() => podContext.pod.isAvailable(node), podContext.loop).join
    )
    println(s"The driver gave up a dead node after ${(System.nanoTime - startNanos) / 1000000} ms.")
  }

  def await(condition: => Boolean): Unit = {
    val deadline = patience.fromNow
    while (!condition) {
      assertFalse(deadline.isOverdue())
      Thread.sleep(10)
    }
  }

  private def specIn(dir: Path): PoolSpec = {
    // Several of these may run on a host at once, and each has a ZooKeeper at its first address.
    val (subnet, firstBlock) = (s"127.${1 + Random.nextInt(250)}", Random.nextInt(250))
    val sizes = counts.zipWithIndex.flatMap { case (count, size) => Seq.fill(count)(8 << size) }
    val nodes = sizes.zipWithIndex.map { case (cores, id) =>
      val address = s"$subnet.${firstBlock + id / 250}.${id % 250 + 1}"
      val folder = dir.resolve(s"n$id").toString
      new NodeSpec(
        id,
        s"n$id",
        s"c$cores",
        0,
        s"h$id",
        address,
        9300,
        cores,
        cores * (4L << 30),
        1L << 42,
        folder
      )
    }
    val spec =
      new PoolSpec("wide", nodes.asJava, Seq(Int.box(0)).asJava, null, "239.1.1.1", 9299, false)
    spec.write(dir)
    spec
  }

  private def startDriver(): PodContext = {
    val dir = Path.of(spec.node(0).dir).getParent
    EmbeddedZooKeeper.start(spec, 0, PoolSecret.create(PoolSpec.secretDir(dir)))
    val pool = Pool.open(dir)
    spec.nodes.forEach(pool.membership.join(_))
    for ((name, chunks) <- chunksByTable)
      pool.catalog.commit(table(name, chunks, Layout.mirrored(spec.pairsOf(0))))
    val session = SparkSession
      .builder()
      .master(PinnedCluster.Master)
      .config(Settings.Sql ++ Settings.Engine ++ Settings.Cluster ++ Settings.Local)
      .config(Settings.security(pool.secret))
      .config("spark.log.level", "ERROR")
      .config("spark.network.timeout", "1h")
      .getOrCreate()
    // Spark's own hook would stop it under the driver, which would then halt with a status of 1.
    ShutdownHookManager.get.addShutdownHook(() => Runtime.getRuntime.halt(0), Int.MaxValue)
    simulated.startExecutors(session.sparkContext)
    val driver = new Driver(
      dir,
      pool,
      spec.node(0),
      epoch = 1,
      session,
      simulated,
      ExecutorSets.ofDriver(session.sparkContext, pool, spec.node(0), 0, simulated)
    )
    val podContext = new PodContext(driver, 0, pool.journal.takeOver(0))
    new HealthMonitor(podContext).start()
    def available =
      CompletableFuture.supplyAsync(() => podContext.pod.availableMembers, podContext.loop)
    await(available.join.size == spec.nodes.size)
    podContext
  }

  private def table(name: String, chunks: Int, layout: Layout): Table = {
    val cuts = LargeTables.cut(layout, chunks.toLong, chunks - 1L, 1, 1).asScala
    val files = cuts.zipWithIndex.map { case (cut, i) =>
      new StoredFile(
        s"chunk-$i",
        new Digest(name.hashCode.toLong, i.toLong),
        if (chunks > 1) 150000000 else 5000,
        if (chunks > 1) 7500000 else 500,
        cut.holders
      )
    }
    val schema = StructType.fromDDL(columnsOf(name)).json
    new Table(name, schema, Seq(new Segment("s", layout, files.asJava)).asJava)
  }
}

private[spark] object WideDriver {

  /** With an array a stage trains no codebook, for which the executors would need real rows. */
  private val Columns = "id BIGINT, at BIGINT, stops ARRAY<INT>"

  val isLarkspur: Boolean = System.getProperty("carpool.scale") == "larkspur"
}
