package carpool.spark.stage

import java.util.concurrent.{CompletableFuture, ConcurrentHashMap}

import scala.collection.mutable
import scala.concurrent.{Future, Promise}
import scala.concurrent.duration._
import scala.jdk.CollectionConverters._
import scala.jdk.FutureConverters._
import scala.jdk.OptionConverters._
import scala.util.Failure

import carpool.link.Meter
import carpool.metadata.metrics.{ActionCost, Adoption, RunBytes, StageReport, StageSize}
import carpool.shuffle.health.{Setback, StageFailure}
import carpool.shuffle.health.StageFailure.FailureKind
import carpool.shuffle.tasks.{Reruns, Task, Work}
import carpool.spark.columnar.BlockSizeSample
import carpool.spark.columnar.codebook.Codebook
import carpool.spark.common.Failures
import carpool.spark.stage.context.{LaunchedTasks, StageContext}
import carpool.spark.task._
import org.apache.spark.scheduler.carpool.{CoreClaim, ExecutorNeed, Pins, Sweep}
import org.slf4j.LoggerFactory

/**
 * Runs a stage's tasks as Spark jobs. A task is launched only when its node has verified all the
 * partitions that it reads, so no core ever waits for the link.
 *
 * Tasks that are started together are one job, however long each node waits for its partitions. A job
 * for each node would cost the square of their number: Spark offers every executor to every job, and
 * tells every executor when a job's code can be deleted.
 *
 * @param read turns what `writer` sends back into the result, on any thread
 * @param meter counts the copies of the writer's codebook
 */
