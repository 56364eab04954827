package carpool.spark.driver

import java.util.concurrent.ConcurrentLinkedQueue
import java.util.concurrent.atomic.AtomicInteger

import scala.collection.mutable
import scala.concurrent.{Future, Promise}
import scala.concurrent.ExecutionContext.Implicits.global
import scala.jdk.CollectionConverters._

import carpool.spark.stage.context.{LaunchedTasks, TaskLauncher}
import carpool.spark.task.{Outcome, TaskRDD, Written}
import org.apache.spark.rdd.RDD
import org.apache.spark.scheduler.carpool.Pins

/**
 * Runs the tasks of all nodes on a local Spark.
 *
 * @param neverStarts says by their title which tasks stay in their queues for ever
 * @param isStuck says the same by their title and their node
 */
private[spark] final class LocalTaskLauncher(
    neverStarts: String => Boolean = _ => false,
    isStuck: (String, Int) => Boolean = (_, _) => false
) extends TaskLauncher {
  private val launched = new ConcurrentLinkedQueue[String]

  /** One for each call of [[launch]]. */
  def titles: Seq[String] = launched.asScala.toSeq

  private val written = new ConcurrentLinkedQueue[Int]
  private val running = new AtomicInteger

  /** The inputs for which a task has written a part, each once, in order. */
  def partsWritten: Seq[Int] = written.asScala.toSeq.distinct.sorted

  def isIdle: Boolean = running.get == 0

  private def note(result: Any): Unit = {
    result match {
      case outcome: Outcome[_] =>
        outcome.results.collect { case it: Written => written.add(it.input) }
      case _ =>
    }
    running.decrementAndGet()
  }

  override def launch[T](title: String, tasks: RDD[T], pins: Pins)(
      onResult: (Int, T) => Unit
  ): LaunchedTasks = new LaunchedTasks {
    private val results = Seq.fill(tasks.getNumPartitions)(Promise[Unit]())
    private val queued = results.indices.to(mutable.Queue)

    launched.add(title)
    wake()

    override def completion: Future[Unit] = Future.traverse(results)(_.future).map(_ => ())

    override def wake(): Unit = if (!neverStarts(title)) synchronized {
      def mayRun(node: Int) = pins.isReady(node) && !isStuck(title, node)
      val starting = queued.dequeueAll(it => mayRun(pins.node(it))).filter(pins.mayLaunch)
      running.addAndGet(starting.size)
      for (task <- starting) {
        def finish(result: T) = {
          note(result)
          onResult(task, result)
        }
        results(task).completeWith(
          tasks.context
            .submitJob(tasks, new TaskRDD.First[T], Seq(task), (_, it: T) => finish(it), ())
        )
      }
    }

    /** The tasks of these tests are short, so they are left to end. */
    override def kill(task: Int): Unit = ()

    override def cancel(): Unit =
      results.foreach(_.tryFailure(new IllegalStateException("cancelled")))
  }
}
