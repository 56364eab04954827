package carpool.spark.hadoop

import java.io.{ByteArrayInputStream, InputStream, IOException, OutputStream}
import java.security.{DigestInputStream, MessageDigest}
import java.util.{EnumSet, UUID}
import java.util.concurrent.TimeUnit

import scala.jdk.CollectionConverters._
import scala.util.Using

import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.{CreateFlag, Path}
import org.apache.hadoop.fs.permission.FsPermission

import carpool.node.OutputList
import carpool.node.OutputList.SUCCESS
import carpool.pool.UserError

/**
 * A folder of a Hadoop file system that gets all of a job's files or none. They are written to a
 * hidden draft beside it, which [[publish]] renames. An earlier output is replaced as a whole, so
 * a reader never sees parts of two. Thread-safe.
 *
 * @param names of the files to come, relative to the folder
 */
private final class RemoteFolder(folder: Path, names: Seq[String], conf: Configuration)
    extends AutoCloseable {
  import RemoteFolder._

  private val files = folder.getFileSystem(conf)
  // On a local disk they would be hidden files, which a later plain `get` would leave stale.
  files.setWriteChecksum(false)

  private val target = files.makeQualified(folder)
  if (target.isRoot) throw new UserError(s"$target is the root. Name a folder for the output.")

  private val hiddenPrefix = s".${target.getName}.carpool-"
  private val draft = hiddenSibling()

  requireOnlyOutput()
  ensure(files.mkdirs(draft), s"could not make $draft")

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
    val earlier = Option.when(files.exists(target))(hiddenSibling())
    earlier.foreach(rename(target, _))
    try rename(draft, target)
    catch {
      case e: IOException =>
        if (!files.exists(target)) earlier.foreach(rename(_, target))
        throw e
    }
    // Hadoop renames into a folder that exists, as it would if another `get` had just made it.
    ensure(
      !files.delete(new Path(target, draft.getName), true),
      "another program made it meanwhile"
    )
    (earlier ++ abandoned).foreach(files.delete(_, true))
  }

  override def close(): Unit = files.delete(draft, true)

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

  private def hiddenSibling() = new Path(target.getParent, hiddenPrefix + UUID.randomUUID)

  /** What a `get` that was killed has left. A newer draft may still be in use. */
  private def abandoned: Seq[Path] = {
    val longAgo = System.currentTimeMillis() - AbandonedAfterMillis
    files
      .listStatus(target.getParent, (path: Path) => path.getName.startsWith(hiddenPrefix))
      .toSeq
      // An object store's folders have no time.
      .filter(entry => entry.getModificationTime > 0 && entry.getModificationTime < longAgo)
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

  private def rename(from: Path, to: Path): Unit =
    ensure(files.rename(from, to), s"could not rename $from to $to")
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
