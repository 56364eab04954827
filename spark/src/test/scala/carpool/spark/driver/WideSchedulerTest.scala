package carpool.spark.driver

import java.lang.management.ManagementFactory
import java.nio.file.{Files, Path}
import java.util.concurrent.CompletableFuture

import scala.concurrent.{Await, Future}
import scala.concurrent.duration._
import scala.jdk.CollectionConverters._
import scala.util.{Random, Using}

import carpool.coding.{LargeTables, Layout}
import carpool.link.{Digest, PoolSecret}
import carpool.metadata.Pool
import carpool.metadata.catalog.{Segment, Table}
import carpool.metadata.jobs.{Decisions, Job}
import carpool.metadata.spec.{NodeSpec, PoolSpec, StoredFile}
import carpool.metadata.zookeeper.EmbeddedZooKeeper
import carpool.planner.Prices
import carpool.spark.common.Settings
import carpool.spark.plan.JobPlan
import carpool.spark.stage.{StageOptions, StageRuns}
import com.sun.management.GarbageCollectorMXBean
import org.apache.hadoop.util.ShutdownHookManager
import org.apache.spark.scheduler.carpool.PinnedCluster
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.types.StructType
import org.junit.jupiter.api.Assertions.{assertEquals, assertFalse}
import org.junit.jupiter.api.Test

/**
 * A real driver, with Spark's scheduler and a real ZooKeeper, plans and shuffles one stage, or `carpool.scale.stages` at once, in a
 * [[SimulatedPod]]. One large node dies during the maps, and another while frames are sent. With
 * `-Dcarpool.scale=larkspur` it is Larkspur's largest stage, and the figures that it prints are
 * those of `benchmarks/bin/larkspur-stage`. A driver cannot be stopped, so it ends with the test's process.
 */
class WideSchedulerTest {
  private val isLarkspur = System.getProperty("carpool.scale") == "larkspur"
  private val counts = if (isLarkspur) Seq(80, 400, 120) else Seq(8, 40, 12)
  private val chunks: Int = Integer.getInteger("carpool.scale.chunks", 5000)
  private val stageCount: Int = Integer.getInteger("carpool.scale.stages", 1)
  private val r: Int = Integer.getInteger("carpool.scale.r", 4)

  /** At Larkspur's size a task has 33 chunks, and would really take ten times as long. Many stages have shorter tasks. */
  private val taskMillis = if (isLarkspur) (30000L / stageCount).max(10000) else 400L

  private val patience = if (isLarkspur) (4 + stageCount).minutes else 2.minutes

  @Test def aWideStageIsShuffledAlthoughNodesDie(): Unit = {
    val spec = specIn(Files.createTempDirectory(Path.of("target"), "wide-pool").toAbsolutePath)
    val nodes = spec.nodes.asScala.toSeq
    val cores = nodes.map(_.cores).sum
    Using.resource(new SimulatedPod(nodes, chunks, cores / 16, taskMillis)) { simulated =>
      val podContext = startDriver(spec, simulated)
      import podContext.onLoop
      val job =
        new Job("j", Job.SQL, "SELECT *, lag(at) OVER (PARTITION BY id ORDER BY at) FROM t")
      val stages = (0 until stageCount).map { salt =>
        val plan = JobPlan(
          podContext.session,
          job,
          podContext.pool.catalog.tables.asScala.toSeq,
          read => new Decisions(cores, s"$salt", JobPlan.segmentsOf(read))
        )
        plan.stages.inputs.head
      }
      val (first, second) = (nodes.size - 1, nodes.size - 4)

      val probe = new LoopProbe(podContext)
      val ready = Future.delegate {
        val runs = new StageRuns(podContext)
        val prices = new Prices(12.5e9, cores)
        runs.claim(stages, it => StageOptions(stages.indexOf(it), 0, false, r, prices, Seq("j")))
        Future.traverse(stages)(runs.run(_).ready)
      }
      await(simulated.tasksRun.get >= cores / 4)
      kill(first, simulated, podContext)
      await(simulated.sending.isDone)
      kill(second, simulated, podContext)
      val shuffled = Await.result(ready, patience).head.exchange

      println(
        s"${simulated.tasksRun} tasks mapped $stageCount x $chunks inputs on ${nodes.size} nodes at r=$r."
      )
      println(probe.report())
      val holders = Future((0 until cores / 16).flatMap(shuffled.holders(_).asScala).toSet)
      assertFalse(Await.result(holders, 1.minute).exists(Set(first, second).contains(_)))
      val decided = podContext.attempt.decided(s"0-${shuffled.id.hex}").orElseThrow
      assertEquals(chunks, decided.length / Digest.BYTES)
    }
  }

