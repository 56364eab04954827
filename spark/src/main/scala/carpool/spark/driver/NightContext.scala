package carpool.spark.driver

import scala.concurrent.Future

import carpool.pool.SparkSite

/** What running a pod's jobs needs of the driver's process, besides hosting them. */
trait NightContext extends HostContext {

  /** The node or the shared executor that the driver belongs to. */
  def site: SparkSite

  /** The link's rate. It is measured again if that costs little beside `bytesToRead`. */
  def linkBytesPerSecond(bytesToRead: Long): Future[Double]

  /** Ends the driver if its own disk may have caused a job's failure. */
  def endIfItsDiskMayExplain(failure: Throwable): Unit

  private[driver] def turns: Turns
  private[driver] def quarantine: Quarantine
}
