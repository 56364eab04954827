package carpool.spark.program.protocol

import carpool.spark.security.JobLogin
import java.nio.file.Path

import scala.jdk.CollectionConverters._

import carpool.shuffle.health.StageFailure
import carpool.shuffle.health.StageFailure.FailureKind
import carpool.shuffle.worker.MissingPieceException
import carpool.spark.columnar.ColumnRouter
import carpool.spark.commit.SyncOnClose
import carpool.spark.common.{Failures, Settings}
import carpool.spark.program.compat.{LocalProperties, OwnFileSystems, RemoteConstants}
import carpool.spark.program.sinks.{LeftFiles, StrandedFiles}
import carpool.spark.scratch.DamagedFileException
import carpool.spark.task.{
  LocalNode,
  OutOfHeap,
  ReadsBlocks,
  Router,
  RowSource,
  RowsWithMemo,
  TaskNotes
}
import org.apache.spark.scheduler.carpool.ExecutorNeed
import org.apache.spark.{Partition, SparkContext, SparkEnv, TaskContext, TaskKilledException}
import org.apache.spark.broadcast.Broadcast
import org.apache.spark.carpool.{
  AttachedBroadcast,
  CheckedRowQueues,
  LocalInputs,
  PackedValue,
  Unpacker
}
import org.apache.spark.carpool.core.Internals
import org.apache.spark.carpool.hooks.{ProgramEnd, ShutdownHooks}
import org.apache.spark.carpool.task.EnterFile
import org.apache.spark.rdd.RDD
import org.apache.spark.scheduler.carpool.{
  ExecutorLease,
  HoldsState,
  IdleTasks,
  InputMetrics,
  Subtask
}
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.util.CollectionAccumulator

/**
 * What a stage computes. `settings` become its tasks' local properties.
 */
final case class Code(
    rows: RDD[InternalRow],
    settings: Seq[(String, String)],
    files: LocalInputs,
    leftFiles: Option[LeftFiles]
)

/** One of the partitions that a stage computes, with some of the local files that it reads. */
final case class SplitWithFiles(partition: Partition, files: LocalInputs.Own)

/**
 * What a stage's packed objects need beside them. Each part reaches an executor once.
 *
 * @param additions the files that the program added after its workspace was sent
 * @param values by their keys, its own broadcasts and any that the records of earlier stages may hold
 * @param executorsWithHooks those in which the program's tasks have added shutdown hooks
 */
final case class Cargo(
    workspace: Broadcast[Workspace],
    additions: Seq[Broadcast[Workspace.Added]],
    values: Map[String, Broadcast[PackedValue]],
    executorsWithHooks: CollectionAccumulator[String],
    place: Cargo.Place,
    login: Option[JobLogin]
) {

  /** A task keeps to one copy of the program's files, even if another task finds it damaged. */
  @transient lazy val current: Workspace = (place match {
    case Cargo.Resident => workspace.value.intact()
    case Cargo.OnLibraries => workspace.value.onLibraries.intact()
    case Cargo.Alone => Workspace.ofThisExecutor(workspace.value)
  }).including(additions.map(_.value))

  def unpacker(sources: Map[String, RowSource]): Unpacker =
    new Unpacker(current, values, sources)
}

object Cargo {

  /** What the JVM in which its tasks run is shared with. */
  sealed trait Place
  case object Resident extends Place
  case object OnLibraries extends Place
  case object Alone extends Place

  object Place {
    def of(need: Option[ExecutorNeed]): Place =
      need.fold[Place](Resident)(it => if (it.kind.endsWithProgram) Alone else OnLibraries)
  }
}

final case class ShippedInput(index: Int, split: HeldBytes, sources: Map[String, RowSource])
    extends ReadsBlocks {
  override def reads: Seq[RowSource] = sources.values.toSeq

  /** Whether it reads several partitions of one cached RDD. `Cache` makes these keys. */
  def mergesACache: Boolean = {
    val rdds = sources.keys.toSeq.collect { case s"cached RDD $rdd $_" => rdd }
    rdds.distinct.size < rdds.size
  }
}

