package carpool.spark

import java.nio.file.Path

import carpool.link.PoolSecret
import carpool.metadata.spec.{PoolSpec, SharedExecutor, SparkSite}
import carpool.spark.common.Settings
import carpool.spark.process.{GcWatchdog, Supervised}
import carpool.spark.program.compat.PortableEnums
import carpool.spark.program.protocol.JavaCalls
import carpool.spark.security.PrivateSockets
import carpool.spark.task.LocalNode
import org.apache.spark.carpool.ProgramEnvironment
import org.apache.spark.carpool.codegen.CodegenCache
import org.apache.spark.carpool.hooks.ProgramEnd
import org.apache.spark.scheduler.carpool.Tasks

/** `POOLDIR NODEID|CREW DRIVERURL`: the Spark executor of a node or a crew, started by its daemon. */
object ExecutorMain {
  def main(args: Array[String]): Unit = {
    PortableEnums.install()
    Supervised.begin()
    ProgramEnvironment.install()
    JavaCalls.install()
    ProgramEnd.install()
    val poolDir = Path.of(args(0))
    sys.props(Settings.PoolDirProperty) = s"$poolDir"
    // Read afresh, because a crew's executor also serves nodes that are added later.
    def specOf(node: Int) = PoolSpec.read(poolDir).node(node)
    val node = args(1).toIntOption
    val site = node.fold[SparkSite](SharedExecutor.named(poolDir, args(1)).get)(specOf)
    sys.props ++= Settings.security(PoolSecret.load(PoolSpec.secretDir(poolDir)))
    sys.props ++= Settings.executorAddresses(site) ++ PrivateSockets.ForPython
    CodegenCache.initialize()
    LocalNode.serve(specOf)
    Tasks.serve(args(2), node, site.address, site.cores, GcWatchdog.awaitThrashing _) {
      // Spark has read it by now, and no task should find it among the system properties.
      sys.props -= Settings.SecretKey
    }
  }
}
