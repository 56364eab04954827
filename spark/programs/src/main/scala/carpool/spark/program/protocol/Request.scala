package carpool.spark.program.protocol

import carpool.spark.security.JobLogin
import java.net.InetSocketAddress
import java.nio.file.Path

import scala.jdk.CollectionConverters._

import carpool.link.Digest
import carpool.metadata.common.Json
import carpool.metadata.index.{Demand, TableIndex}
import carpool.metadata.jobs.{FencingToken, JobRecord, ProgramReads}
import carpool.metadata.spec.StoredFile
import carpool.shuffle.tasks.Reruns
import carpool.spark.plan.portable.PortableStage
import org.apache.spark.carpool.JvmState

/** What an application asks of its host. `A` is the answer. */
sealed trait Request[A] extends Serializable

object Request {
  val StretchBytes: Int = 32 << 20

  case object Begin extends Request[Launch]

  /** The program has ended well, and its process will ask to [[Begin]] another. */
  case object Finish extends Request[Unit] {

    /** It comes first, on standard error, so that the host knows when it has read all of that. */
    val EndOfErrors: Char = 0
  }

  /** Runs nothing yet. The application calls the stage by `number` from then on. */
  final case class Define(number: Long, stage: StageSpec) extends Request[Unit]

  /**
   * Like [[Define]], for a stage that the host compiles itself. Gives none if the host cannot
   * use the plan.
   *
   * @param tables as JSON
   */
  final case class DefinePlan(
      number: Long,
      stage: PortableStage,
      tables: Seq[Array[Byte]],
      earlier: Seq[Long]
  ) extends Request[Option[DefinedPlan]]

  /** Notes what one query's shuffles ask of the tables' indexes, and gives those that it may read. */
  final case class AskForIndexes(demands: Seq[Demand]) extends Request[Seq[TableIndex]]

  /** Whether it could matter how many rows that demand sends: its table is large, and no index serves it. */
  final case class MayFoundAnIndex(demand: Demand) extends Request[Boolean]

  /** Whether only the program's own functions would keep a shuffle of so large a table from a trial of coding. */
  final case class MayCodeWithoutFunctions(tableBytes: Long) extends Request[Boolean]

  /**
   * Runs a stage that has one partition, and gives the size of its blocks.
   *
   * @param mostBytes the application gives up on results that are larger
   */
  final case class Run(number: Long, mostBytes: Long = Long.MaxValue) extends Request[Done[Long]]

  /** Gives the next [[StretchBytes]] of those blocks, or the rest. */
  final case class Stretch(number: Long, from: Long) extends Request[Array[Byte]]

  /** Stores a stretch of a large broadcast value or added file. Stages then name it by its digest. */
  final case class Stow(bytes: Array[Byte]) extends Request[Unit]

  /** Makes a stage's rows a part of the job's output, under a name that it has not used before. */
  final case class Publish(number: Long, name: String) extends Request[Done[Seq[StoredFile]]]

  /** Makes a `Save`, as JSON, a part of the job's output. It replaces an earlier one of its name. */
  final case class ListSave(save: Array[Byte]) extends Request[Unit]

  /** Gives the next [[StretchBytes]] of a file that a sink's task has left in that executor, or the rest. */
  final case class ReadTaskFile(executor: String, path: String, from: Long)
      extends Request[Array[Byte]]

  /** Makes an archive of such files, which the program has stored, a part of the job's output. */
  final case class KeepTaskFiles(zip: StoredFile) extends Request[Unit]

  /** How many bytes its saves have put on the link so far, beside the copies of the job's output. */
  final case class SavesSent(totalBytes: Long) extends Request[Unit]

  /** Takes what was published under that name out of the job's output. Its files can still be read. */
  final case class Withdraw(name: String) extends Request[Unit]

  /** The chunks that the pod's tasks are waiting for, because no holder has them. */
  case object MissingChunks extends Request[Set[Digest]]

  /** Makes a [[Run]] or [[Publish]] of the channel's number `request` fail, unless it has ended. */
  final case class Cancel(request: Long) extends Request[Unit]

  /** The stage will hardly be read again, so the nodes may evict its rows. */
  final case class Demote(number: Long) extends Request[Unit]

