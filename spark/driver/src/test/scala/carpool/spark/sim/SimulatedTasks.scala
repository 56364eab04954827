package carpool.spark.sim

import java.util.concurrent.CompletableFuture

import scala.collection.mutable
import scala.concurrent.{ExecutionContext, Future, Promise}

import carpool.spark.stage.context.{LaunchedTasks, TaskLauncher}
import carpool.spark.task.TaskRDD
import org.apache.spark.rdd.RDD
import org.apache.spark.scheduler.carpool.Pins

/**
 * A model of Spark's scheduler, with one core on each node. The task itself is real. It runs on a local
 * Spark, in one event at the end of its simulated time.
 */
private final class SimulatedTasks(world: World, driver: Process) extends TaskLauncher {
  private final class Task(val title: String, val pins: Pins, val index: Int)(
      val run: () => Runnable
  ) {
    val node: Int = pins.node(index)
    val ended: Promise[Unit] = Promise()
  }

  private val queued = mutable.Buffer.empty[Task]
  private val busy = mutable.Set.empty[Int]

  override def launch[T](title: String, tasks: RDD[T], pins: Pins)(
      onResult: (Int, T) => Unit
  ): LaunchedTasks = new LaunchedTasks {
    private val all = (0 until tasks.getNumPartitions).map { index =>
      new Task(title, pins, index)({ () =>
        val result = resultOf(tasks, index)
        () => onResult(index, result)
      })
    }

    queued ++= all
    wake()

    override def completion: Future[Unit] = {
      implicit val sameThread: ExecutionContext = ExecutionContext.parasitic
      Future.traverse(all)(_.ended.future).map(_ => ())
    }

    override def wake(): Unit = driver.execute(() => startMore())

    override def kill(task: Int): Unit = ()

    override def cancel(): Unit = {
      queued --= all
      all.foreach(_.ended.tryFailure(new IllegalStateException("cancelled")))
    }
  }

  def startMore(): Unit = for (task <- queued.toSeq.sortBy(_.pins.priority))
    if (!busy(task.node) && task.pins.isReady(task.node) && world.answers(task.node)) {
      queued -= task
      if (task.pins.mayLaunch(task.index)) start(task)
    }

  private def start(task: Task): Unit = {
    val (executor, millis) = (world.nodes(task.node).process, world.events.random.between(50, 300))
    world.events.note(s"${task.node} starts task ${task.index} of ${task.title}")
    busy += task.node
    world.network
      .ask(driver, executor) {
        val done = new CompletableFuture[Runnable]
        executor.schedule(millis, () => if (driver.isAlive) done.complete(task.run()))
        done
      }
      .whenComplete { (report, failure) =>
        driver.execute { () =>
          busy -= task.node
          if (failure != null) task.pins.lost(task.index, failure.getMessage)
          else if (task.ended.trySuccess(())) report.run()
          startMore()
        }
      }
  }

  private def resultOf[T](tasks: RDD[T], index: Int): T = {
    var result = Option.empty[T]
    tasks.context
      .submitJob(tasks, new TaskRDD.First[T], Seq(index), (_, it: T) => result = Some(it), ())
      .get()
    result.get
  }
}