/**
 * Unpacks the code anew for each input, so that its accumulators count that input alone.
 *
 * @param tenure present if its code may keep state in its executor for later tasks
 */
private final class ShippedRDD(
    sc: SparkContext,
    code: HeldBytes,
    labels: Map[String, String],
    cargo: Cargo,
    reported: CollectionAccumulator[(Int, Array[Byte])],
    mayHaveSideEffects: Boolean,
    mayBeDuplicated: Boolean,
    datedRun: Option[Long],
    tenure: Option[Long],
    @transient private val inputs: Seq[ShippedInput]
) extends RDD[InternalRow](sc, Nil) {
  override protected def getPartitions: Array[Partition] = inputs.toArray

  override def compute(split: Partition, task: TaskContext): Iterator[InternalRow] = {
    val input = split.asInstanceOf[ShippedInput]
    if (mayHaveSideEffects) ExecutorLease.holdFor(task, LocalNode.current.spec.id)
    CheckedRowQueues.install()
    SyncOnClose.inTasks
    val hasReadTheDate = datedRun.fold(() => false)(DateReads.watchFor)
    if (cargo.place != Cargo.Alone) OwnFileSystems.inTasks
    cargo.current.nodeJars.locate()
    if (cargo.place != Cargo.Alone)
      ProgramEnd.expect(cargo.executorsWithHooks.id, cargo.current.classLoader)
    val unpack = cargo.unpacker(input.sources)
    val (thread, before) = (Thread.currentThread, Thread.currentThread.getContextClassLoader)
    task.addTaskCompletionListener[Unit](_ => thread.setContextClassLoader(before))
    thread.setContextClassLoader(cargo.current.classLoader)
    cargo.current.classLoader.environment.enter(task)
    AttachedBroadcast.offer(cargo.values, cargo.current, task)
    val program = cargo.executorsWithHooks.id
    RemoteConstants.enter(task, program, cargo.current.classLoader, input.mergesACache)
    EnterFile.reset()
    def hasStatics = tenure.nonEmpty && cargo.current.classLoader.hasStaticVariables
    task.addTaskCompletionListener[Unit](_ => if (hasStatics) HoldsState.announce())
    // The program's listeners may add to accumulators, or fail, so they run before the rows are kept.
    val own = Subtask.within(task)
    def blamingTheJob[T](step: => T): T = ShippedRDD.blamingTheJob(cargo.current)(own.run(step))
    def requireRunning(): Unit =
      blamingTheJob(ProgramEnd.requireRunning(cargo.executorsWithHooks.id))
    requireRunning()
    blamingTheJob(
      cargo.login.foreach(JobLogin.enter(_, Path.of(sys.props(Settings.PoolDirProperty))))
    )
    val startNanos = ShippedRDD.idleNanos
    val (meter, startCpuNanos) = (new InputMetrics.Meter(task), TaskNotes.cpuNanos)
    val opened = blamingTheJob(unpack[Code](code.get))
    val rows = blamingTheJob {
      // The reference runs its tasks in a job group of its own, which the program must not see.
      LocalProperties.Labels.foreach(Internals.propertiesOf(task).remove)
      Internals.propertiesOf(task).putAll((labels ++ opened.settings).asJava)
      // Python's relative paths lie in the first, and the JVM's in the second.
      val folders = Set(cargo.current.folder, Path.of("").toAbsolutePath)
      folders.foreach(StrandedFiles.watchIn(own.context, _))
      // No sink's JVM code runs in a resident executor, whose working folder is not a job's.
      val ofJobs = if (cargo.place == Cargo.Resident) Set(cargo.current.folder) else folders
      opened.leftFiles.foreach(_.watchIn(own.context, ofJobs, cargo.current.isUnwatched))
      if (!mayBeDuplicated) IdleTasks.watch(own.context)
      val mine = unpack[SplitWithFiles](input.split.get)
      opened.files.requireReachable(mine.files)
      opened.rows.iterator(mine.partition, own.context)
    }
    new RowsWithMemo {
      private var count = 0L

      /** See [[ShippedStage.MemoHeaderBytes]]. */
      override lazy val memo: Option[Array[Byte]] = {
        val metrics = meter.finish(count, TaskNotes.cpuNanos - startCpuNanos)
        val header = metrics.encoded ++ ShippedStage.marks(
          datedRun.filter(_ => hasReadTheDate()),
          tenure.filter(_ => hasStatics),
          hooksMayHoldRows
        )
        Some(header ++ unpack.updates.getOrElse(Array.emptyByteArray))
      }

      private lazy val hooksMayHoldRows =
        cargo.place == Cargo.Alone && mayHaveSideEffects && ShutdownHooks.mayHoldData

      private var hasEnded = false

      private def end(): Unit = {
        blamingTheJob(own.complete())
        requireRunning()
        cargo.current.verify()
        cargo.current.nodeJars.locate() // One may have been replaced while the task ran.
        memo.foreach(bytes => reported.add(input.index -> bytes))
        if (hooksMayHoldRows) cargo.executorsWithHooks.add(SparkEnv.get.executorId)
        // A Python worker's time can't be asked for, but this thread waited that long.
        if (unpack.usesPython) TaskNotes.spentOutside(ShippedRDD.idleNanos - startNanos)
        hasEnded = true
      }

      override def hasNext: Boolean = !hasEnded && (blamingTheJob(rows.hasNext) || { end(); false })
      override def next(): InternalRow = {
        count += 1
        blamingTheJob(rows.next())
      }
    }
  }
}

