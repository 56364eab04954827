package carpool.spark.kept

import scala.concurrent.{ExecutionContext, Future}
import scala.jdk.CollectionConverters._
import scala.jdk.FutureConverters._

import carpool.link.{Digest, Meter, RefusedException}
import carpool.shuffle.health.{NodeTracker, StageFailure}
import carpool.shuffle.health.StageFailure.FailureKind
import carpool.shuffle.protocol._
import carpool.spark.common.Failures
import carpool.spark.kept.RunTable.Copies
import carpool.spark.runs.Slice

/**
 * Knows which of a pod's nodes keep which runs of one family. The nodes' disks are the only record,
 * so it asks them. It may be out of date, since a node checks again before a task reads. For the loop.
 *
 * @param control counts its calls
 */
final class RunDirectory(pod: NodeTracker, val family: Digest, control: Meter)(implicit
    onLoop: ExecutionContext
) {
  import RunDirectory._

  private val table = new RunTable

  /** On the loop, which does its other work between any two nodes' pages. */
  private val inTurn = ExecutionContext.fromExecutor(pod.loop.inTurns, onLoop.reportFailure)

  /** Learns what the nodes that answer have, but for the runs that are to be ignored. */
  def load(isIgnored: KeptRun => Boolean): Future[Unit] = onEachNode { node =>
    def from(partition: Int): Future[Unit] = {
      val list = ListRuns.newBuilder.setFirstPartition(partition)
      call(node, RunRequest.newBuilder.setList(list)).flatMap { answer =>
        val page = Messages.parse(RunListing.parser, answer)
        page.getRunsList.asScala.filterNot(isIgnored).foreach(add(node, _))
        if (page.getNextPartition > partition) from(page.getNextPartition) else Future.unit
      }(inTurn)
    }
    from(0)
  }

  private def add(node: Int, run: KeptRun): Unit = {
    val slice =
      Slice(Messages.digest(run.getKey.getSlice), Messages.digest(run.getFirstChunk), run.getChunks)
    val partition = run.getKey.getPartition
    table.noteRows(slice, partition, run.getRows)
    table(slice, partition) = Copies(node :: holders(slice, partition), run.getBytes)
  }

  def slices: Seq[Slice] = table.slices

  /** How many partitions have runs of the slice. */
  def partitionsWith(slice: Slice): Int = table.partitionsWith(slice)

  /** See [[RunTable.mayHaveRows]]. */
  def mayHaveRows(slice: Slice, rows: Long, partitions: Int): Boolean =
    table.mayHaveRows(slice, rows, partitions)

  def holders(slice: Slice, partition: Int): List[Int] =
    table.get(slice, partition).fold(List.empty[Int])(_.nodes)

  /** See [[RunTable.runsOf]]. */
  def runsOf(slices: Seq[Slice]): Int => List[Copies] = table.runsOf(slices)

  /**
   * Has the node copy those of these runs that it lacks. Those that it cannot get have no holders
   * afterwards. Fails with a `StageFailure` if the node does.
   *
   * @param onFetched is told what that cost
   */
  def bringTo(node: Int, runs: Seq[(Slice, Int)])(onFetched: FetchResult => Unit): Future[Unit] =
    Future
      .traverse(runs.grouped(PageRuns).toSeq) { page =>
        def wanted = page.map { case (slice, partition) =>
          val sources = holders(slice, partition).filter(it => it != node && pod.isReachable(it))
          WantedRun.newBuilder
            .setKey(slice.keyIn(partition))
            .addAllSources(sources.sortBy(!pod.isAvailable(_)).map(Int.box).asJava)
            .build
        }
        def request =
          RunRequest.newBuilder.setFetch(FetchRuns.newBuilder.addAllWanted(wanted.asJava))
        Future
          .delegate(call(node, request))(inTurn)
          .map { answer =>
            val result = Messages.parse(FetchResult.parser, answer)
            val lost = result.getLostList.asScala.map(_.toInt).toSet
            onFetched(result)
            for (
              ((slice, partition), position) <- page.zipWithIndex;
              old <- table.get(slice, partition)
            )
              table(slice, partition) =
                old.copy(nodes = if (lost(position)) Nil else (old.nodes :+ node).distinct)
          }(inTurn)
      }
      .transform(_ => (), blame)

  /** Deletes these slices' runs from the nodes that answer. */
  def drop(unwanted: Seq[Slice]): Future[Unit] = {
    val removed = table.remove(unwanted)
    pod.loop.inBackground(() => removed.toSeq.groupMap(_._1)(_._2)).asScala.flatMap { byNode =>
      onEachNode { node =>
        Future.traverse(byNode.getOrElse(node, Nil).grouped(PageRuns).toSeq) { page =>
          def keys = page.map { case (slice, partition) => slice.keyIn(partition) }
          def request = RunRequest.newBuilder.setDrop(DropRuns.newBuilder.addAllKeys(keys.asJava))
          Future.delegate(call(node, request))(inTurn)
        }
      }
    }
  }

  private def onEachNode(ask: Int => Future[Any]): Future[Unit] = {
    val nodes = pod.members.asScala.toSeq.map(_.node).filter(pod.isReachable)
    Future.traverse(nodes)(ask(_).recover(_ => ())).map(_ => ())
  }

  private def call(node: Int, request: RunRequest.Builder): Future[Array[Byte]] =
    pod.call(node, Messages.runs(family, request), control).asScala
}

private object RunDirectory {
  private val PageRuns = 10000

  private def blame(failure: Throwable): StageFailure = {
    val isFull = Failures.causes(failure).exists {
      case refused: RefusedException => refused.code == DiskBudget.FULL
      case _ => false
    }
    StageFailure.of(failure, if (isFull) FailureKind.DISK else FailureKind.NODE)
  }
}
