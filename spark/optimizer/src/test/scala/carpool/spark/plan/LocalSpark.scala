package carpool.spark.plan

import java.nio.file.{Files, Path}
import java.util.concurrent.atomic.AtomicLong

import carpool.spark.plan.rules.{DistinctsInQueryOrder, Repeatable}
import org.apache.spark.TaskContext
import org.apache.spark.api.plugin.{DriverPlugin, ExecutorPlugin, SparkPlugin}
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution._

/** A one-thread Spark that plans as the runner does. Its local shuffles are read in map order. */
final class LocalSpark(settings: (String, String)*) extends AutoCloseable {
  val session: SparkSession = SparkSession
    .builder()
    .master("local[1]")
    .config("spark.ui.enabled", "false")
    .config("spark.log.level", "ERROR")
    .config("spark.driver.host", "127.0.0.1")
    .config("spark.plugins", classOf[SpillCounter].getName)
    .config("spark.sql.adaptive.enabled", "false")
    .config("spark.sql.exchange.reuse", "false")
    .config("spark.sql.session.timeZone", "UTC")
    .config("spark.sql.shuffle.partitions", "2")
    .config("spark.sql.leafNodeDefaultParallelism", "2")
    .config(settings.toMap)
    .getOrCreate()

  /** Spark's own plan, without code generation and columnar transitions. */
  def stockPlan(sql: String): SparkPlan = plan(sql, Nil)

  def repeatablePlan(sql: String): SparkPlan = Repeatable(plan(sql, Seq(DistinctsInQueryOrder)))

  private def plan(sql: String, rules: Seq[Rule[LogicalPlan]]): SparkPlan = {
    session.experimental.extraOptimizations = rules
    session.sql(sql).queryExecution.executedPlan.transformUpWithSubqueries {
      case WholeStageCodegenExec(child) => child
      case InputAdapter(child) => child
      case ColumnarToRowExec(child) => child
    }
  }

  def executable(plan: SparkPlan): SparkPlan =
    CollapseCodegenStages()(ApplyColumnarRulesAndInsertTransitions(Nil, false)(plan))

  def rows(plan: SparkPlan): Seq[InternalRow] =
    executable(plan).execute().map(_.copy()).collect().toSeq

  override def close(): Unit = session.stop()
}

object LocalSpark {

  /** Settings under which operators have 3 MB between them. */
  val Cramped: Seq[(String, String)] = Seq(
    "spark.testing.memory" -> (5 << 20).toString,
    "spark.testing.reservedMemory" -> "0",
    "spark.buffer.pageSize" -> "64k"
  )

  /** Runs `main` in a new JVM, and returns the lines it wrote to the file that is its argument. */
  def inFreshJvm(main: Class[_], folder: Path): Seq[String] = {
    val (result, log) = (folder.resolve("result"), folder.resolve("log"))
    val options = folder.resolve("jvm.options")
    Files.copy(getClass.getResourceAsStream("/carpool/spark/jvm.options"), options)
    val java = Path.of(System.getProperty("java.home"), "bin", "java").toString
    val classPath = System.getProperty("java.class.path")
    val command = Seq(java, "-Xmx1g", s"@$options", "-cp", classPath, main.getName, s"$result")
    val process =
      new ProcessBuilder(command: _*).redirectErrorStream(true).redirectOutput(log.toFile).start()
    assert(process.waitFor() == 0, Files.readString(log))
    Files.readString(result).linesIterator.toSeq
  }
}

/** Counts the spills of all tasks, to disk or to encoded runs in memory. Unlike a listener, it is up to date when a job returns. */
final class SpillCounter extends SparkPlugin {
  override def driverPlugin(): DriverPlugin = null

  override def executorPlugin(): ExecutorPlugin = new ExecutorPlugin {
    override def onTaskStart(): Unit = TaskContext.get().addTaskCompletionListener[Unit] { task =>
      SpillCounter.bytes
        .addAndGet(task.taskMetrics().diskBytesSpilled + task.taskMetrics().memoryBytesSpilled)
    }
  }
}

object SpillCounter {
  private val bytes = new AtomicLong

  /** The result of `work`, and whether it spilled. */
  def watch[T](work: => T): (T, Boolean) = {
    val before = bytes.get()
    val result = work
    (result, bytes.get() > before)
  }
}