private object ShippedRDD {
  private def idleNanos: Long = System.nanoTime() - TaskNotes.cpuNanos

  /** A shuffle's keys are the program's expressions too, and may throw what it wants to catch. */
  def router(partitions: Int, packed: HeldBytes, cargo: Cargo): Router = Router.Deferred(
    partitions,
    () =>
      new Router.Route {
        private val route = cargo.unpacker(Map.empty)[Router](packed.get).open()
        override def begin(input: Int): Unit = route.begin(input)
        override def byColumns: Option[ColumnRouter] = route.byColumns
        override def apply(row: InternalRow): Int = blamingTheJob(cargo.current)(route(row))
      }
  )

  /** Or a program's own I/O errors would be held against the nodes, and slow every other job. */
  private def blamingTheJob[T](workspace: Workspace)(step: => T): T =
    try step
    catch {
      case e: Throwable if !isOfTheJvm(e) && !Failures.causes(e).exists(isOurs) =>
        workspace.verify() // A damaged file may be why it failed.
        val redactor = workspace.redactor
        throw new StageFailure(
          FailureKind.JOB,
          redactor.redact(explain(e)),
          Failures.pack(e, redactor)
        )
    }

  /** The root cause of a worker's crash is only the end of a stream. */
  private def explain(failure: Throwable): String = Option(failure.getMessage)
    .filter(_.startsWith("Python worker exited"))
    .getOrElse(Failures.explain(failure))

  /** A stack overflow is the program's doing, and would happen on any node. */
  private def isOfTheJvm(failure: Throwable): Boolean =
    failure.isInstanceOf[VirtualMachineError] && !failure.isInstanceOf[StackOverflowError]

  private def isOurs(failure: Throwable): Boolean = failure match {
    case _: StageFailure | _: MissingPieceException | _: TaskKilledException => true
    case _: DamagedFileException => true
    case _ if OutOfHeap.hasBrokenAClass(failure) => true
    case _ => failure.isInstanceOf[OutOfMemoryError] || s"$failure".contains("No space left")
  }
}