  /** No later stage will read this one. It is demoted until those that do are forgotten too. */
  final case class Forget(number: Long) extends Request[Unit]

  /** It has found no chunk that it wants in a table with these segments, or no table of that name. */
  final case class ReadNothing(table: String, segmentIds: Seq[String]) extends Request[Unit]

  /** The next of its `ProgramReads`, as JSON. */
  final case class Saw(reads: Array[Byte]) extends Request[Unit]

  /** Something that the job's report should say. */
  final case class Note(text: String) extends Request[Unit]

  /** The next stretch of its standard output. */
  final case class Print(bytes: Array[Byte]) extends Request[Unit]
}

/**
 * @param id the host's name for the stage
 * @param inputs how many tasks the program's listeners will hear of
 * @param isSorted whether its kept runs are sorted, so that code may be compiled for that order
 */
final case class DefinedPlan(id: Digest, inputs: Int, isSorted: Boolean)

/**
 * With the news of the stage and of those before it. Each stage's is told once.
 *
 * @param cost an `ActionCost`, as JSON
 */
final case class Done[A](value: A, news: Seq[StageNews], cost: Array[Byte])

/** What a stage's inputs have measured (encoded `InputMetrics`, by index) and have added to accumulators. */
final case class StageNews(number: Long, metrics: Seq[(Int, Array[Byte])], updates: Seq[Update])

/** What one input added to its stage's accumulators. It calls each by its place among `ids`. */
final case class Update(ids: IndexedSeq[Long], values: Array[Byte])

/**
 * @param job as JSON
 * @param run the id of this try, or for a replay that of the try that completed
 * @param connectAddress where it should listen, if it is a Spark Connect server
 * @param pins for a replay alone: the segments of each table that the job read
 * @param mandate for all but a replay
 * @param replay for a replay alone
 * @param functionSalt is the same only for the tries that resume each other's work
 * @param neededOutputs changes when a job that it needs has another result
 * @param isNeeded whether another job needs this one, and so may read its output as a table
 * @param mayStay whether the host has use for the process afterwards: see [[Request.Finish]]
 */
final case class Launch(
    job: Array[Byte],
    partitions: Int,
    run: String,
    connectAddress: InetSocketAddress,
    pins: Option[Map[String, Seq[String]]],
    mandate: Option[FencingToken],
    replay: Option[ReplayInputs] = None,
    functionSalt: String = "",
    neededOutputs: String = "",
    isNeeded: Boolean = false,
    mayStay: Boolean = false
) {

  /** Begins the id of each segment that this try saves. The reference knows them by it. */
  def segmentPrefix: String = s"$run-"

  /** Did this very try save that segment? */
  def owns(segmentId: String): Boolean = segmentId.startsWith(segmentPrefix)

  /**
   * Whether it replays a complete run, and so changes no table and no file. The reference does, and
   * so does the run that makes a lost output again.
   */
  def isReference: Boolean = pins.nonEmpty

  /** Whether it is the replay that makes a lost output again. Unlike the reference, it has no sandbox. */
  def isReplayOnPod: Boolean = replay.exists(_.folder.isEmpty)

  /** The reference runs nothing but code, and so checks what a pod has made of the plans. */
  def takesPlans: Boolean = !isReference || isReplayOnPod

  /** @param folder see [[ReplayInputs]] */
  def asReplayOf(complete: JobRecord, folder: Option[Path]): Launch = {
    val reads = Option(complete.decisions.programReads).getOrElse(ProgramReads.NONE)
    val parts = complete.output.files.asScala.map(file => file.name -> file.digest)
    val saves = complete.output.saves.asScala.map(_.name).toSet
    copy(
      run = complete.output.fingerprint,
      pins = Some(complete.decisions.tableSegments.asScala.view.mapValues(_.asScala.toList).toMap),
      mandate = None,
      replay = Some(ReplayInputs(Json.toBytes(reads), folder.map(_.toString), parts.toMap, saves))
    )
  }
}

/**
 * @param reads the job's `ProgramReads`, as JSON
 * @param folder where the reference's host keeps chunks, and the part files that it has written. A
 *   pod keeps them on its nodes instead.
 * @param output the files of the complete run's output, by their names
 * @param saves the names of that output's `Save`s
 */
