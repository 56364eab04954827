package carpool.spark.driver

import scala.concurrent.Future
import scala.jdk.FutureConverters._

import carpool.shuffle.health.LinkGauge

/** The link's rate. Measuring it fills the link, so that is done only where it is worth the bytes. */
final class LinkRate(cluster: Cluster) {
  import cluster.onLoop

  private var latest = Option.empty[(Long, Future[Double])]

  /** The last measurement, unless that is old and a new one is small beside what will be read. */
  def bytesPerSecond(bytesToRead: Long): Future[Double] = latest.fold(measure()) {
    case (atMillis, last) =>
      last.flatMap { rate =>
        val isOld = cluster.loop.nowMillis - atMillis > LinkRate.FreshMillis
        if (isOld && bytesToRead > rate * LinkRate.LargeNightSeconds) measure() else last
      }
  }

  private def measure(): Future[Double] = {
    val rate = LinkGauge.measure(cluster.pod).asScala.map(_.doubleValue)
    latest = Some(cluster.loop.nowMillis -> rate)
    rate.foreach(found => cluster.background(cluster.pool.journal.noteLink(found)))
    rate
  }
}

private object LinkRate {
  private val FreshMillis = 600000L
  private val LargeNightSeconds = 30
}
