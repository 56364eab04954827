package carpool.spark.host

import scala.concurrent.{ExecutionContext, Future}

import carpool.spark.program.protocol.Request

private[spark] object Stretches {

  /**
   * Reads an action's results in turn, as far as the program will. It stops once it has more than
   * `mostBytes`, and reads nothing after it has cancelled the action.
   *
   * @param size may change with each read
   */
  def readAhead(size: () => Long, mostBytes: Long, cancelled: Future[Unit])(
      readAt: Long => Future[Any]
  )(implicit context: ExecutionContext): Future[Unit] = {
    def from(offset: Long): Future[Unit] =
      if (offset >= size() || offset > mostBytes || cancelled.isCompleted) Future.unit
      else readAt(offset).flatMap(_ => from(offset + Request.StretchBytes))
    from(0)
  }
}
