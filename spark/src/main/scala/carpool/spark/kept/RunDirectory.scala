package carpool.spark.kept

import scala.collection.mutable
import scala.concurrent.{ExecutionContext, Future}
import scala.jdk.CollectionConverters._
import scala.jdk.FutureConverters._

import carpool.link.{Digest, Meter, RefusedException}
import carpool.shuffle.health.{NodeTracker, StageFailure}
import carpool.shuffle.health.StageFailure.FailureKind
import carpool.shuffle.protocol._
import carpool.spark.common.Failures
import carpool.spark.runs.Slice

/**
 * Knows which of a pod's nodes keep which runs of one family. The nodes' disks are the only record,
 * so it asks them. It may be out of date, since a node checks again before a task reads. For the loop.
 *
 * @param control counts its calls
 */
final class RunDirectory(pod: NodeTracker, family: Digest, control: Meter)(implicit
    onLoop: ExecutionContext
) {
  import RunDirectory._

  private val bySlice = mutable.Map.empty[Slice, mutable.LongMap[Copies]]

  /** Learns what the nodes that answer have, but for the runs that are to be ignored. */
  def load(isIgnored: KeptRun => Boolean): Future[Unit] = onEachNode { node =>
    def from(partition: Int): Future[Unit] = {
      val list = ListRuns.newBuilder.setFirstPartition(partition)
      call(node, RunRequest.newBuilder.setList(list)).flatMap { answer =>
        val page = Messages.parse(RunListing.parser, answer)
        page.getRunsList.asScala.filterNot(isIgnored).foreach(add(node, _))
        if (page.getNextPartition > partition) from(page.getNextPartition) else Future.unit
      }
    }
    from(0)
  }

  private def add(node: Int, run: KeptRun): Unit = {
    val slice =
      Slice(Messages.digest(run.getKey.getSlice), Messages.digest(run.getFirstChunk), run.getChunks)
    val partition = run.getKey.getPartition
    bySlice.getOrElseUpdate(slice, mutable.LongMap.empty)(partition) =
      Copies(node :: holders(slice, partition), run.getBytes)
  }

  def slices: Seq[Slice] = bySlice.keys.toSeq

  /** How many partitions have runs of the slice. */
  def partitionsWith(slice: Slice): Int = bySlice.get(slice).fold(0)(_.size)

  def holders(slice: Slice, partition: Int): List[Int] =
    copies(slice, partition).fold(List.empty[Int])(_.nodes)

  def bytes(slice: Slice, partition: Int): Long = copies(slice, partition).fold(0L)(_.bytes)

  private def copies(slice: Slice, partition: Int) = bySlice.get(slice).flatMap(_.get(partition))

  /**
   * Has the node copy those of these runs that it lacks. Those that it cannot get have no holders
   * afterwards. Fails with a `StageFailure` if the node does.
   *
   * @param onFetched is told what that cost
   */
  def bringTo(node: Int, runs: Seq[(Slice, Int)])(onFetched: FetchResult => Unit): Future[Unit] =
    Future
      .traverse(runs.grouped(PageRuns).toSeq) { page =>
        val wanted = page.map { case (slice, partition) =>
          val sources = holders(slice, partition).filter(it => it != node && pod.isReachable(it))
          WantedRun.newBuilder
            .setKey(slice.keyIn(partition))
            .addAllSources(sources.sortBy(!pod.isAvailable(_)).map(Int.box).asJava)
            .build
        }
        call(node, RunRequest.newBuilder.setFetch(FetchRuns.newBuilder.addAllWanted(wanted.asJava)))
          .map { answer =>
            val result = Messages.parse(FetchResult.parser, answer)
            val lost = result.getLostList.asScala.map(_.toInt).toSet
            onFetched(result)
            for (
              ((slice, partition), position) <- page.zipWithIndex; old <- copies(slice, partition)
            )
              bySlice(slice)(partition) =
                old.copy(nodes = if (lost(position)) Nil else (old.nodes :+ node).distinct)
          }
      }
      .transform(_ => (), blame)

  /** Deletes these slices' runs from the nodes that answer. */
  def drop(unwanted: Seq[Slice]): Future[Unit] = {
    val keys = for {
      slice <- unwanted
      (partition, copies) <- bySlice.remove(slice).toSeq.flatten
      node <- copies.nodes
    } yield node -> slice.keyIn(partition.toInt)
    val byNode = keys.groupMap(_._1)(_._2)
    onEachNode { node =>
      Future.traverse(byNode.getOrElse(node, Nil).grouped(PageRuns).toSeq) { page =>
        call(node, RunRequest.newBuilder.setDrop(DropRuns.newBuilder.addAllKeys(page.asJava)))
      }
    }
  }

  def dropAll(): Future[Unit] =
    onEachNode(call(_, RunRequest.newBuilder.setDrop(DropRuns.newBuilder.setAll(true))))

  private def onEachNode(ask: Int => Future[Any]): Future[Unit] = {
    val nodes = pod.members.asScala.toSeq.map(_.node).filter(pod.isReachable)
    Future.traverse(nodes)(ask(_).recover(_ => ())).map(_ => ())
  }

  private def call(node: Int, request: RunRequest.Builder): Future[Array[Byte]] =
    pod.call(node, Messages.runs(family, request), control).asScala
}

private object RunDirectory {
  private val PageRuns = 10000

  private final case class Copies(nodes: List[Int], bytes: Long)

  private def blame(failure: Throwable): StageFailure = {
    val isFull = Failures.causes(failure).exists {
      case refused: RefusedException => refused.code == DiskBudget.FULL
      case _ => false
    }
    StageFailure.of(failure, if (isFull) FailureKind.DISK else FailureKind.NODE)
  }
}
