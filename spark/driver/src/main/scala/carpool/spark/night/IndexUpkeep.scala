package carpool.spark.night

import scala.collection.mutable
import scala.concurrent.Future
import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._

import carpool.metadata.catalog.Table
import carpool.metadata.index.{IndexKey, TableIndex}
import carpool.metadata.jobs.{Night, Preparation}
import carpool.spark.plan.{IndexStage, Snapshot, Stage}
import carpool.spark.stage._
import carpool.spark.stage.job.RunMaker
import org.apache.spark.internal.Logging

/**
 * Adds appended rows to the pod's indexes, one index at a time, while the pod has nothing else to do. It
 * gives up at once when a job comes, and that job takes over the finished maps. It is no job itself, so
 * it appears in no report. See journal/index-upkeep.md. For the loop.
 *
 * @param isIdle whether no job is being planned or run
 */
private[night] final class IndexUpkeep(podContext: NightContext, runs: StageRuns)(
    isIdle: () => Boolean
) extends Logging {
  import IndexUpkeep._
  import podContext.{onLoop, pool}

  /** What the last look found, unless a job has come since. */
  private var seen = Set.empty[Version]

  /** Those that have been built, or have failed. The next job that needs their rows tries again. */
  private val settled = mutable.Set.empty[Version]
  private var current = Option.empty[RunMaker]
  private var isLooking = false

  def isAtWork: Boolean = current.nonEmpty

  /** An index is built when two looks in a row find it behind, so not in the middle of a load. */
  def look(): Unit =
    if (!isIdle()) stop()
    else if (!isLooking && !isAtWork) {
      isLooking = true
      val found = for {
        behind <- podContext.background(findBehind())
        next = behind.find { case (version, _) => seen(version) && !settled(version) }
        _ = seen = behind.keySet
        _ = settled.filterInPlace(seen)
        _ <- next.fold(Future.unit) { case (version, (index, table)) =>
          begin(version, index, table)
        }
      } yield ()
      found.onComplete { end =>
        isLooking = false
        end.failed.foreach(logWarning("The indexes could not be brought up to date", _))
      }
    }

  def stop(): Unit = {
    seen = Set.empty
    current.foreach(_.cancel())
  }

  /** Blocks. A job that was planned after the table's last load has added the rows that it read. */
  private def findBehind(): Map[Version, (TableIndex, Table)] = (for {
    (name, indexes) <- pool.indexes.list.asScala.toSeq.groupBy(_.table)
    table <- podContext
      .latestTable(name)
      .flatMap(_.inPod(podContext.spec, podContext.podId).toScala)
      .toSeq
    loadedAtMillis <- table.segments.asScala.map(_.loadedAtMillis).maxOption.toSeq
    index <- indexes
    if (index.readAtMillis < loadedAtMillis || index.declared && index.bytes == 0) && isReadHere(
      index
    )
  } yield Version(
    IndexKey.of(index),
    index.foundedAtMillis,
    loadedAtMillis
  ) -> (index, table)).toMap

  /** Blocks. Each pod has runs of its own, which serve only the jobs that it is given. */
  private def isReadHere(index: TableIndex): Boolean = podContext.spec.pods.size == 1 ||
    (index.readers.asScala.lastOption ++ Some(Preparation.ofIndexes(index.table).name))
      .flatMap(pool.journal.job(_).toScala)
      .headOption
      .exists(_.posting.pod == podContext.podId)

  private def begin(version: Version, index: TableIndex, table: Table): Future[Unit] = for {
    frozen <- podContext.background {
      podContext.session.withActive(IndexStage.of(index, new Snapshot(table)))
    }
    room <- podContext.background(podContext.roomBytes())
    rate <- podContext.linkBytesPerSecond(0)
    // It sends rows to second writers only if they have the older ones.
    options = StageOptions(
      Priority,
      Priority,
      seatsBySize = false,
      0,
      new CodingRules(podContext.nodes).prices(rate),
      Seq(s"${index.table}@upkeep"),
      outputs = Nil,
      roomBytes = room
    )
    stage <- frozen.fold(
      why => Future.successful(Left(why)),
      IndexCuts.settled(podContext, _)(sample(_, options)).map(Right(_))
    )
  } yield stage match {
    case Left(why) =>
      logInfo(s"The index ${version.key} is left to the next job that reads it, because $why")
      settled += version
    case Right(stage) => if (seen(version) && isIdle()) build(version, stage, options)
  }

  /** A job may come to share a sample, so it is as urgent as a job's own would be. */
  private def sample(stages: Seq[Stage], options: StageOptions): Future[Seq[Array[Byte]]] = {
    val all = stages.flatMap(_.lineage).distinctBy(_.id)
    runs.claim(all, _ => options.copy(priority = -1, linkPriority = -1))
    Future
      .traverse(stages)(runs.run(_).blocks)
      .andThen(_ => runs.delete(runs.release(all, keepData = false)._2))
  }

  private def build(version: Version, stage: IndexStage, options: StageOptions): Unit = {
    val maker = new RunMaker(podContext, runs, stage, options)
    var isReleased = false
    def release(keepData: Boolean): Unit = if (!isReleased) {
      isReleased = true
      current = None
      runs.beforeClaims = () => ()
      runs.delete(runs.release(stage.lineage, keepData)._2)
    }
    runs.claim(stage.lineage, _ => options)
    current = Some(maker)
    // A job must not inherit the stage with these options.
    runs.beforeClaims = () => {
      stop()
      release(keepData = true)
    }
    maker.start().onComplete { end =>
      val wasStopped = end.isFailure && !seen(version)
      release(keepData = wasStopped)
      if (!wasStopped) {
        settled += version
        end.fold(
          logWarning(s"The index ${version.key} could not be brought up to date", _),
          _ => logInfo(s"The index ${version.key} is up to date")
        )
        look()
      }
    }
  }
}

private object IndexUpkeep {
  private final case class Version(key: IndexKey, foundedAtMillis: Long, loadedAtMillis: Long)

  /** Below every job's. */
  private val Priority = NightPlan.firstOfBand(-Night.HIGHEST_PRIORITY - 1)
}
