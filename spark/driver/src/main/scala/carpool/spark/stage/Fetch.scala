package carpool.spark.stage

import scala.concurrent.{Future, Promise}
import scala.jdk.FutureConverters._
import scala.util.Using

import carpool.shuffle.coordinator.Shuffle
import carpool.shuffle.health.StageFailure
import carpool.shuffle.health.StageFailure.FailureKind
import carpool.spark.stage.context.StageContext

/**
 * Brings the driver a stage of one partition. Its own node is tried first, because that spares the
 * link; but a job must not depend on that node's disk or daemon, so the others follow in turn.
 * A crew's driver is on the host of all its nodes, and reads their files as its executor does.
 *
 * @param most so many bytes from `offset` on: whole windows of a read
 */
private[spark] final class Fetch(
    podContext: StageContext,
    from: Shuffle,
    offset: Long = 0,
    most: Int = Int.MaxValue
) {
  import podContext.onLoop

  private val home = podContext.home.map(_.id)
  private val nodes = (home.toSeq ++ (from.owner(0) +: podContext.nodes.map(_.id))).distinct

  def blocks(tries: Int = 0): Future[Array[Byte]] = {
    val node = nodes(tries % nodes.size)
    through(node).recoverWith {
      case failure if tries + 1 < Fetch.MaxTries && !isFinal(failure) =>
        from.distrust(node)
        val again = Promise[Array[Byte]]()
        podContext.loop.schedule(
          tries * Fetch.BackOffMillis,
          () => again.completeWith(blocks(tries + 1))
        )
        again.future
    }
  }

  private def through(node: Int): Future[Array[Byte]] =
    from.deliver(node, java.util.List.of(0)).asScala.flatMap { _ =>
      val partition = from.handle(0)
      val isPastTheEnd = offset >= from.bytes(0)
      // A node outlives a data folder that hangs, and so must its driver.
      val mayHang = !podContext.spec.node(node).dataDirs.isEmpty
      if (home.exists(_ != node) || isPastTheEnd || mayHang)
        from.read(node, 0, offset, most).asScala
      else
        podContext.background(
          Using.resource(podContext.files.openLocal(node, partition)) { in =>
            in.skipNBytes(offset)
            in.readNBytes(most)
          }
        )
    }

  private def isFinal(failure: Throwable): Boolean =
    Set(FailureKind.FINAL, FailureKind.POD, FailureKind.IRREPRODUCIBLE)(
      StageFailure.of(failure, FailureKind.NODE).blame
    )
}

private[spark] object Fetch {
  private val MaxTries = 16
  private val BackOffMillis = 250L
}
