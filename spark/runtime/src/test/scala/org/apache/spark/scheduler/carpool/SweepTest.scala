package org.apache.spark.scheduler.carpool

import java.util.Properties

import scala.collection.mutable

import org.apache.spark.{JobArtifactSet, SparkConf, SparkContext}
import org.apache.spark.executor.TaskMetrics
import org.apache.spark.resource.ResourceProfile
import org.apache.spark.scheduler._
import org.junit.jupiter.api.{AfterEach, Test}
import org.junit.jupiter.api.Assertions._

/** The order in which one node starts the tasks of jobs that read the same three partitions. */
class SweepTest {
  private val sc = new SparkContext(
    new SparkConf().setMaster("local").setAppName("test").set("spark.ui.enabled", "false")
  )
  private val binary = sc.broadcast(Array.emptyByteArray)
  private val executor = PinnedCluster.executorId(Some(0))
  private val shared = new Sweep
  private val pinsByJob = mutable.Buffer.empty[Pins]
  private val started = mutable.Buffer.empty[String]
  private val withdrawn = mutable.Set.empty[String]
  private var isRevived = false

  private val scheduler = new PinnedScheduler(sc) {
    override def createTaskSetManager(tasks: TaskSet, maxFailures: Int): TaskSetManager =
      new PinnedTasks(this, tasks, pinsByJob(tasks.stageId))
  }
  scheduler.setDAGScheduler(sc.dagScheduler)
  scheduler.initialize(new FakeBackend)

  @AfterEach def stop(): Unit = sc.stop()

  @Test def everyJobReadsAPartitionBeforeAnyReadsTheNext(): Unit = {
    Seq("a", "b", "c").foreach(submit(_))
    assertEquals("a0 b0 c0 a1 b1 c1 a2 b2 c2", oneByOne(9))
  }

  @Test def aLateJobBeginsWhereTheNodeIs(): Unit = {
    submit("a")
    oneByOne(2)
    submit("b")
    assertEquals("a0 a1 b1 a2 b2 b0", oneByOne(4))
  }

  @Test def jobsOutsideTheSweepKeepTheirOrder(): Unit = {
    submit("x", sweep = None)
    Seq("a", "b").foreach(submit(_))
    submit("y", sweep = None)
    assertEquals("x0 x1 x2 a0 b0 a1 b1 a2 b2 y0 y1 y2", oneByOne(12))
  }

  @Test def noCoreStaysIdleWhileATaskWaitsForItsTurn(): Unit = {
    Seq("a", "b", "c").foreach(submit(_))
    withdrawn += "b1"
    do {
      isRevived = false
      offer(cores = 8 - started.size)
    } while (isRevived)
    assertEquals("00011222", started.map(_.last).mkString)
  }

  private def offer(cores: Int): Unit =
    scheduler.resourceOffers(Vector(WorkerOffer(executor, "host", cores)), true)

  private def oneByOne(tasks: Int): String = {
    for (_ <- 1 to tasks) offer(cores = 1)
    started.mkString(" ")
  }

  private def submit(name: String, sweep: Option[Sweep] = Some(shared)): Unit = {
    val (job, own) = (pinsByJob.size, sweep)
    pinsByJob += new Pins {
      override def priority: Int = job
      override def node(task: Int): Int = 0
      override def sweep: Option[Sweep] = own
      override def cores(node: Int): Int = 100
      override def lost(task: Int, reason: String): Unit = ()
      override def mayLaunch(task: Int): Boolean =
        !withdrawn(s"$name$task") && started.addOne(s"$name$task").nonEmpty
    }
    val metrics = sc.env.closureSerializer.newInstance().serialize(TaskMetrics.registered).array()
    val (artifacts, properties) = (JobArtifactSet.emptyJobArtifactSet, new Properties)
    val tasks = Array.tabulate[Task[_]](3) { index =>
      new ResultTask[Unit, Unit](
        job,
        0,
        binary,
        OnlyPartition,
        3,
        Nil,
        index,
        artifacts,
        properties,
        metrics
      )
    }
    val profile = ResourceProfile.DEFAULT_RESOURCE_PROFILE_ID
    scheduler.submitTasks(new TaskSet(tasks, job, 0, job, properties, profile, None))
  }

  private final class FakeBackend extends SchedulerBackend {
    override def start(): Unit = ()
    override def stop(): Unit = ()
    override def reviveOffers(): Unit = isRevived = true
    override def getTaskThreadDump(task: Long, executor: String): None.type = None
    override def defaultParallelism(): Int = 1
    override def maxNumConcurrentTasks(profile: ResourceProfile): Int = 0
  }
}
