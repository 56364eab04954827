package org.apache.spark.carpool.core

import java.util.concurrent.CompletableFuture

import org.apache.spark.rdd.RDD
import org.apache.spark.scheduler.{TaskSchedulerImpl, WorkerOffer}
import org.apache.spark.{SparkConf, SparkContext, TaskContext}
import org.junit.jupiter.api.Assertions.assertEquals
import org.junit.jupiter.api.Test

class DivertTest {
  private object Nowhere extends Internals.Elsewhere {
    override def run[T, U](
        rdd: RDD[T],
        function: (TaskContext, Iterator[T]) => U,
        partitions: Seq[Int],
        title: String,
        onStart: Int => Unit
    ): Option[Iterator[U]] = None
  }

  @Test def anExecutorThatAppearsMeanwhileDoesNotStopTheContext(): Unit = {
    val settings =
      new SparkConf().set("spark.ui.enabled", "false").set("spark.driver.host", "127.0.0.1")
    val context = new SparkContext("local", "divert", settings)
    try {
      val tasks = context.taskScheduler.asInstanceOf[TaskSchedulerImpl]
      val diverted =
        CompletableFuture.runAsync(() => for (_ <- 1 to 50) Internals.divert(context, Nowhere))
      for (number <- Iterator.from(1).takeWhile(_ => !diverted.isDone))
        tasks.resourceOffers(IndexedSeq(WorkerOffer(s"$number", "localhost", 1)))
      diverted.join()

      assertEquals(3, context.parallelize(1 to 3).count())
    } finally context.stop()
  }
}
