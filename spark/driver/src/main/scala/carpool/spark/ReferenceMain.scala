package carpool.spark

import java.io.BufferedInputStream
import java.nio.file.{Files, Path, StandardCopyOption}
import java.nio.file.StandardOpenOption.{APPEND, CREATE}

import scala.collection.mutable
import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._
import scala.util.Using

import carpool.metadata.Pool
import carpool.metadata.common.{UnavailableException, UserError}
import carpool.metadata.jobs.{Job, Preparation}
import carpool.metadata.spec.StoredFile
import carpool.spark.columnar.{BlockDecoder, BlockSink, Shares}
import carpool.spark.plan.{Binder, Stage, StageRules}
import carpool.spark.plan.jobs.{AdaptivePlanner, JobPlan, PlanRules}
import carpool.spark.process.CommandMain
import carpool.spark.program.compat.PortableEnums
import carpool.spark.task._
import org.apache.spark.{Partition, TaskContext}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow

/**
 * `POOLDIR JOB DIR programs-too|no-programs`: writes what the job gives in one process, one task at
 * a time. A program may run only if this process is confined, or its user has said so.
 */
object ReferenceMain {
  def main(args: Array[String]): Unit = CommandMain.run {
    PortableEnums.install()
    Using.resource(Pool.connect(Path.of(args(0)))) { pool =>
      val record = pool.journal.job(args(1)).toScala.getOrElse {
        throw new UserError(s"no job is named '${args(1)}': submit it with `carpool run` first")
      }
      if (record.job.isProgram && args(3) != "programs-too") {
        throw new UserError(s"job '${args(1)}' has just been replaced by a program: try again")
      }
      Preparation.requireNone(record.job)
      val decisions = Option(record.decisions).getOrElse {
        throw new UserError(s"job '${args(1)}' has not been planned yet: see `carpool report`")
      }
      Using.resource(new OneProcess(pool)) { process =>
        import process.{scratch, session}
        val pinned = record.withDecisions(decisions.ofUnchangedTables)
        val tables =
          pool.journal.inputs
            .tablesAsDecided(pinned, pool.snapshots.read.tablesFor(record))
            .asScala
            .toSeq
        val reference = new Reference(process.store.downloadForCommand, scratch)
        val folder = Files.createDirectories(Path.of(args(2)))
        if (record.job.kind == Job.APPLICATION) {
          val application = new ApplicationReference(record, reference, scratch)
          application.write(session, Path.of(args(0)), folder)
        } else {
          val plan =
            JobPlan(session, record.job, tables, _ => decisions, clock = Option(decisions.clock))
          reference.write(plan, folder)
        }
      }
    }
  }
}

