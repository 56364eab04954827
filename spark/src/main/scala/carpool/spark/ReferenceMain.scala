package carpool.spark

import java.io.BufferedInputStream
import java.nio.file.{Files, Path}
import java.nio.file.StandardOpenOption.{APPEND, CREATE}

import scala.collection.mutable
import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._
import scala.util.Using

import carpool.exchange.Folders
import carpool.node.StoreClient
import carpool.pool.{Decisions, Job, Pool, StoredFile, Table, UserError}
import carpool.spark.columnar.BlockSink
import carpool.spark.plan.{Binder, JobPlan, Stage}
import carpool.spark.stream.Counters
import carpool.spark.task.{BlockSource, PartFormat, RoutedEncoder}
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.InternalRow

/** `POOLDIR JOB DIR`: writes what the job gives in one process, one task at a time. */
object ReferenceMain {
  def main(args: Array[String]): Unit = CommandMain.run {
    Using.resource(Pool.connect(Path.of(args(0)))) { pool =>
      val record = pool.journal.job(args(1)).toScala.getOrElse {
        throw new UserError(s"no job is named '${args(1)}': submit it with `carpool run` first")
      }
      val decisions = Option(record.decisions).getOrElse {
        throw new UserError(s"job '${args(1)}' has not been planned yet: see `carpool report`")
      }
      val session = SparkSession
        .builder()
        .master("local[1]")
        .config(
          Settings.Sql ++ Settings.Engine ++ Settings.Applications + ("spark.driver.host" -> "127.0.0.1")
        )
        .getOrCreate()
      val scratch = Files.createTempDirectory("carpool-reference")
      try {
        val tables = tablesAsDecided(pool, record.job, decisions)
        val reference = new Reference(new StoreClient(pool.newCalls(null)).download, scratch)
        val folder = Files.createDirectories(Path.of(args(2)))
        if (record.job.kind == Job.APPLICATION) {
          new ApplicationReference(record, reference, scratch).write(
            session,
            Path.of(args(0)),
            folder
          )
        } else reference.write(JobPlan(session, record.job, tables, _ => decisions), folder)
      } finally Folders.delete(scratch)
    }
  }

  private def tablesAsDecided(pool: Pool, job: Job, decisions: Decisions): Seq[Table] = {
    val tables = pool.journal.tablesOf(job, pool.catalog.tables).asScala
    decisions.tableSegments.asScala.toSeq.map { case (name, ids) =>
      val now = tables.find(_.name == name)
      val segments = now.toSeq.flatMap(_.segments.asScala).filter(s => ids.contains(s.id))
      if (now.isEmpty || segments.size != ids.size) {
        throw new UserError(s"table '$name' was replaced after the job ran: run the job again")
      }
      new Table(name, now.get.schemaJson, segments.asJava)
    }
  }
}

/** Runs stages with none of the exchange: a partition is a file that inputs append to in turn. */
private class Reference(download: (StoredFile, Path) => Unit, scratch: Path) extends Binder {
  private val finished = mutable.Set.empty[String]

  def write(plan: JobPlan, folder: Path): Unit = write(plan.stages, plan.format, folder)

  def write(last: Stage, format: PartFormat, folder: Path): Unit = {
    val rows = last.bind(this).rows
    val target = folder.toString
    Reference.inOrder(rows) { (input, all) =>
      if (format.isWritten(input, all)) {
        format.write(all, Path.of(target, format.fileName(input)), new Counters)
      }
    }
  }

  override def chunk(file: StoredFile): BlockSource = {
    val copy = scratch.resolve(file.digest.hex)
    if (Files.notExists(copy)) download(file, copy)
    Reference.FileSource(copy.toString)
  }

  override def partition(stage: Stage, partition: Int): BlockSource = {
    val prefix = scratch.resolve(s"${stage.id}-").toString
    if (finished.add(prefix)) shuffle(stage, prefix)
    Reference.FileSource(prefix + partition)
  }

  override def fetch(stage: Stage): Array[Byte] =
    Using.resource(partition(stage, 0).open())(_.readAllBytes())

  private def shuffle(stage: Stage, prefix: String): Unit = {
    val bound = stage.bind(this)
    val (schema, router) = (stage.schema, bound.router)
    (0 until router.partitions).foreach(p => Files.createFile(Path.of(prefix + p)))
    Reference.inOrder(bound.rows) { (input, rows) =>
      val sink: BlockSink = (partition, bytes, offset, length) =>
        Using.resource(Files.newOutputStream(Path.of(prefix + partition), CREATE, APPEND)) {
          _.write(bytes, offset, length)
        }
      Using.resource(new RoutedEncoder(schema, router, sink))(_.encode(input, rows))
    }
  }
}

private object Reference {
  final case class FileSource(path: String) extends BlockSource {
    override def open() = new BufferedInputStream(Files.newInputStream(Path.of(path)))
  }

  /** With one core, Spark runs a job's tasks in the order of their partitions. */
  def inOrder(rows: org.apache.spark.rdd.RDD[InternalRow])(
      body: (Int, Iterator[InternalRow]) => Unit
  ): Unit =
    rows.foreachPartition(all => body(org.apache.spark.TaskContext.getPartitionId(), all))
}
