package carpool.spark.host

import java.net.InetAddress
import java.util.concurrent.CompletableFuture

import scala.collection.concurrent.TrieMap

import carpool.link.{Calls, Meter, TcpCalls, UnixCalls, UnreachableException}
import carpool.metadata.Pool
import carpool.metadata.jobs.ProgramState
import carpool.metadata.spec.{NodeSpec, SparkSite}
import carpool.spark.program.protocol.ProgramDaemon

/**
 * The daemons that a driver can have programs run by. Thread-safe.
 *
 * @param calls reach the nodes' daemons
 */
private[spark] final class ProgramDaemons(pool: Pool, site: SparkSite, epoch: Long, calls: Calls) {
  private val byNode = TrieMap.empty[Int, ProgramDaemon]

  /** The driver's own. A node's is called through its socket, so that nothing crosses the link. */
  lazy val home: ProgramDaemon = site match {
    case node: NodeSpec =>
      val socket = new UnixCalls(node.localSocket)
      def send(call: Array[Byte]) = socket.call(node.id, call, new Meter).exceptionallyCompose {
        // A daemon whose first disk has failed has no such socket.
        case _: UnreachableException => calls.call(node.id, call, new Meter)
        case refusal => CompletableFuture.failedFuture(refusal)
      }
      new ProgramDaemon(node.name, epoch, send)
    case crew =>
      val own =
        new TcpCalls(pool.secret, InetAddress.getByName(crew.address), _ => crew.socketAddress)
      new ProgramDaemon(crew.name, epoch, own.call(0, _, new Meter))
  }

  def of(node: NodeSpec): ProgramDaemon = site match {
    case own: NodeSpec if own.id == node.id => home
    case _ =>
      def isAbsent() = pool.membership.sessionOf(node.id).isEmpty
      byNode.getOrElseUpdate(
        node.id,
        new ProgramDaemon(node.name, epoch, calls.call(node.id, _, new Meter), isAbsent)
      )
  }

  /** None for a node that has left the pool, and for the crew of another pod than `ownPod`. */
  def at(place: ProgramState.Site, ownPod: Int): Option[ProgramDaemon] =
    if (pool.spec.has(place.node)) Some(of(pool.spec.node(place.node)))
    else Option.when(place.node < 0 && place.pod == ownPod && !site.isInstanceOf[NodeSpec])(home)
}
