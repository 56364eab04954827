package carpool.spark.driver

import java.util.concurrent.ConcurrentLinkedQueue

import scala.collection.mutable
import scala.concurrent.{Future, Promise}
import scala.concurrent.ExecutionContext.Implicits.global
import scala.jdk.CollectionConverters._

import carpool.spark.stage.{LaunchedTasks, TaskLauncher}
import carpool.spark.task.TaskRDD
import org.apache.spark.rdd.RDD
import org.apache.spark.scheduler.carpool.Pins

/**
 * Runs the tasks of all nodes on a local Spark.
 *
 * @param neverStarts says by their title which tasks stay in their queues for ever
 */
private[spark] final class LocalTaskLauncher(neverStarts: String => Boolean = _ => false)
    extends TaskLauncher {
  private val launched = new ConcurrentLinkedQueue[String]

  /** One for each call of [[launch]]. */
  def titles: Seq[String] = launched.asScala.toSeq

  override def launch[T](title: String, tasks: RDD[T], pins: Pins)(
      onResult: (Int, T) => Unit
  ): LaunchedTasks = new LaunchedTasks {
    private val results = Seq.fill(tasks.getNumPartitions)(Promise[Unit]())
    private val queued = results.indices.to(mutable.Queue)

    launched.add(title)
    wake()

    override def completion: Future[Unit] = Future.traverse(results)(_.future).map(_ => ())

    override def wake(): Unit = if (!neverStarts(title)) synchronized {
      for (task <- queued.dequeueAll(it => pins.isReady(pins.node(it))) if pins.mayLaunch(task))
        results(task).completeWith(
          tasks.context
            .submitJob(tasks, new TaskRDD.First[T], Seq(task), (_, it: T) => onResult(task, it), ())
        )
    }

    /** The tasks of these tests are short, so they are left to end. */
    override def kill(task: Int): Unit = ()

    override def cancel(): Unit =
      results.foreach(_.tryFailure(new IllegalStateException("cancelled")))
  }
}
