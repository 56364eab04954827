package carpool.spark.task

import carpool.spark.common.Failures

/**
 * Tells a task that wants too much heap from an executor that is unfit to go on. Such a task gives
 * its memory back as it fails, so its executor lives on, and with it the tasks of other jobs.
 */
private[spark] object OutOfHeap {
  private val OtherResources = Seq("Metaspace", "class space", "native thread")

  def is(failure: Throwable): Boolean =
    failure.isInstanceOf[OutOfMemoryError] && !OtherResources.exists(s"$failure".contains)

  /** A class whose initializer met a full heap can never be used in this process. */
  def hasBrokenAClass(failure: Throwable): Boolean = Failures.causes(failure).exists { cause =>
    cause.isInstanceOf[NoClassDefFoundError] && s"${cause.getCause}".contains("OutOfMemoryError")
  }
}
