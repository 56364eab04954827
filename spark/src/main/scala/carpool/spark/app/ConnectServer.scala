package carpool.spark.app

import java.net.{InetAddress, InetSocketAddress}
import java.util.concurrent.{CompletableFuture, Semaphore, TimeUnit}

import scala.util.Using

import carpool.link.Tunnel
import carpool.pool.ApplicationSpec
import org.apache.spark.SparkContext
import org.apache.spark.scheduler.{SparkListener, SparkListenerEvent}
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.connect.service.{
  SparkConnectService,
  SparkListenerConnectServiceStarted
}

/**
 * Spark's own Connect server, on the loopback address and behind a token. `carpool connect` reaches
 * it through a tunnel that only holders of the pool's secret can open.
 */
private object ConnectServer {
  private val FirstCallSeconds = 60

  /** Each `carpool connect` calls every second or two. */
  private val SilenceSeconds = 15

  /** Returns when no `carpool connect` is left. */
  def serve(application: Application): Unit = {
    val secret = application.pool.secret
    val loopback = InetAddress.getLoopbackAddress
    val session = SparkSession
      .builder()
      .config("spark.connect.grpc.binding.address", loopback.getHostAddress)
      .config("spark.connect.grpc.binding.port", 0)
      .config("spark.connect.authenticate.token", ApplicationSpec.connectToken(secret))
      .getOrCreate()
    val server = new InetSocketAddress(loopback, start(session.sparkContext))
    val calls = new Semaphore(0)
    val exit = Tunnel.exit(secret, application.launch.connectAddress, server, () => calls.release())
    Using.resource(exit) { _ =>
      // Second by second, so that a pause of this process is not taken for the callers' silence.
      def isCalledWithin(seconds: Int) =
        (1 to seconds).exists(_ => calls.tryAcquire(1, TimeUnit.SECONDS))
      var patience = FirstCallSeconds
      while (isCalledWithin(patience)) patience = SilenceSeconds
    }
  }

  /** Gives the port that it took. */
  private def start(sc: SparkContext): Int = {
    val port = new CompletableFuture[Int]
    sc.addSparkListener(new SparkListener {
      override def onOtherEvent(event: SparkListenerEvent): Unit = event match {
        case started: SparkListenerConnectServiceStarted => port.complete(started.bindingPort)
        case _ =>
      }
    })
    SparkConnectService.start(sc)
    port.get()
  }
}