private[spark] final class SparkWork[W, R](
    podContext: StageContext,
    title: StageLabel,
    urgency: Int,
    stage: StageInputs,
    writer: InputWriter[W],
    read: W => R,
    meter: Meter = new Meter
) extends Work[R] {
  import SparkWork.{bytesToSend, log}
  import podContext.onLoop

  private val fullDisk = Promise[Unit]()
  private var allCpuNanos = 0L
  private val taskWaits = new TaskWaits
  private var runBytes = RunBytes.NONE
  private val adoptionByInputs = mutable.Map.empty[Int, Adoption]
  private lazy val swept =
    if (writer == FirstRowWriter) None else Sweeps.placeFor(podContext, stage, urgency)
  private var inputsTimed = 0
  private val secondsByInput = mutable.Map.empty[Int, Double]
  private val ownNanosByInput = mutable.Map.empty[Int, Long]
  private var inputsLaunched = 0
  private val supplied = mutable.BitSet.empty
  private var inputsEnded = 0
  @volatile private var heldBackUntil = Deadline.now
  private var sampledBlocks = BlockSizeSample.NONE

  /** From the tasks that have finished. */
  def blockSizes: BlockSizeSample = sampledBlocks

  private val setbacks = mutable.Buffer.empty[Setback]

  override def record(setback: Setback): Unit = {
    if (!writer.isInstanceOf[PartWriter]) setback.markAsOfMaps()
    setbacks += setback
  }

  /** Each is given once, so that the jobs that share a stage add up. */
  def takeSetbacks(): Seq[Setback] =
    try setbacks.toVector
    finally setbacks.clear()

  def inputTraffic: InputTraffic = stage.traffic.copy(runBytes = runBytes)

  /** Of stripes. An input that has run on several nodes counts once. */
  def adoption: Adoption = adoptionByInputs.values.foldLeft(Adoption.NONE)(_.plus(_))

  /** The part of the runs of inputs, on all their nodes, that has ended. */
  def done: Double = inputsEnded.toDouble / math.max(1, inputsLaunched)

  /** Call it when all that its tasks have made is where it should be. */
  def noteDelivered(): Unit = taskWaits.noteDelivered()

  def costOf(run: StageReport): ActionCost = ActionCost.of(run, allCpuNanos / 1e9, taskWaits.waits)

  /** Judged by the tasks that have finished, on however many nodes each input ran. */
  def size(outputBytes: Long): StageSize = new StageSize(
    stage.tables.asJava,
    stage.alignedShuffles.toSeq.flatten.map(_.id.hex).asJava,
    outputBytes,
    allCpuNanos / 1e9 * stage.count / math.max(1, inputsTimed),
    secondsByInput.values.maxOption.getOrElse(0.0),
    secondsByInput.values.toSeq.sorted.lift(secondsByInput.size / 2).getOrElse(0.0)
  )

  override def inputs(): Int = stage.count
  override def bytes(input: Int): Long = stage.bytes(input)
  override def cpuNanos(input: Int): Long = ownNanosByInput.getOrElse(input, 0L)
  override def bytesToFetch(input: Int, node: Int): Long = stage
    .partitionsOf(input)
    .collect { case (from, p) if !from.holders(p).contains(node) => from.bytes(p) }
    .sum
  override def bytesToDeliver(inputs: java.util.List[Integer], node: Int): Long =
    partitionsByShuffle(inputs).map { case (from, some) => from.bytesToDeliver(node, some) }.sum

  override def canAffordToDeliver(inputs: java.util.List[Integer], node: Int): Boolean =
    partitionsByShuffle(inputs).forall { case (from, some) => from.canAffordToDeliver(node, some) }

  override def reserveDelivery(input: Int, node: Int): Unit =
    for ((from, partition) <- stage.partitionsOf(input)) from.reserveDelivery(node, Seq(partition))

  private def partitionsByShuffle(inputs: java.util.List[Integer]): Map[Shuffled, Seq[Int]] =
    inputs.asScala.toSeq.flatMap(stage.partitionsOf(_)).groupMap(_._1)(_._2)
  override def describe(input: Int): String = stage.describe(input)
  override def describeLargestKey(input: Int): CompletableFuture[java.util.Optional[String]] =
    writer match {
      case _: LargestKeyWriter => super.describeLargestKey(input)
      case _ =>
        val found = Future.delegate(new LargestKeys(podContext, title).describe(stage, input))
        found.map(_.toJava).asJava.toCompletableFuture
    }
  override def isHeldBack: Boolean = heldBackUntil.hasTimeLeft()
  override def mayBeDoneAlready(): Boolean = writer.mayBeDoneAlready
  override def reruns(): Reruns = stage.reruns
  override def maxTries(): java.util.OptionalInt = stage.stage.maxTries.toJavaPrimitive
  override def mayBeDuplicated(): Boolean = stage.stage.mayBeDuplicated
  override def firstCandidate(input: Int): Int = stage.firstCandidate(input)
  override def candidates(input: Int): java.util.List[Integer] =
    stage.candidates(input).map(Int.box).asJava

  override def run(tasks: java.util.List[Task[R]]): Unit = {
    tasks.forEach(follow)
    val all = tasks.asScala.toIndexedSeq
    val byNode = all.groupBy(_.node)
    countCodebooks(byNode.keySet)
    byNode.keys.foreach(taskWaits.noteAsked)
    val inputRecovery = byNode.map { case (node, mine) => node -> supply(mine) }
    val hasExecutor = ConcurrentHashMap.newKeySet[Int]
    def isSupplied(node: Int) =
      inputRecovery(node).isDone && !inputRecovery(node).isCompletedExceptionally &&
        (stage.bound.executors.isEmpty || hasExecutor.contains(node))
    val submitted = submit(all, isSupplied)
    for ((node, mine) <- byNode) {
      inputRecovery(node).asScala.onComplete {
        case Failure(e) => mine.foreach(_.failed(StageFailure.of(e, FailureKind.NODE)))
        case _ =>
          taskWaits.noteSupplied(node)
          for (job <- submitted; _ <- job.executorOn(node)) {
            taskWaits.noteQueued(node)
            hasExecutor.add(node)
            mine.foreach(_.queued())
            job.wake()
          }
      }
    }
    for ((task, index) <- all.zipWithIndex; _ <- task.outcome.asScala.failed if task.hasStarted) {
      submitted.foreach(job => podContext.background(job.kill(index)))
    }
  }

  /** Each node fetches a codebook once, for the first of its tasks that needs it. */
  private def countCodebooks(nodes: Set[Int]): Unit = {
    writer.codebook.foreach(codebook => meter.add(bytesToSend(codebook, nodes)))
    for (from <- stage.shufflesRead; codebook <- from.codebook)
      from.exchange.tally.control.add(bytesToSend(codebook, nodes))
  }

  /** Succeeds once all these tasks have ended, if one was withdrawn or has failed. */
  private def anyGivenUp(tasks: Seq[Task[R]]): Future[Throwable] =
    CompletableFuture.allOf(tasks.map(_.outcome): _*).asScala.failed

  /** Completes when a task first fails for want of room on a disk. */
  def metAFullDisk: Future[Unit] = fullDisk.future

  private def follow(task: Task[R]): Unit = {
    inputsLaunched += task.inputs.size
    task.outcome.asScala.onComplete { outcome =>
      inputsEnded += task.inputs.size
      outcome match {
        case Failure(failure: StageFailure) =>
          log.warn(s"${where(task)} failed: ${failure.getMessage}")
          if (failure.blame == FailureKind.DISK) fullDisk.trySuccess(())
        case Failure(_) => if (log.isDebugEnabled) log.debug(s"${where(task)} was withdrawn")
        case _ => if (log.isDebugEnabled) log.debug(s"${where(task)} ${task.describeTimes}")
      }
    }
  }

  private def where(task: Task[R]) = {
    def name(node: Int) = podContext.spec.node(node).name
    val inputs = task.inputs.asScala.toSeq.map(_.toInt)
    val batches = inputs.flatMap(stage.batchesOf).distinct.map(_.map(name).mkString("+"))
    val batch = if (batches.isEmpty) "" else batches.mkString(" batch=", ",", "")
    val others = if (inputs.size > 1) s" (and ${inputs.size - 1} more)" else ""
    s"$title node=${name(task.node)}$batch: ${stage.describe(inputs.head)}$others"
  }

  private lazy val isSmall = (0 until stage.count).map(stage.bytes).sum < (podContext.cores << 18)

  private def partitionsOf(task: Task[R]) =
    if (stage.readsPartitions) task.inputs.asScala.flatMap(stage.partitionsOf(_)) else Nil

  private def supply(tasks: Seq[Task[R]]): CompletableFuture[Void] = {
    // Only an input's first task is due its rows. What a retry or a copy fetches is waste.
    for {
      task <- tasks
      input <- task.inputs.asScala if stage.needsSecondReceivers(input) && supplied.add(input)
      (from, partition) <- stage.partitionsOf(input)
    } from.addReceiver(task.node, partition)
    val lackedAtTheBestNode = for {
      task <- tasks if stage.readsPartitions
      input <- task.inputs.asScala
      (from, partition) <- stage.partitionsOf(input)
      if from.keptBytesLacking(task.node, partition) > 0 && task.node == stage.firstCandidate(input)
    } yield from -> partition
    for ((from, partitions) <- lackedAtTheBestNode.groupMap(_._1)(_._2))
      from.addReaderOfKeptRuns(tasks.head.node, partitions)
    val deliveries =
      tasks.flatMap(partitionsOf).groupMap(_._1)(_._2).map { case (from, partitions) =>
        from.deliver(tasks.head.node, partitions)
      }
    val broadcasts = stage.multicastsRead.map(_.deliver(tasks.head.node, Seq(0)))
    CompletableFuture.allOf(deliveries.toSeq ++ broadcasts ++ swept.map(_.opened): _*)
  }

  private def submit(
      tasks: IndexedSeq[Task[R]],
      isSupplied: Int => Boolean
  ): Future[LaunchedTasks] = {
    val submitted = podContext.background {
      val inputs = tasks.map { task =>
        task.node -> task.inputs.asScala.toSeq.map(input => input.toInt -> task.failuresOf(input))
      }
      val holders = stage.latestHolders(inputs.flatMap(_._2).map(_._1))
      val sc = podContext.session.sparkContext
      val (rows, passwords) = (stage.bound.rows, podContext.passwords)
      val rdd = new TaskRDD(
        sc,
        rows,
        writer,
        stage.codebooksRead,
        holders,
        passwords,
        swept.exists(_.isShared),
        inputs
      )
      val job = podContext.tasks.launch(title.text, rdd, pins(tasks, isSupplied)) {
        (index, outcome) =>
          // Decoding a large stage's results takes seconds in all, which the loop cannot spare.
          val decoded = outcome.copy(results = outcome.results.map(read))
          val task = tasks(index)
          Future {
            stage.noteFetches(
              task.node,
              task.inputs.asScala.view.map(_.toInt),
              outcome.fetchedChunks
            )
            report(task, decoded)
          }.failed.foreach(onLoop.reportFailure)
      }
      // Spark would wait for ever for the tasks that were withdrawn or lost.
      anyGivenUp(tasks).foreach(_ => job.cancel())
      job
    }
    submitted.flatMap(_.completion).failed.foreach { e =>
      // Spark has given up all these tasks, and some of them may have written their rows.
      val blame = if (stage.reruns == Reruns.NEVER) FailureKind.FINAL else FailureKind.JOB
      lazy val failure = new StageFailure(blame, Failures.explain(e))
      tasks.filterNot(_.outcome.isDone).foreach(_.failed(failure))
    }
    submitted
  }

  private def pins(tasks: IndexedSeq[Task[R]], isSupplied: Int => Boolean): Pins = new Pins {
    // A small stage holds up its job for longer than it would hold up anything else.
    override val priority: Int = if (isSmall) -1 else urgency
    override def node(task: Int): Int = tasks(task).node
    override val claim: CoreClaim = podContext.claimOf(title.jobs)
    override def isRepeatable: Boolean = stage.reruns != Reruns.NEVER
    override def heldBack(): Unit = heldBackUntil = SparkWork.HeldBackFor.fromNow
    override def isHeldBack: Boolean = SparkWork.this.isHeldBack
    override def yieldCore(task: Int): Unit = {
      log.info(s"$title gives up a core of ${podContext.spec.node(node(task)).name}")
      tasks(task).yieldCore()
    }
    override val sweep: Option[Sweep] = swept.map(_.sweep)
    private val partitions =
      for (place <- swept.toIndexedSeq; task <- tasks)
        yield partitionsOf(task).collectFirst { case (from, it) if from eq place.from => it }
    override def partition(task: Int): Int = partitions(task).getOrElse(0)
    override val executors: Option[ExecutorNeed] = stage.bound.executors
    override def isWaiting(task: Int): Boolean =
      !tasks(task).hasStarted && !tasks(task).outcome.isDone
    override def hasNoExecutor(task: Int, reason: String): Unit =
      tasks(task).failed(new StageFailure(FailureKind.FINAL, reason))
    override def cores(node: Int): Int = podContext.spec.node(node).cores
    override def isReady(node: Int): Boolean = isSupplied(node)
    override def mayLaunch(task: Int): Boolean = {
      taskWaits.noteStarted(tasks(task).node)
      tasks(task).started()
    }
    override def answered(task: Int): Unit = tasks(task).answered()
    override def isPreemptible(task: Int): Boolean =
      tasks(task).isPreemptible || tasks(task).outcome.isDone
    override def preempted(task: Int): Unit = tasks(task).preempted()
    override def exited(task: Int): Unit = {
      val message = "the job's code called System.exit in a task, which ends its executor"
      tasks(task).failed(
        if (stage.reruns != Reruns.NEVER) new StageFailure(FailureKind.JOB, message)
        else new StageFailure(FailureKind.FINAL, s"$message. The task may have written its rows")
      )
    }
    override def gotStuck(task: Int, reason: String): Unit =
      tasks(task).failed(new StageFailure(FailureKind.FINAL, reason))
    override def ranOutOfMemory(task: Int): Unit = tasks(task).failed(
      new StageFailure(FailureKind.MEMORY, "its executor did little but collect garbage")
    )
    override def lost(task: Int, reason: String): Unit =
      tasks(task).failed(new StageFailure(FailureKind.NODE, reason))
    override def lostWithExecutor(task: Int, reason: String): Unit =
      tasks(task).failed(new StageFailure(FailureKind.EXECUTOR, reason))
  }

  private def report(task: Task[R], outcome: Outcome[R]): Unit = outcome.failure match {
    case None =>
      stage.noteTaskOn(task.node)
      allCpuNanos += outcome.cpuNanos
      taskWaits.noteResult()
      runBytes = runBytes.plus(outcome.runs)
      for ((input, own) <- task.inputs.asScala.zip(outcome.adoptions) if own.allStripes > 0)
        adoptionByInputs.getOrElseUpdate(input, own)
      sampledBlocks = sampledBlocks.plus(outcome.blockSizes)
      inputsTimed += outcome.results.size
      task.inputs.forEach(secondsByInput(_) = outcome.cpuNanos / 1e9 / task.inputs.size)
      task.inputs.asScala.lazyZip(outcome.cpuNanosByInput).foreach(ownNanosByInput(_) = _)
      task.inputs.asScala.lazyZip(outcome.printed).foreach(stage.printout.add(_, _))
      task.finished(outcome.results.asJava)
    case Some(failure) =>
      if (failure.blame == FailureKind.INPUT)
        (partitionsOf(task).map(_._1) ++ stage.multicastsRead).foreach(_.distrust(task.node))
      if (failure.blame == FailureKind.GONE) stage.moved.look()
      failure.missingFile.ifPresent(podContext.missingBlobs.add)
      task.failed(failure)
  }
}

private[spark] object SparkWork {
  private val log = LoggerFactory.getLogger(classOf[SparkWork[_, _]])

  /** Spark offers free cores at least once a second. */
  private val HeldBackFor = 1500.millis
  private val codebookHolders = mutable.WeakHashMap.empty[Codebook, mutable.BitSet]

  private def bytesToSend(codebook: Codebook, nodes: Set[Int]): Long = synchronized {
    val holders = codebookHolders.getOrElseUpdate(codebook, mutable.BitSet.empty)
    nodes.count(holders.add).toLong * codebook.bytes
  }
}
