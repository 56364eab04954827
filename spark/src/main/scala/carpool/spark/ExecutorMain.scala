package carpool.spark

import java.nio.file.Path

import carpool.link.PoolSecret
import carpool.pool.PoolSpec
import carpool.spark.task.LocalNode
import org.apache.spark.scheduler.carpool.Tasks

/** `POOLDIR NODEID DRIVERURL`: a node's Spark executor, started by its daemon. */
object ExecutorMain {
  def main(args: Array[String]): Unit = {
    Supervised.begin()
    val poolDir = Path.of(args(0))
    val node = PoolSpec.read(poolDir).node(args(1).toInt)
    sys.props ++= Settings.security(PoolSecret.load(PoolSpec.secretDir(poolDir)))
    sys.props ++= Settings.executorAddresses(node)
    LocalNode.become(node)
    LocalNode.current.watchDisk()
    Tasks.serve(args(2), node.id, node.address, node.cores)
  }
}
