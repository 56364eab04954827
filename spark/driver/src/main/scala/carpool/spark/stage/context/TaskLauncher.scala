package carpool.spark.stage.context

import scala.concurrent.Future

import org.apache.spark.rdd.RDD
import org.apache.spark.scheduler.carpool.Pins

/** Runs tasks on the executors of the nodes that the caller has chosen. It never retries one. */
trait TaskLauncher {

  /**
   * Blocks. Starts one task for each partition of `tasks`, where and when `pins` allows.
   *
   * @param title what Spark's UI and the executors' logs call them
   * @param onResult is given each task's index and its first element, on any thread
   */
  def launch[T](title: String, tasks: RDD[T], pins: Pins)(onResult: (Int, T) => Unit): LaunchedTasks
}

/** Controls tasks that were launched together, from any thread. */
trait LaunchedTasks {

  /** Succeeds when every task has given its result. Fails if they were all given up or cancelled. */
  def completion: Future[Unit]

  /** Completes when the node has an executor for the tasks, which may first have to be started. */
  def executorOn(node: Int): Future[Unit] = Future.unit

  /** Makes the launcher ask `Pins.isReady` again. Does not block. */
  def wake(): Unit

  /** Kills one task, if it is running. May block. */
  def kill(task: Int): Unit

  /** Gives up the tasks that have not finished. */
  def cancel(): Unit
}
