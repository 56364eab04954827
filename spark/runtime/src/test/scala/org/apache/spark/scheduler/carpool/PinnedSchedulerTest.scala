package org.apache.spark.scheduler.carpool

import java.util.Properties
import java.util.concurrent.CountDownLatch

import scala.collection.mutable
import scala.concurrent.Future

import org.apache.spark.{JobArtifactSet, Partition, SparkConf, SparkContext}
import org.apache.spark.executor.TaskMetrics
import org.apache.spark.resource.ResourceProfile
import org.apache.spark.scheduler._
import org.apache.spark.storage.BlockManagerMessages.RemoveBroadcast
import org.apache.spark.storage.BroadcastBlockId
import org.junit.jupiter.api.{AfterEach, Test}
import org.junit.jupiter.api.Assertions.{assertEquals, assertFalse, assertTrue}

/** A wide pod whose executors are idle, while each of many jobs waits for one node's rows. */
class PinnedSchedulerTest {
  private val (nodes, jobs) = (150, 600)
  private val sc = new SparkContext(
    new SparkConf().setMaster("local").setAppName("test").set("spark.ui.enabled", "false")
  )
  private val binary = sc.broadcast(Array.emptyByteArray)
  private val readyJobs = mutable.Set.empty[Int]
  private var offersToJobs = 0

  private val scheduler = new PinnedScheduler(sc) {
    override def createTaskSetManager(tasks: TaskSet, maxFailures: Int): TaskSetManager =
      new PinnedTasks(this, tasks, pinsOf(tasks.stageId)) {
        override def resourceOffer(
            executorId: String,
            host: String,
            locality: TaskLocality.TaskLocality,
            cpus: Int,
            resources: Map[String, Map[String, Long]]
        ): (Option[TaskDescription], Boolean, Int) = {
          offersToJobs += 1
          super.resourceOffer(executorId, host, locality, cpus, resources)
        }
      }
  }

  @AfterEach def stop(): Unit = sc.stop()

  @Test def jobsThatWaitForRowsCostNoOffers(): Unit = {
    scheduler.setDAGScheduler(sc.dagScheduler)
    scheduler.initialize(sc.schedulerBackend)
    (0 until jobs).foreach(job => scheduler.submitTasks(oneTask(job)))
    val offers = (0 until nodes).map { node =>
      WorkerOffer(PinnedCluster.executorId(Some(node)), s"h$node", cores = 1)
    }
    def launchedOn() = scheduler.resourceOffers(offers, true).flatten.map(_.executorId).toSet

    assertEquals(Set.empty, launchedOn())
    assertEquals(0, offersToJobs)
    assertTrue(offers.forall(offer => scheduler.isExecutorAlive(offer.executorId)))

    readyJobs ++= Seq(7, nodes + 9)
    assertEquals(Set(offers(7).executorId, offers(9).executorId), launchedOn())
    assertTrue(offersToJobs <= 16, s"$offersToJobs offers for two tasks")
  }

  @Test def anExecutorThatDrawsADismissedOnesIdGetsTasks(): Unit = {
    val id = PinnedCluster.executorId(Some(0), isResident = false)
    scheduler.closed += id

    scheduler.enrol(id, "a later set")

    assertFalse(scheduler.closed(id))
  }

  @Test def noTaskStartsWhileManyResultsAreUnread(): Unit = {
    scheduler.setDAGScheduler(sc.dagScheduler)
    scheduler.initialize(sc.schedulerBackend)
    scheduler.submitTasks(oneTask(0))
    readyJobs += 0
    val offers = Vector(WorkerOffer(PinnedCluster.executorId(Some(0)), "h0", cores = 1))
    def launched() = scheduler.resourceOffers(offers, true).flatten.size
    val (reading, mayGoOn) = (new CountDownLatch(1), new CountDownLatch(1))
    val onResult = (_: Int, _: Int) => { reading.countDown(); mayGoOn.await() }
    sc.submitJob(sc.parallelize(Seq(1), 1), new CountRows, Seq(0), onResult, ())
    reading.await()
    try {
      (0 to PinnedScheduler.MaxUnreadEvents).foreach(_ => sc.dagScheduler.executorAdded("1", "h"))
      assertEquals(0, launched())
    } finally mayGoOn.countDown()

    sc.parallelize(Seq(1), 1).count()
    assertEquals(1, launched())
  }

  @Test def noExecutorIsToldOfTheEndOfAJobWhoseCodeWentWithItsTasks(): Unit = {
    val removals = mutable.Buffer.empty[Long]
    BlockRequests.answerHere(sc.env) { case RemoveBroadcast(id, _) =>
      removals += id
      Future.successful(Nil)
    }
    InlineBinary.removeQuietly(sc.env)
    InlineBinary.putIn(oneTask(0).tasks.toSeq)
    val other = sc.broadcast("rows")

    Seq(binary, other).foreach(_.destroy())

    assertEquals(Seq(other.id), removals)
    assertEquals(None, sc.env.blockManager.getStatus(BroadcastBlockId(binary.id, "piece0")))
  }

  private def pinsOf(job: Int): Pins = new Pins {
    override def priority: Int = 0
    override def node(task: Int): Int = job % nodes
    override def cores(node: Int): Int = 1
    override def isReady(node: Int): Boolean = readyJobs(job)
    override def mayLaunch(task: Int): Boolean = true
    override def lost(task: Int, reason: String): Unit = ()
  }

  private def oneTask(job: Int): TaskSet = {
    val metrics = sc.env.closureSerializer.newInstance().serialize(TaskMetrics.registered).array()
    val (artifacts, properties) = (JobArtifactSet.emptyJobArtifactSet, new Properties)
    val task =
      new ResultTask[Unit, Unit](
        job,
        0,
        binary,
        OnlyPartition,
        1,
        Nil,
        0,
        artifacts,
        properties,
        metrics
      )
    new TaskSet(
      Array(task),
      job,
      0,
      0,
      properties,
      ResourceProfile.DEFAULT_RESOURCE_PROFILE_ID,
      None
    )
  }
}

private final class CountRows extends (Iterator[Int] => Int) with Serializable {
  override def apply(rows: Iterator[Int]): Int = rows.size
}

private object OnlyPartition extends Partition {
  override def index: Int = 0
}
