package carpool.spark.program.protocol

import scala.collection.mutable

/** The leases that a host holds for an application, until that ends them or ends. Thread-safe. */
private final class HeldLeases extends AutoCloseable {
  private val byNumber = mutable.Map.empty[Long, AutoCloseable]
  private var lastNumber = 0L
  private var isClosed = false

  /** Returns the number by which to end it. */
  def add(lease: AutoCloseable): Long = synchronized {
    lastNumber += 1
    if (isClosed) lease.close() else byNumber(lastNumber) = lease
    lastNumber
  }

  def end(number: Long): Unit = synchronized(byNumber.remove(number)).foreach(_.close())

  override def close(): Unit = synchronized {
    isClosed = true
    byNumber.keys.toSeq.foreach(end)
  }
}
