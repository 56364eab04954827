package carpool.spark.driver

import scala.concurrent.Future

/** Runs `pass` once at a time, and once more if it was asked for meanwhile. A failure is fatal. */
private final class Reading(cluster: Timers)(pass: () => Future[Unit]) {
  import cluster.onLoop

  private var isUnderWay = false
  private var isWantedAgain = false

  /** From any thread. */
  def request(): Unit = cluster.loop.execute { () =>
    isWantedAgain = isUnderWay
    if (!isUnderWay) {
      isUnderWay = true
      pass().onComplete { outcome =>
        outcome.get
        isUnderWay = false
        if (isWantedAgain) request()
      }
    }
  }
}
