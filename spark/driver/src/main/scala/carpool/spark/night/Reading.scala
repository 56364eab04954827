package carpool.spark.night

import scala.concurrent.Future

import carpool.spark.stage.context.Timers

/** Runs `pass` once at a time, and once more if it was asked for meanwhile. A failure is fatal. */
private[spark] final class Reading(podContext: Timers)(pass: () => Future[Unit]) {
  import podContext.onLoop

  private var isUnderWay = false
  private var isWantedAgain = false

  /** From any thread. */
  def request(): Unit = podContext.loop.execute { () =>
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
