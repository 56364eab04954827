package carpool.spark.driver

import scala.concurrent.Future
import scala.jdk.FutureConverters._

import carpool.exchange.driver.LinkGauge

/** Puts the link and the cores on one scale, so that one can be spent to save the other. */
private final case class Prices(linkBytesPerSecond: Double, cores: Int) {

  /** For how long this much would occupy the pod. Either may be negative, for a saving. */
  def seconds(linkBytes: Double, cpuSeconds: Double): Double =
    linkBytes / linkBytesPerSecond + cpuSeconds / cores
}

/** The link's rate, measured again when the last measurement has grown old. */
private final class LinkRate(cluster: Cluster) {
  private var latest = Option.empty[(Long, Future[Double])]

  def bytesPerSecond(): Future[Double] = {
    import cluster.onLoop
    val now = cluster.loop.nowMillis
    if (latest.forall { case (atMillis, _) => now - atMillis > LinkRate.FreshMillis }) {
      latest = Some(now -> LinkGauge.measure(cluster.pod).asScala.map(_.doubleValue))
    }
    latest.get._2
  }
}

private object LinkRate {
  private val FreshMillis = 60000L
}
