package carpool.spark.load.source

import java.util.concurrent.{Callable, ExecutionException, ExecutorCompletionService, Executors}

/** A fixed set of threads whose first failure is the caller's, without waiting for the rest. */
final class Workers(val threads: Int) extends AutoCloseable {
  private val executor = Executors.newFixedThreadPool(
    threads,
    task => {
      val thread = new Thread(task, "carpool-load")
      thread.setDaemon(true)
      thread
    }
  )

  /** Starts the items in order, and returns their results in order. */
  def map[A, B](items: IndexedSeq[A])(work: A => B): IndexedSeq[B] = {
    val finished = new ExecutorCompletionService[B](executor)
    val results = items.map(item => finished.submit((() => work(item)): Callable[B]))
    try {
      results.foreach(_ => finished.take().get())
      results.map(_.get())
    } catch {
      case e: ExecutionException => throw e.getCause
    } finally results.foreach(_.cancel(true))
  }

  def close(): Unit = executor.shutdownNow()
}
