package carpool.spark.hadoop

import java.nio.file.{Files, Path}

import scala.jdk.CollectionConverters._
import scala.util.Using

import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.{Path => HadoopPath}

import carpool.metadata.Pool
import carpool.metadata.jobs.{Job, JobRecord, Output}
import carpool.node.client.{Download, PackedText}
import carpool.node.process.ParentCommand
import carpool.node.store.StoreClient
import carpool.shuffle.worker.storage.Folders
import carpool.spark.process.{CommandMain, Progress}

/** `POOLDIR JOB URI [NIGHT_ID NIGHT_AS_WRITTEN]`: `carpool get` to a Hadoop file system. Only a few files are local at once. */
object GetMain {
  def main(args: Array[String]): Unit = CommandMain.run {
    Using.resource(Pool.connect(Path.of(args(0)))) { pool =>
      val record = pool.journal.job(args(1)).orElseThrow()
      val output = outputOf(record, args.toSeq.drop(3))
      val scratch = Files.createTempDirectory("carpool-get")
      // A hook, because a signal ends this process as surely as its last line does.
      sys.addShutdownHook(Folders.delete(scratch))
      FileSystems.explaining("write to", args(2))(copy(pool, record.job, output, scratch, args(2)))
    }
  }

  /** Another night may have taken the job since the command line checked its record. */
  private[hadoop] def outputOf(record: JobRecord, night: Seq[String]): Output = {
    if (night.nonEmpty) record.requireNight(night(0), night(1))
    record.completeOutput
  }

  private def copy(pool: Pool, job: Job, output: Output, scratch: Path, uri: String): Unit =
    Using.Manager { use =>
      val conf = new Configuration()
      FileSystems.Settings.foreach { case (key, value) => conf.set(key, value) }
      val names = output.digests.keySet.asScala.toSeq.sorted.map(PackedText.plainName)
      val folder = use(new RemoteFolder(new HadoopPath(uri), names, conf))
      val progress = use(Progress.onTerminal())
      val store = new StoreClient(use(pool.newCalls(null)))
      def passOn(part: Path): Unit = {
        val name = PackedText.plainName(scratch.relativize(part).toString)
        Using.resource(PackedText.open(part))(folder.write(name, _))
        Files.delete(part)
      }
      new Download(pool.spec, pool.membership.live, store, progress.show(_))
        .into(scratch, output.files, passOn(_))
      lazy val saved = new SavedFiles(job)
      for ((save, file) <- SavedFiles.in(output.saves)) passOn(saved.fetch(save, file, scratch))
      ParentCommand.haltIfGone()
      folder.publish()
    }.get
}
