package carpool.spark.lake.cache

import java.nio.file.{Files, Path => LocalPath}
import java.nio.file.attribute.PosixFilePermission.{OTHERS_EXECUTE, OTHERS_READ}

import scala.jdk.CollectionConverters._
import scala.util.Using

import carpool.metadata.common.UserError
import carpool.spark.hadoop.FileVersion
import carpool.spark.load.source.Workers
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.Options.OpenFileOptions._
import org.apache.hadoop.fs.permission.FsAction
import org.apache.hadoop.fs.{CommonConfigurationKeysPublic, FileSystem, LocalFileSystem, Path}
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus
import org.apache.hadoop.security.UserGroupInformation

/**
 * Tells whether every user of the pool may read some files. Any member of a pool can read what it
 * stores, so only such files are copied unasked. Whatever cannot be proved counts against them.
 *
 * @param ownVariables the names of the environment variables that the job has brought
 */
final class FileAccess(poolDir: LocalPath, ownVariables: Set[String]) {
  import FileAccess._

  /** Gives the reason, if some user might not be allowed to read one of them. */
  private[cache] def whyRestricted(
      paths: Seq[Path],
      hadoop: Option[Configuration]
  ): Option[String] =
    hadoop.fold(Option("its catalog opens its files, with credentials of its own")) { conf =>
      val login = conf.get(CommonConfigurationKeysPublic.HADOOP_SECURITY_AUTHENTICATION, "simple")
      if (UserGroupInformation.isSecurityEnabled || !login.equalsIgnoreCase("simple"))
        Some("the job has logged in with Kerberos")
      else {
        val (objects, others) = paths.partition(it => ObjectStores(it.toUri.getScheme))
        if (objects.nonEmpty && hasOwnCredentials(conf)) Some("the job has credentials of its own")
        else
          others
            .groupBy(_.getFileSystem(conf))
            .flatMap { case (files, own) => closedAmong(files, own) }
            .headOption
            .map(path => s"the permissions of $path do not open it to all users")
      }
    }

  private def closedAmong(files: FileSystem, paths: Seq[Path]): Option[Path] = {
    val (real, isOpen) = files match {
      case local: LocalFileSystem =>
        val resolved = paths.map(it => new Path(local.pathToFile(it).toPath.toRealPath().toUri))
        (
          resolved,
          (path: Path, isFolder: Boolean) => isOpenLocally(local.pathToFile(path).toPath, isFolder)
        )
      case _ => (paths, isOpenOnHdfs(files) _)
    }
    val folders = real.flatMap(it => Iterator.iterate(it)(_.getParent).drop(1).takeWhile(_ != null))
    val all = (folders.distinct.map(_ -> true) ++ real.map(_ -> false)).toIndexedSeq
    val verdicts = Using.resource(new Workers(StatThreads))(_.map(all)(isOpen.tupled))
    all.zip(verdicts).collectFirst { case ((path, _), false) => path }
  }

  /** Every job can reach the pool's own folder, which has the tables of a local metastore. */
  private def isOpenLocally(path: LocalPath, isFolder: Boolean): Boolean = {
    val ours = poolDir.toRealPath()
    ours.startsWith(path) || path.startsWith(ours) ||
    Files.getPosixFilePermissions(path).contains(if (isFolder) OTHERS_EXECUTE else OTHERS_READ)
  }

  private def isOpenOnHdfs(files: FileSystem)(path: Path, isFolder: Boolean): Boolean =
    files.getFileStatus(path) match {
      case status: HdfsFileStatus if !status.hasAcl && !status.isEncrypted =>
        status.getPermission.getOtherAction.implies(
          if (isFolder) FsAction.EXECUTE else FsAction.READ
        )
      case _ => false
    }

  /** The pool's credentials are in its own `core-site.xml` or environment, or are its machines' role. */
  private def hasOwnCredentials(conf: Configuration): Boolean = {
    val pools = new Configuration
    pools.setClassLoader(ClassLoader.getSystemClassLoader)
    // Spark copies these variables to Hadoop's settings.
    val inherited = sys.env.collect { case (name, value) if name.startsWith("AWS_") => value }.toSet
    ownVariables.exists(_.startsWith("AWS_")) || sys.props.keys.exists(_.startsWith("aws.")) ||
    conf.asScala.exists { setting =>
      Credential.matches(setting.getKey) && setting.getValue != pools.getRaw(setting.getKey) &&
      !inherited(setting.getValue)
    }
  }
}

private[cache] object FileAccess {
  private val StatThreads = 8
  private val ObjectStores = Set("s3a", "s3")

  private val Credential =
    "(?i)(fs\\.s3a?|hadoop\\.security\\.credential)\\..*(key|token|secret|credential|provider|role|signer).*".r

  val Changing = "its files have just changed"

  /**
   * Opens the file with the job's credentials. Asking HDFS for its status would need no right to read
   * it. An object store is asked for the file only at the first read, so there it reads one byte.
   *
   * @throws UserError unless it has that length
   */
  def open(path: Path, bytes: Long, conf: Configuration): FileVersion = {
    val files = path.getFileSystem(conf)
    val status = files.getFileStatus(path)
    if (status.getLen != bytes) throw new UserError(Changing)
    val isCheckedAtOpen = status.isInstanceOf[HdfsFileStatus] || files.isInstanceOf[LocalFileSystem]
    val request = files.openFile(path).withFileStatus(status)
    request.opt(FS_OPTION_OPENFILE_READ_POLICY, FS_OPTION_OPENFILE_READ_POLICY_RANDOM)
    request.optLong("fs.s3a.readahead.range", 0)
    Using.resource(request.build().get()) { in =>
      if (bytes > 0 && !isCheckedAtOpen) in.readFully(0, new Array[Byte](1))
    }
    FileVersion.of(files, status)
  }
}
