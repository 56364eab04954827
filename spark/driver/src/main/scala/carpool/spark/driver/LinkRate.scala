package carpool.spark.driver

import scala.concurrent.Future
import scala.jdk.FutureConverters._

import carpool.shuffle.health.LinkGauge

/** The link's rate. Measuring it fills the link, so that is done only where it is worth the bytes. */
final class LinkRate(podContext: PodContext) {
  import podContext.onLoop

  private var latest = Option.empty[(Long, Future[Double])]

  /** The last measurement, unless that is old and a new one is small beside what will be read. */
  def bytesPerSecond(bytesToRead: Long): Future[Double] = latest.fold(measure()) {
    case (atMillis, last) =>
      last.flatMap { rate =>
        val isOld = podContext.loop.nowMillis - atMillis > LinkRate.FreshMillis
        if (isOld && bytesToRead > rate * LinkRate.LargeNightSeconds) measure() else last
      }
  }

  private def measure(): Future[Double] = {
    val rate = LinkGauge.measure(podContext.pod).asScala.map(_.doubleValue)
    latest = Some(podContext.loop.nowMillis -> rate)
    rate.foreach(found => podContext.background(podContext.pool.journal.noteLink(found)))
    rate
  }
}

private[spark] object LinkRate {
  private val FreshMillis = 600000L
  private val LargeNightSeconds = 30
}
