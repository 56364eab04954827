package carpool.spark

import java.nio.file.Path

import carpool.pool.{DriverAddress, Pool}
import carpool.spark.driver.{Cluster, NightRunner}
import carpool.spark.task.LocalNode
import org.apache.spark.scheduler.carpool.PinnedCluster
import org.apache.spark.sql.SparkSession

/**
 * `POOLDIR NODEID`: a pod's driver, started by the daemon that won the election. All it knows is in
 * ZooKeeper or on the nodes, so on any surprise it simply ends, and its successor carries on.
 */
object DriverMain {
  def main(args: Array[String]): Unit = {
    Supervised.begin()
    Thread.setDefaultUncaughtExceptionHandler((_, failure) => Cluster.abandon(failure))
    val pool = Pool.connect(Path.of(args(0)))
    val node = pool.spec.node(args(1).toInt)
    val attempt = pool.journal.takeOver(node.pod)
    LocalNode.become(node)
    val session = SparkSession
      .builder()
      .appName("carpool")
      .master(PinnedCluster.Master)
      .config(Settings.Sql ++ Settings.Engine ++ Settings.Cluster ++ Settings.security(pool.secret))
      .config(Settings.driverAddresses(node))
      .getOrCreate()
    val url = PinnedCluster.driverUrl(session.sparkContext)
    attempt.publishDriver(new DriverAddress(attempt.epoch, node.id, url, false))
    val cluster = new Cluster(pool, attempt, node, session)
    val runner = new NightRunner(cluster)
    runner.prepare()
    attempt.publishDriver(new DriverAddress(attempt.epoch, node.id, url, true))
    runner.serve()
  }
}
