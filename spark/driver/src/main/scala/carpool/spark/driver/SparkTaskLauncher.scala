package carpool.spark.driver

import scala.concurrent.{ExecutionContext, Future}

import carpool.spark.common.Settings
import carpool.spark.stage.context.{LaunchedTasks, TaskLauncher}
import carpool.spark.task.TaskRDD
import org.apache.spark.SparkContext
import org.apache.spark.rdd.RDD
import org.apache.spark.scheduler.carpool.{PinnedCluster, Pins}

/** Submits tasks as one Spark job, in which each task is pinned to its node. */
private[spark] final class SparkTaskLauncher(sc: SparkContext)(implicit onLoop: ExecutionContext)
    extends TaskLauncher {

  override def launch[T](title: String, tasks: RDD[T], pins: Pins)(
      onResult: (Int, T) => Unit
  ): LaunchedTasks = {
    val pinned = PinnedCluster.pin(sc, pins)
    sc.setLocalProperty(Settings.TimeZoneKey, Settings.Sql(Settings.TimeZoneKey))
    sc.setCallSite(title)
    val job = sc.submitJob(tasks, new TaskRDD.First[T], tasks.partitions.indices, onResult, ())
    sc.clearCallSite()
    job.onComplete(_ => pinned.close())
    new LaunchedTasks {
      override def completion: Future[Unit] = job
      override def wake(): Unit = pinned.wake()
      override def kill(task: Int): Unit = pinned.kill(task)
      override def cancel(): Unit = job.cancel()
    }
  }
}
