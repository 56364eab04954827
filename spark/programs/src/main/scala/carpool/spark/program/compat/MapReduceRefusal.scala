package carpool.spark.program.compat

import java.net.InetSocketAddress

import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.mapreduce.protocol.{ClientProtocol, ClientProtocolProvider}

/**
 * Refuses a Hadoop MapReduce job when a program submits it. Hadoop would otherwise run it in its
 * local runner: inside the program's process, on one node, and with none of the pool's guarantees.
 *
 * Hadoop finds this class as a service, and asks it once [[MapReduceRefusal.install]] has made its
 * own runners decline.
 */
final class MapReduceRefusal extends ClientProtocolProvider {
  override def create(settings: Configuration): ClientProtocol =
    if (settings.get("mapreduce.framework.name") == "carpool") throw new MapReduceRefusal.Refused
    else null

  override def create(address: InetSocketAddress, settings: Configuration): ClientProtocol =
    create(settings)

  override def close(client: ClientProtocol): Unit = ()
}

object MapReduceRefusal {

  /** An error, because Hadoop would catch an exception and report only that it found no runner. */
  final class Refused
      extends Error(
        "this program submits a Hadoop MapReduce job, which the pool cannot run. Run its mapper " +
          "and reducer as commands with `carpool stream`, or port it to Spark (see docs/streaming.md)",
        null,
        false,
        false
      )

  def install(): Unit =
    Configuration.addDefaultResource("carpool/spark/program/compat/mapreduce.xml")
}