final case class ReplayInputs(
    reads: Array[Byte],
    folder: Option[String],
    output: Map[String, Digest],
    saves: Set[String]
) {

  /** Whether the complete run wrote just these files. An output of one write has no folders. */
  def hasWritten(name: String, files: Seq[StoredFile]): Boolean = {
    val folder = if (output.keys.exists(_.contains('/'))) s"$name/" else ""
    output.filter(_._1.startsWith(s"${folder}part-")) == files
      .map(it => folder + it.name -> it.digest)
      .toMap
  }

  def writtenFile(digest: Digest): Option[Path] = folder.map(Path.of(_, s"written-$digest"))
}

/**
 * @param id equal only for stages that give the same bytes
 * @param partitions of its output, or 0 if it writes files
 * @param isAction whether its rows are an action's result
 * @param holdsFunctions false only if its rows follow from its inputs by Spark's own code alone
 * @param runsUserCode whether its tasks are known to call the program's own code
 * @param mayReadTheDate see [[carpool.spark.plan.rules.TodaysDate]]
 * @param reruns as far as the write or the action that it belongs to restricts them
 * @param code a packed [[Code]]
 * @param router a packed `Router`
 * @param tables those that it scans, as JSON
 * @param earlier the numbers of the stages that it reads
 * @param broadcasts the values that its packed objects refer to
 * @param accumulators the program's ids of those that it may add to
 * @param addedFiles by name, those that the program added while it ran
 * @param settings those of the Spark context that its tasks see
 * @param context names the Spark context, for each numbers its broadcasts from zero, and the session if
 *   that is a notebook's
 * @param labels local properties for its tasks. See `LocalProperties.chosenLabels`.
 * @param isSpreadOnPurpose see [[carpool.spark.plan.Stage]]
 * @param keepsPartitions whether each input's rows all go to the partition of the same number
 * @param callsOwnFunctions like `runsUserCode`, but the known libraries, such as Iceberg, do not count
 * @param hasOwnAccumulators whether any of `accumulators` is more than one of Spark's SQL metrics
 */
final case class StageSpec(
    id: Digest,
    title: String,
    schemaJson: String,
    partitions: Int,
    isDeterministic: Boolean,
    isAction: Boolean,
    holdsFunctions: Boolean,
    runsUserCode: Boolean,
    jvmState: JvmState,
    mayReadTheDate: Boolean,
    reruns: Reruns,
    code: Array[Byte],
    router: Array[Byte],
    inputs: IndexedSeq[InputSpec],
    tables: Seq[Array[Byte]],
    earlier: Seq[Long],
    broadcasts: Seq[Value],
    accumulators: IndexedSeq[Long],
    addedFiles: Map[String, Value],
    nodeJars: NodeJars,
    settings: Seq[(String, String)],
    context: String,
    labels: Map[String, String],
    isSpreadOnPurpose: Boolean,
    keepsPartitions: Boolean,
    reply: Option[ReplySpec],
    hasOwnAccumulators: Boolean = false,
    login: Option[JobLogin] = None,
    callsOwnFunctions: Boolean = false
)

/**
 * The chunks that a stage replies to. See [[carpool.spark.plan.ToHolders]].
 *
 * @param tables each as JSON, with the places of its chunks that are read
 */
final case class ReplySpec(tables: Seq[(Array[Byte], Seq[Int])], isLast: Boolean)

/** A packed broadcast value, or the contents of an added file. */
sealed trait Value extends Serializable {
  def digests: Seq[Digest] = this match {
    case Value.Enclosed(bytes) => Seq(Digest.of(bytes))
    case Value.Stowed(stretches) => stretches
  }
}

object Value {
  final case class Enclosed(bytes: Array[Byte]) extends Value

  /** See [[Request.Stow]]. */
  final case class Stowed(stretches: Seq[Digest]) extends Value
}

/**
 * @param split a packed partition of the code's rows
 * @param reads by the keys that the code knows them by
 */
final case class InputSpec(split: Array[Byte], reads: Map[String, Read])

sealed trait Read extends Serializable

object Read {
  final case class Chunk(table: Int, name: String, digest: Digest) extends Read

  /** @param sortedBy the order that the code was compiled for. The host delivers it, or fails. */
  final case class Partition(stage: Long, partition: Int, sortedBy: Seq[Int]) extends Read
}
