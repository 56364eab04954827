package carpool.spark.host

import java.nio.file.Path

import scala.concurrent.duration._
import scala.util.control.NonFatal

import carpool.metadata.spec.NodeSpec
import carpool.spark.program.protocol.{LocalChild, ProgramChild, RemoteChild}
import org.apache.spark.carpool.ExecutorService
import org.apache.spark.internal.Logging

/** Starts the JVMs of a driver's programs. Thread-safe. */
private[spark] final class ProgramChildren(poolDir: Path) extends Logging {

  def here(shape: ProgramChild.Shape): ProgramChild =
    new LocalChild(shape, poolDir, isWatched = true)

  /** Blocks. None if that node's executor does not start one soon. */
  def on(node: NodeSpec, shape: ProgramChild.Shape, podContext: HostContext): Option[ProgramChild] =
    try {
      val limit = ProgramChildren.StartLimit
      val runThere = new ExecutorPoll(podContext).runOn(node.id, limit)(_)
      val executor = ExecutorService
        .open(podContext.session.sparkContext, runThere, limit)(ProgramChildren.relayOf(shape))
      Some(new RemoteChild(executor, node.name))
    } catch {
      case NonFatal(e) =>
        logWarning(s"A program could not be started on ${node.name}: $e")
        None
    }
}

private object ProgramChildren {

  /** Its executor must first have a free core. */
  private val StartLimit = 15.seconds

  private def relayOf(shape: ProgramChild.Shape): () => ExecutorService.Handler = () =>
    new RemoteChild.Relay(new LocalChild(shape, LocalChild.poolDir, isWatched = true))
}
