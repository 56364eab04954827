package carpool.spark.load

import java.util.concurrent.{CompletableFuture, CompletionException, Executors, Semaphore}

import carpool.pool.StoredFile

/**
 * Lets encoding go on while earlier chunks cross the link and are synced. Thread-safe.
 *
 * @param upload blocks until the chunk is stored
 */
private[load] final class Uploads(upload: Chunk => StoredFile) extends AutoCloseable {
  import Uploads._

  private val executor = Executors.newFixedThreadPool(Threads)
  private val room = new Semaphore(MaxBytesInFlight, true)
  private val failure = new CompletableFuture[Unit]()

  /** Blocks while too many bytes are in flight. Throws what an earlier upload failed with. */
  def start(chunk: Chunk): CompletableFuture[StoredFile] = {
    throwIfFailed()
    val permits = chunk.bytes.length.min(MaxBytesInFlight)
    room.acquire(permits)
    CompletableFuture
      .supplyAsync(() => uploadUnlessFailed(chunk), executor)
      .whenComplete { (_, e) =>
        if (e != null) failure.completeExceptionally(e)
        room.release(permits)
      }
  }

  def await[T](result: CompletableFuture[T]): T =
    try result.join()
    catch { case e: CompletionException => throw e.getCause }

  def close(): Unit = executor.shutdownNow()

  private def uploadUnlessFailed(chunk: Chunk): StoredFile = {
    throwIfFailed()
    upload(chunk)
  }

  private def throwIfFailed(): Unit = if (failure.isDone) await(failure)
}

private object Uploads {
  private val Threads = 8
  private val MaxBytesInFlight = 128 << 20
}
