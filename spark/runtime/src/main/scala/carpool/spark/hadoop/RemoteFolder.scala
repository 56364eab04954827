package carpool.spark.hadoop

import java.io.{ByteArrayInputStream, InputStream, IOException, OutputStream}
import java.nio.charset.StandardCharsets.UTF_8
import java.security.{DigestInputStream, MessageDigest}
import java.util.EnumSet
import java.util.concurrent.TimeUnit

import scala.concurrent.duration.FiniteDuration
import scala.jdk.CollectionConverters._
import scala.util.{Try, Using}

import carpool.spark.commit.{StagingFolder, WriteRecorder}
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.{CreateFlag, FileStatus, Path}
import org.apache.hadoop.fs.permission.{AclUtil, FsPermission}

import carpool.link.Digest
import carpool.metadata.common.UserError
import carpool.node.client.OutputList
import carpool.node.client.OutputList.SUCCESS

/**
 * A folder of a Hadoop file system that gets all of a job's files or none. They are written to a
 * hidden draft beside it, which [[publish]] commits as a program's overwrite is committed. An earlier
 * output is replaced as a whole, so a reader never sees parts of two. Thread-safe.
 *
 * @param names of the files to come, relative to the folder
 * @param patience for how long another commit to the folder may show no sign of life
 */
private final class RemoteFolder(
    folder: Path,
    names: Seq[String],
    conf: Configuration,
    patience: FiniteDuration = StagingFolder.Patience
) extends AutoCloseable {
  import RemoteFolder._

  private val files = folder.getFileSystem(conf)
  // On a local disk they would be hidden files, which a later plain `get` would leave stale.
  files.setWriteChecksum(false)

  private val target = files.makeQualified(folder)
  if (target.isRoot) throw new UserError(s"$target is the root. Name a folder for the output.")

  private val recorder = WriteRecorder.withoutJob(Digest.of(target.getName.getBytes(UTF_8)).hex)

  StagingFolder.settleEarlierWrites(recorder, files, target, patience)
  requireOnlyOutput()

  private val staging = new StagingFolder(recorder, files, target, Seq(target), patience = patience)
  private val draft = staging.output

  staging.orAbort {
    ensure(files.mkdirs(draft), s"could not make $draft")
    if (files.exists(target)) copyAccessRights()
  }

  /** Returns once the file has been read back and found to be the same. */
  def write(name: String, content: InputStream): Unit = {
    val file = new Path(draft, name)
    val written = Using.resource(create(file))(copy(content, _))
    val read = Using.resource(files.open(file))(copy(_, OutputStream.nullOutputStream))
    ensure(MessageDigest.isEqual(written, read), s"$name was read back with other bytes")
  }

  def publish(): Unit = {
    write(
      OutputList.FILE,
      new ByteArrayInputStream(OutputList.contentFor((names :+ SUCCESS).asJava))
    )
    files.create(new Path(draft, SUCCESS)).close()
    requireOnlyOutput()
    staging.commit(names.count(StagingFolder.isDataFile))
    abandoned.foreach(files.delete(_, true))
  }

  override def close(): Unit = staging.abort()

  /** The draft takes the target's place, so it must admit the same users, from its first file on. */
  private def copyAccessRights(): Unit = {
    val status = files.getFileStatus(target)
    if (status.getGroup != files.getFileStatus(draft).getGroup)
      files.setOwner(draft, null, status.getGroup)
    if (status.hasAcl || files.getFileStatus(draft).hasAcl) {
      val entries = files.getAclStatus(target).getEntries
      files.removeAcl(draft) // It has inherited its parent's defaults.
      files.setAcl(draft, AclUtil.getAclFromPermAndEntries(status.getPermission, entries))
    }
    files.setPermission(draft, status.getPermission)
  }

  /** Without that flag, HDFS confirms a file that is only in its data nodes' memory. */
  private def create(file: Path) = files.create(
    file,
    FsPermission.getFileDefault.applyUMask(FsPermission.getUMask(conf)),
    EnumSet.of(CreateFlag.CREATE, CreateFlag.SYNC_BLOCK),
    conf.getInt("io.file.buffer.size", 4096),
    files.getDefaultReplication(file),
    files.getDefaultBlockSize(file),
    null
  )

  /** What a `get` that was killed has left. A newer draft may still be in use. */
  private def abandoned: Seq[Path] = {
    val longAgo = System.currentTimeMillis() - AbandonedAfterMillis
    // Up to 0.3.0, a draft's name had the second form.
    val prefixes = Seq(recorder.stagingPrefix, s".${target.getName}.carpool-")
    // An object store's folders have no time of their own, so the files in them are asked too.
    def isOld(entry: FileStatus) =
      entry.getModificationTime > 0 && entry.getModificationTime < longAgo
    def filesIn(draft: Path) = Try(files.listStatus(draft).toSeq).getOrElse(Nil)
    files
      .listStatus(target.getParent, (path: Path) => prefixes.exists(path.getName.startsWith))
      .toSeq
      .filter(entry => isOld(entry) || filesIn(entry.getPath).exists(isOld))
      .map(_.getPath)
  }

  /** A mistyped path must not cost the user a table. */
  private def requireOnlyOutput(): Unit = if (files.exists(target)) {
    if (files.getFileStatus(target).isFile)
      throw new UserError(s"$target is a file. Name a folder for the output.")
    val list = new Path(target, OutputList.FILE)
    val earlier =
      if (files.exists(list)) OutputList.parse(Using.resource(files.open(list))(_.readAllBytes))
      else OutputList.MISSING
    def isOurFolder(path: String) = earlier.hasFolder(path) || names.exists(_.startsWith(s"$path/"))
    def othersIn(folder: Path, prefix: String): Iterator[String] =
      files.listStatus(folder).iterator.flatMap { entry =>
        val path = prefix + entry.getPath.getName
        val subject = OutputList.subjectOf(path)
        if (entry.isDirectory && isOurFolder(path)) othersIn(entry.getPath, s"$path/")
        else {
          val isOurs = entry.isFile && (earlier.hasFile(subject) || subject == SUCCESS) &&
            !earlier.mayBeAnotherTools(path, entry.getLen, () => files.open(entry.getPath))
          Option.unless(isOurs)(path)
        }
      }
    othersIn(target, "").nextOption().foreach { other =>
      throw new UserError(
        s"$target holds $other, which is no part of an earlier output and would " +
          "be lost. Name a folder that is new, or that only this job writes."
      )
    }
  }
}

private object RemoteFolder {
  private val AbandonedAfterMillis = TimeUnit.DAYS.toMillis(1)

  private def ensure(holds: Boolean, otherwise: => String): Unit =
    if (!holds) throw new IOException(otherwise)

  /** Returns the digest of what was copied. */
  private def copy(in: InputStream, out: OutputStream): Array[Byte] = {
    val digest = MessageDigest.getInstance("SHA-256")
    new DigestInputStream(in, digest).transferTo(out)
    digest.digest()
  }
}
