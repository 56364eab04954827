package carpool.spark

import java.nio.file.Path

import carpool.link.PoolSecret
import carpool.metadata.spec.{PoolSpec, SharedExecutor, SparkSite}
import carpool.node.process.Jvm
import carpool.spark.common.Settings
import carpool.spark.process.{GcWatchdog, Supervised}
import carpool.spark.program.compat.PortableEnums
import carpool.spark.program.protocol.Workspace
import carpool.spark.security.PrivateSockets
import carpool.spark.task.LocalNode
import org.apache.spark.carpool.ProgramEnvironment
import org.apache.spark.carpool.codegen.CodegenCache
import org.apache.spark.scheduler.carpool.{PinnedCluster, Tasks}

/** `POOLDIR NODEID|CREW DRIVERURL`: a Spark executor of a node or a crew, started by its daemon. */
object ExecutorMain {
  def main(args: Array[String]): Unit = {
    PortableEnums.install()
    Supervised.begin()
    ProgramEnvironment.install()
    Workspace.useWorkingFolder()
    val poolDir = Path.of(args(0))
    sys.props(Settings.PoolDirProperty) = s"$poolDir"
    // Read afresh, because a crew's executor also serves nodes that are added later.
    def specOf(node: Int) = PoolSpec.read(poolDir).node(node)
    val node = args(1).toIntOption
    val site = node.fold[SparkSite](SharedExecutor.named(poolDir, args(1)).get)(specOf)
    sys.props ++= Settings.security(PoolSecret.load(PoolSpec.secretDir(poolDir)))
    val ofProgram = sys.props.get(Jvm.PROGRAM_EXECUTOR_PROPERTY)
    val id = ofProgram.getOrElse(PinnedCluster.executorId(node, isResident = true))
    sys.props ++= Settings.executorAddresses(
      site,
      isResident = ofProgram.isEmpty
    ) ++ PrivateSockets.ForPython
    CodegenCache.initialize()
    LocalNode.serve(specOf)
    Tasks.serve(args(2), id, site.address, site.cores, GcWatchdog.awaitThrashing _) {
      // Spark has read it by now, and no task should find it among the system properties.
      sys.props -= Settings.SecretKey
    }
  }
}
