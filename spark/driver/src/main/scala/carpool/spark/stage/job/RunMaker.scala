package carpool.spark.stage.job

import scala.concurrent.{Future, Promise}
import scala.jdk.CollectionConverters._
import scala.jdk.FutureConverters._

import carpool.coding.Ownership
import carpool.shuffle.health.{Setback, StageFailure}
import carpool.shuffle.health.StageFailure.FailureKind
import carpool.shuffle.tasks.TaskScheduler
import carpool.spark.plan.{Stage, StageScan}
import carpool.spark.stage._
import carpool.spark.stage.context.StageContext
import carpool.spark.task.{FirstRowWriter, SizeExec}
import org.slf4j.LoggerFactory

/**
 * Shuffles a stage whose runs are kept, and makes those runs before any job reads them. A node makes
 * a partition's runs when a task first asks it for a row, so this runs such a task on the partition's
 * owner. If large outputs will be written from the rows, it runs one on their second writer too. See
 * journal/prepare.md. For the loop.
 *
 * @param kept has been claimed by the caller
 */
private[spark] final class RunMaker(
    podContext: StageContext,
    runs: StageRuns,
    kept: Stage,
    options: StageOptions
) {
  import podContext.{onLoop, pod}

  private val result = Promise[Unit]()
  private var reading = Option.empty[SparkWork[_, _]]

  def isDone: Boolean = result.isCompleted

  /** Succeeds once every partition has been read on one node at least. */
  def start(): Future[Unit] = {
    val started = for {
      reader <- podContext.background(RunMaker.readerOf(kept))
      (_, inputs) <- if (isDone) Future.never else runs.prepare(reader)
    } yield makeUnlessMade(inputs)
    started.failed.foreach(result.tryFailure)
    result.future
  }

  /** The first of the jobs that share the stage does the work. Another takes over if it fails. */
  private def makeUnlessMade(inputs: StageInputs): Unit = if (!isDone) {
    val from = inputs.shufflesRead.head
    from.runsMade.filterNot(_.value.exists(_.isFailure)) match {
      case Some(byAnother) =>
        byAnother.onComplete(_.fold(_ => makeUnlessMade(inputs), result.trySuccess))
      case None =>
        from.runsMade = Some(result.future)
        Future
          .delegate(supplySecondWriters(inputs))
          .map(second => if (!isDone) read(inputs, second))
          .failed
          .foreach(result.tryFailure)
    }
  }

  def cancel(): Unit =
    result.tryFailure(new StageFailure(FailureKind.FINAL, "the stage was cancelled"))

  def takeSetbacks(): Seq[Setback] = reading.toSeq.flatMap(_.takeSetbacks())

  /** By partition, the second writer that now has its rows. It is empty if none would pay. */
  private def supplySecondWriters(inputs: StageInputs): Future[Map[Int, Int]] = {
    val rows = new ReplicaRows(pod, inputs, isRepeatable = true, options.pricesOn(pod))
    val from = inputs.shufflesRead.head
    val owners = (0 until inputs.count).map(inputs.firstCandidate)
    def isSecond(partition: Int)(node: Int) =
      pod.isAvailable(node) && pod.areApart(owners(partition), node)
    val listening = owners.indices.flatMap(it => from.holders(it).find(isSecond(it)).map(it -> _))
    val outputBytes =
      RunMaker.NightsServed * options.outputs.map(_.bytes(from.totalBytes.toDouble)).sum
    // New rows go to both nodes that keep the old ones, or the second's runs would be of no use.
    // Copies of old runs cannot be called off, so what those lack must be little beside the new rows.
    val hasTwoKeepers = from.keptBytesToSendAgain < from.keptBytes / 2 &&
      from.keptBytesToSendAgain <= from.totalBytes - from.keptBytes
    def pays(isSent: Boolean) = hasTwoKeepers ||
      rows.pays(outputBytes.toLong, Audiences.millisToWrite(outputBytes), isSent)
    def count(bytes: Long): Unit = from.exchange.tally.copyBytes += bytes

    val supplied =
      if (from.kept.isEmpty || !pays(isSent = listening.nonEmpty)) Future.successful(Nil)
      else if (listening.nonEmpty) Future.successful(listening)
      else {
        val writers = ShareWriters.usual(owners, pod).map(Int.box).asJava
        if (writers.contains(Ownership.NONE)) Future.successful(Nil)
        else {
          val chosen = rows.regroup(writers)
          rows.supply(chosen).asScala.map { bytes =>
            count(bytes)
            owners.indices.map(partition => partition -> chosen.get(partition).toInt)
          }
        }
      }
    for (failure <- supplied.failed)
      RunMaker.log.warn(s"The runs of '$kept' get no second writers: ${failure.getMessage}")
    supplied.recover(_ => Nil).map { writers =>
      for ((node, partitions) <- writers.groupMap(_._2)(it => Int.box(it._1)))
        rows.copyKeptRuns(partitions.asJava, node, count)
      writers.toMap
    }
  }

  private def read(inputs: StageInputs, second: Map[Int, Int]): Unit = {
    val label = StageLabel(options.jobs, kept.id, kept).prefixed("runs of")
    val work =
      new SparkWork[Boolean, Boolean](
        podContext,
        label,
        // After all maps, which feed the link.
        options.priority + StageOptions.PrioritiesInBand / 2,
        inputs,
        FirstRowWriter,
        identity
      )
    reading = Some(work)
    var unsettled = inputs.count
    val scheduler = new TaskScheduler(
      pod,
      work,
      new TaskScheduler.Listener[Boolean] {
        override def onResult(input: Int, node: Int, hasRows: Boolean): Unit = ()
        override def onSettled(input: Int): Unit = {
          unsettled -= 1
          if (unsettled == 0) result.trySuccess(())
        }
        override def onFailure(failure: StageFailure): Unit = result.tryFailure(failure)
      }
    )
    result.future.onComplete { _ =>
      scheduler.stop()
      podContext.background(inputs.bound.unpersistBroadcasts())
    }
    val nodes = (0 until inputs.count).map { input =>
      val both = (inputs.firstCandidate(input) +: second.get(input).toSeq).distinct
      Int.box(input) -> both.filter(pod.isAvailable).map(Int.box).asJava
    }
    scheduler.start(nodes.toMap.asJava)
  }
}

private object RunMaker {
  private val log = LoggerFactory.getLogger(classOf[RunMaker])

  /** A second copy of runs is sent once, and spares the copies of the next night's outputs too. */
  private val NightsServed = 2

  private def readerOf(kept: Stage): Stage = kept.plan.session.withActive {
    new Stage(SizeExec(0, StageScan(kept)), None, None, kept.salt)
  }
}
