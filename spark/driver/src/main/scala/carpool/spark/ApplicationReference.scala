package carpool.spark

import java.io.OutputStream
import java.nio.file.{Files, Path}
import java.nio.file.StandardCopyOption.REPLACE_EXISTING
import java.util.UUID
import java.util.concurrent.CompletableFuture

import scala.concurrent.{ExecutionContext, Future}
import scala.jdk.CollectionConverters._
import scala.util.Using

import carpool.link.Digest
import carpool.metadata.catalog.Table
import carpool.metadata.common.{Json, UserError}
import carpool.metadata.jobs.{ApplicationSpec, FencingToken, JobRecord}
import carpool.metadata.spec.StoredFile
import carpool.node.process.Jvm
import carpool.node.program.ProgramSupervisor
import carpool.shuffle.worker.storage.Folders
import carpool.spark.output.ParquetPart
import carpool.spark.plan.Stage
import carpool.spark.program.protocol.{
  ApplicationProcess,
  ProgramChild,
  Host,
  Launch,
  ProgramDaemon,
  ProgramService,
  Request,
  Workspace
}
import carpool.spark.task.{BlockSource, PartFormat}
import org.apache.spark.carpool.ProgramEnvironment
import org.apache.parquet.hadoop.ParquetFileReader
import org.apache.parquet.io.LocalInputFile
import org.apache.spark.sql.SparkSession

/** Runs an application again, with the [[Reference]] for its host. */
private[spark] final class ApplicationReference(
    record: JobRecord,
    reference: Reference,
    scratch: Path
) extends Host {
  if (record.state != JobRecord.State.COMPLETE) {
    throw new UserError(s"job '${record.job.name}' is a program, so it must complete first")
  }

  private val launch =
    Launch(Json.toBytes(record.job), record.decisions.partitions, "", null, None, None)
      .asReplayOf(record, Some(scratch))

  def write(session: SparkSession, poolDir: Path, folder: Path): Unit = {
    val (job, decisions) = (record.job, record.decisions)
    ProgramEnvironment.install()
    Workspace.useWorkingFolder()
    val programService = new ProgramService(session, this, job, launch, decisions.salt)
    val site = sys.props.getOrElse("carpool.site", "this machine")
    val command = ProgramSupervisor.applications(Jvm.installed, poolDir)
    val temp = Path.of(sys.props("java.io.tmpdir"))
    val supervisor = new ProgramSupervisor(temp, command, site, false, () => System.nanoTime())
    val daemon = new ProgramDaemon(
      site,
      epoch = 0,
      CompletableFuture.completedFuture(_).thenCompose(supervisor.handle(_))
    )
    Using.resources(supervisor, programService.transcript) { (_, transcript) =>
      val process = new ApplicationProcess(ProgramChild.start(daemon, ProgramChild.shapeOf(job)))
      try process.run(job, new FencingToken(0, job.name, launch.run), programService)
      catch { case failure: UserError => throw reference.outage.getOrElse(failure) }
      finally process.close()
      transcript.standardOutput.foreach(_.copyTo(folder.resolve(ApplicationSpec.PRINTED)))
    }
    def deliver(file: Path, name: String): Unit = {
      Files.createDirectories(folder.resolve(name).getParent)
      Files.copy(file, folder.resolve(name))
    }
    programService.output.files.forEach(file => deliver(writtenFile(file.digest), file.name))
    val removed = record.output.saves.asScala.filter(_.wasRemoved).map(_.name).toSet
    for (
      save <- programService.output.saves.asScala if !removed(save.name); file <- save.files.asScala
    )
      deliver(Path.of(save.folder.stripPrefix("file:"), file.path), file.name)
  }

  override def view(table: Table): Table = table
  override def source(file: StoredFile): BlockSource = synchronized(reference.chunk(file))
  override def claim(stage: Stage): Unit = ()
  override def release(stage: Stage): Unit = ()
  override def demote(stage: Stage): Unit = ()
  override def memos(stage: Stage): Seq[Array[Byte]] = Nil
  override def log(lines: String): Unit = ()

  override def run(stage: Stage, mostBytes: Long, cancelled: Future[Unit]): Long =
    until(cancelled, stage) {
      Using.resource(blocksOf(stage))(_.transferTo(OutputStream.nullOutputStream))
    }

  override def stretch(stage: Stage, from: Long): Array[Byte] = Using.resource(blocksOf(stage)) {
    in =>
      in.skipNBytes(from)
      in.readNBytes(Request.StretchBytes)
  }

  override def stow(bytes: Array[Byte]): BlockSource =
    Reference.FileSource(s"${Files.write(Files.createTempFile(scratch, "stowed", ""), bytes)}")

  override def publish(stage: Stage, cancelled: Future[Unit]): Seq[StoredFile] =
    until(cancelled, stage)(writeParts(stage))

  private def until[T](cancelled: Future[Unit], stage: Stage)(body: => T): T = {
    val (sc, group) = (stage.plan.session.sparkContext, s"${UUID.randomUUID}")
    sc.setJobGroup(group, null)
    cancelled.foreach(_ => sc.cancelJobGroupAndFutureJobs(group))(ExecutionContext.parasitic)
    try body
    finally sc.clearJobGroup()
  }

  private def writeParts(stage: Stage): Seq[StoredFile] = synchronized {
    val parts = Files.createTempDirectory(scratch, "parts")
    val format = PartFormat.Parquet(ParquetPart.withDistinctNames(stage.schema))
    reference.write(stage, format, parts)
    Folders.list(parts).asScala.toSeq.sorted.map { part =>
      val file = new StoredFile(
        s"${part.getFileName}",
        Digest.of(part),
        Files.size(part),
        Using.resource(ParquetFileReader.open(new LocalInputFile(part)))(_.getRecordCount),
        java.util.List.of()
      )
      Files.move(part, writtenFile(file.digest), REPLACE_EXISTING)
      file
    }
  }

  private def writtenFile(digest: Digest): Path = launch.replay.flatMap(_.writtenFile(digest)).get

  private def blocksOf(stage: Stage) = synchronized(reference.partition(stage, 0)).open()
}
