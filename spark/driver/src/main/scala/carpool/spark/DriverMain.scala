package carpool.spark

import java.net.InetAddress
import java.nio.file.Path

import scala.jdk.CollectionConverters._
import scala.util.Try

import carpool.metadata.Pool
import carpool.metadata.spec.SharedExecutor
import carpool.spark.common.Settings
import carpool.spark.driver.{Driver, PodContext}
import carpool.spark.executors.ExecutorSets
import carpool.spark.process.Supervised
import carpool.spark.program.protocol.JavaCalls
import carpool.spark.task.{LocalNode, TaskRDD}
import org.apache.spark.scheduler.carpool.{ExecutorCall, PinnedCluster}
import org.apache.spark.sql.SparkSession

/**
 * `POOLDIR NODEID|CREW`: a pod's driver, started by the daemon that won the election, or a crew's.
 * All it knows is in ZooKeeper or on the nodes, so on any surprise it simply ends, and its successor
 * carries on.
 */
object DriverMain {
  def main(args: Array[String]): Unit = {
    Supervised.begin()
    Thread.setDefaultUncaughtExceptionHandler((_, failure) => PodContext.abandon(failure))
    val poolDir = Path.of(args(0))
    val pool = Pool.connect(poolDir)
    val crew = SharedExecutor.named(poolDir, args(1))
    def node = pool.spec.node(args(1).toInt)
    val (site, pods) =
      if (crew.isPresent) (crew.get, crew.get.pods.asScala.toSeq.map(_.toInt))
      else (node, Seq(node.pod))
    val attempts = pods.map(pod => pod -> pool.journal.takeOver(pod))
    // The daemons now start executors, which wait for this driver.
    attempts.foreach { case (_, attempt) => Driver.publish(site, attempt, ready = false) }
    TaskRDD.numberAttemptsFor(attempts.head._2.epoch)
    LocalNode.serve(id => pool.spec.node(id))
    val session = SparkSession
      .builder()
      .appName("carpool")
      .master(PinnedCluster.Master)
      .config(Settings.Sql ++ Settings.Engine ++ Settings.Cluster ++ Settings.security(pool.secret))
      .config(Settings.driverAddresses(site))
      .getOrCreate()
    val calls = pool.newCalls(InetAddress.getByName(site.address))
    val sc = session.sparkContext
    val executors = ExecutorSets.ofDriver(sc, pool, site, attempts.head._2.epoch, calls)
    JavaCalls.runIn { (need, call) =>
      val work = () => Try(call())
      executors.call(need, if (crew.isPresent) 0 else node.id)(ExecutorCall.to(sc, _).run(work)).get
    }
    new Driver(poolDir, pool, site, attempts.head._2.epoch, session, calls, executors)
      .serve(attempts)
  }
}
