package carpool.spark.load

import scala.util.Using

/**
 * Like `Using.Manager`, for work that ends with a commit. Once the work has returned, a failure to
 * close its resources is ignored: the caller would take it for the work's, and do that twice.
 */
private[load] object Committing {
  def apply[T](work: Using.Manager => T): T = {
    var result = Option.empty[T]
    val outcome = Using.Manager { use =>
      result = Some(work(use))
      result.get
    }
    result.getOrElse(outcome.get)
  }
}