/** Runs stages with none of the exchange: a partition is a file that inputs append to in turn. */
private[spark] class Reference(download: (StoredFile, Path) => Unit, scratch: Path) extends Binder {
  private val finished = mutable.Map.empty[String, Shares]

  /** Why a chunk was out of reach. A program learns only the words, and fails in its own way. */
  @volatile var outage: Option[UnavailableException] = None

  def write(plan: JobPlan, folder: Path): Unit = write(lastStageOf(plan), plan.format, folder)

  /** Runs the stages on whose rows the plan depends. */
  def lastStageOf(plan: JobPlan): Stage = AdaptivePlanner(plan.unrolled(fetch)).await(fetch)

  def write(last: Stage, format: PartFormat, folder: Path): Unit = {
    val bound = bind(last)
    val (rows, cuts, target) = (bound.rows, bound.cuts, folder.toString)
    val unnamed = (input: Int, position: Long) => Path.of(target, s".part-$input-$position")
    val written = Reference.inOrder(rows, rows.partitions.indices) { (input, all) =>
      if (!format.isWritten(input, all)) Nil
      else
        cuts.each(all) { (position, own) =>
          format.write(own, Files.newOutputStream(unnamed(input, position)), new Counters)
          input -> position
        }
    }
    val files = written.flatMap(_._1)
    for ((file, number) <- files.zip(cuts.numbers(files)))
      Files.move(
        unnamed.tupled(file),
        folder.resolve(format.fileName(number)),
        StandardCopyOption.REPLACE_EXISTING
      )
  }

  override def rules: StageRules = PlanRules

  override def chunk(file: StoredFile): BlockSource = {
    val copy = scratch.resolve(file.digest.hex)
    try if (Files.notExists(copy)) download(file, copy)
    catch {
      case unavailable: UnavailableException =>
        outage = Some(unavailable)
        throw unavailable
    }
    Reference.FileSource(copy.toString)
  }

  override def partition(stage: Stage, partition: Int): BlockSource = {
    if (!finished.contains(prefixOf(stage))) shuffle(stage, _ => true)
    val grouped = finished(prefixOf(stage))
    val share = grouped.shareOf(partition)
    Reference.FileSource(prefixOf(stage) + share, grouped.slotToRead(partition))
  }

  /** The reference merges no partitions, so that it also checks the pool's merging. */
  protected def shares(stage: Stage): Shares = Shares.unmerged(stage.partitions)

  override def fetch(stage: Stage): Array[Byte] =
    Using.resource(partition(stage, 0).open())(_.readAllBytes())

  protected def bind(stage: Stage): Stage.Bound = stage.bind(this)

  private def prefixOf(stage: Stage) = scratch.resolve(s"${stage.id}-").toString

  /** Maps the inputs whose sources are wanted, and gives those with what each took. */
  protected def shuffle(
      stage: Stage,
      isWanted: Seq[RowSource] => Boolean
  ): Seq[(Seq[RowSource], Sample)] = {
    val bound = bind(stage)
    val (schema, router, prefix) = (stage.schema, bound.router, prefixOf(stage))
    val grouped = shares(stage)
    (0 until grouped.count).foreach(p => Files.write(Path.of(prefix + p), Array.emptyByteArray))
    val sources = bound.rows.partitions.indices.map(BlockPartition.sourcesOf(bound.rows, _))
    val inputs = sources.indices.filter(input => isWanted(sources(input)))
    val written = Reference.inOrder(bound.rows, inputs) { (input, rows) =>
      var total = 0L
      val sink: BlockSink = (share, bytes, offset, length) =>
        Using.resource(Files.newOutputStream(Path.of(prefix + share), CREATE, APPEND)) { out =>
          out.write(bytes, offset, length)
          total += length
        }
      Using.resource(new RoutedEncoder(schema, router, grouped, sink))(_.encode(input, rows))
      total
    }
    finished(prefix) = grouped
    inputs.map(sources).zip(written.map { case (bytes, nanos) => Sample(nanos, bytes) })
  }
}

private[spark] object Reference {
  final case class FileSource(path: String, override val slot: Int = BlockDecoder.NO_SLOT)
      extends BlockSource {
    override def open() = new BufferedInputStream(Files.newInputStream(Path.of(path)))
  }

  /** With one core, Spark runs a job's tasks in order. Each result comes with its CPU time. */
  def inOrder[T](rows: RDD[InternalRow], inputs: Seq[Int])(
      body: (Int, Iterator[InternalRow]) => T
  ): Seq[(T, Long)] =
    rows.context.runJob(new Timed(rows, body), new TaskRDD.First[(T, Long)], inputs).toSeq

  /** Some operators work as soon as they are asked for an iterator, so the clock starts before. */
  private final class Timed[T](rows: RDD[InternalRow], body: (Int, Iterator[InternalRow]) => T)
      extends RDD[(T, Long)](rows) {
    override protected def getPartitions: Array[Partition] = rows.partitions

    override def compute(split: Partition, task: TaskContext): Iterator[(T, Long)] = {
      val startNanos = TaskNotes.cpuNanos
      val result = body(split.index, rows.iterator(split, task))
      Iterator(result -> (TaskNotes.cpuNanos - startNanos))
    }
  }
}