  private def kill(node: Int, simulated: SimulatedPod, podContext: PodContext): Unit = {
    val startNanos = System.nanoTime
    simulated.kill(node)
    await(
      !CompletableFuture.supplyAsync(() => podContext.pod.isAvailable(node), podContext.loop).join
    )
    println(s"The driver gave up a dead node after ${(System.nanoTime - startNanos) / 1000000} ms.")
  }

  private def await(condition: => Boolean): Unit = {
    val deadline = patience.fromNow
    while (!condition) {
      assertFalse(deadline.isOverdue())
      Thread.sleep(10)
    }
  }

  private def specIn(dir: Path): PoolSpec = {
    val subnet = s"127.${1 + Random.nextInt(250)}"
    val sizes = counts.zipWithIndex.flatMap { case (count, size) => Seq.fill(count)(8 << size) }
    val nodes = sizes.zipWithIndex.map { case (cores, id) =>
      val address = s"$subnet.${id / 250}.${id % 250 + 1}"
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

  private def startDriver(spec: PoolSpec, simulated: SimulatedPod): PodContext = {
    val dir = Path.of(spec.node(0).dir).getParent
    EmbeddedZooKeeper.start(spec, 0, PoolSecret.create(PoolSpec.secretDir(dir)))
    val pool = Pool.open(dir)
    spec.nodes.forEach(pool.membership.join(_))
    pool.catalog.commit(table(Layout.mirrored(spec.pairsOf(0))))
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
    val driver = new Driver(dir, pool, spec.node(0), session, simulated)
    val podContext = new PodContext(driver, 0, pool.journal.takeOver(0))
    new HealthMonitor(podContext).start()
    def available =
      CompletableFuture.supplyAsync(() => podContext.pod.availableMembers, podContext.loop)
    await(available.join.size == spec.nodes.size)
    podContext
  }

  private def table(layout: Layout): Table = {
    val cuts = LargeTables.cut(layout, chunks.toLong, chunks - 1L, 1, 1).asScala
    val files = cuts.zipWithIndex.map { case (cut, i) =>
      new StoredFile(s"chunk-$i", new Digest(2, i.toLong), 150000000, 7500000, cut.holders)
    }
    // With an array the stage trains no codebook, for which the executors would need real rows.
    val schema = StructType.fromDDL("id BIGINT, at BIGINT, stops ARRAY<INT>").json
    new Table("t", schema, Seq(new Segment("s", layout, files.asJava)).asJava)
  }
}

/**
 * Asks a driver's loop a question every few milliseconds, and keeps the longest time between two
 * answers. That includes the garbage collector's pauses.
 */
private[spark] final class LoopProbe(podContext: PodContext) {
  private val threads = ManagementFactory.getThreadMXBean
  private val loop = CompletableFuture.supplyAsync(() => Thread.currentThread, podContext.loop).join
  private val startNanos = System.nanoTime
  private var answeredNanos = startNanos
  @volatile private var longestNanos = 0L
  @volatile private var longestCpuNanos = 0L
  @volatile private var heapBytes = 0L

  @volatile private var longSilences = 0
  @volatile private var longestPauseMillis = 0L

  private def cpuNanos = threads.getThreadCpuTime(loop.getId)

  podContext.every(5) {
    val cpuBefore = cpuNanos
    CompletableFuture.runAsync(() => (), podContext.loop).join()
    val nowNanos = System.nanoTime
    longestNanos = longestNanos.max(nowNanos - answeredNanos)
    if (nowNanos - answeredNanos > 1.second.toNanos) longSilences += 1
    answeredNanos = nowNanos
    val pauses = ManagementFactory.getPlatformMXBeans(classOf[GarbageCollectorMXBean]).asScala
    for (collector <- pauses; last <- Option(collector.getLastGcInfo))
      longestPauseMillis = longestPauseMillis.max(last.getDuration)
    longestCpuNanos = longestCpuNanos.max(cpuNanos - cpuBefore)
    val pools = ManagementFactory.getMemoryPoolMXBeans.asScala.filter(_.getName.contains("Old"))
    heapBytes = heapBytes.max(pools.map(_.getUsage.getUsed).sum)
  }

  podContext.every(60000)(println(report())) // A large run takes many minutes.

  def report(): String =
    s"In ${(System.nanoTime - startNanos) / 1000000000} s the loop worked for ${cpuNanos / 1000000} ms. " +
      s"It was deaf for at most ${longestNanos / 1000000} ms, and for ${longestCpuNanos / 1000000} ms " +
      s"by its own work. It was deaf for over a second $longSilences times. The longest pause for " +
      s"garbage took $longestPauseMillis ms. The old generation held at most ${heapBytes >> 20} MB, garbage included."
}
