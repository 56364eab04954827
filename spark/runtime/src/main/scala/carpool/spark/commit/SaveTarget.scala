package carpool.spark.commit

import carpool.spark.security.JobLogin
import java.io.IOException
import java.net.InetAddress
import java.nio.file.{Files, Path => LocalPath}

import scala.concurrent.duration._
import scala.jdk.OptionConverters._
import scala.util.{Try, Using}

import carpool.metadata.common.Variable
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.{BlockLocation, FileSystem, Path}
import org.apache.hadoop.hdfs.client.{HdfsClientConfigKeys, HdfsDataOutputStream}
import org.apache.hadoop.net.NetUtils
import org.apache.hadoop.security.UserGroupInformation

/**
 * What is known of the place that a save goes to. In doubt, tasks cannot reach it and it does not
 * survive the loss of a node. See journal/direct-saves.md.
 *
 * @param path qualified
 * @param durableFolders the local folders that the operator has declared to survive
 */
final class SaveTarget(
    fs: FileSystem,
    path: Path,
    durableFolders: Seq[LocalPath] = SaveTarget.declaredFolders
) {
  import SaveTarget._

  private val scheme = path.toUri.getScheme
  private lazy val localFile = LocalSync.fileOf(fs, path)
  private def isHdfs = HdfsSchemes(scheme) && localFile.isEmpty

  /** Tasks have neither this process's temporary folder, nor its own file systems, nor a login that its code has made. */
  def isReachedByTasks: Boolean =
    !HadoopWrites.isPrivate(path) &&
      (localFile.nonEmpty || ObjectStores(scheme) || isHdfs && isTheTasksUser)

  /** On HDFS, those that a write with these settings asks for. */
  def replicasWith(settings: Configuration): Option[Short] = Option.when(isHdfs) {
    settings
      .getInt(HdfsClientConfigKeys.DFS_REPLICATION_KEY, fs.getDefaultReplication(path))
      .toShort
  }

  /**
   * On HDFS it writes a hidden file to see, for a cluster may have fewer data nodes than replicas.
   *
   * @param replicas see [[replicasWith]]
   * @param isReplaced whether the write may prepare its files beside the target, as an overwrite does
   */
  def survivesANode(
      stagingPrefix: String,
      replicas: Option[Short] = None,
      isReplaced: Boolean = false
  ): Boolean = localFile match {
    case Some(file) =>
      durableFolders.exists(folder => realPathOf(file).startsWith(realPathOf(folder)))
    case None =>
      ObjectStores(scheme) || isHdfs && replicas.exists { asked =>
        Try(
          asked > 1 && replicasOfANewFile(stagingPrefix, asked) > 1 &&
            !(isReplaced && fs.getFileStatus(existingAbove(path.getParent)).isErasureCoded)
        ).getOrElse(false)
      }
  }

  /** For a file that has been closed. A data node that fails leaves a write with fewer replicas. */
  def awaitSecondReplica(patience: FiniteDuration = ReplicaPatience): Unit = if (isHdfs) {
    val deadline = patience.fromNow
    while (blocks.exists(_.getNames.length < 2)) {
      if (deadline.isOverdue())
        throw new IOException(s"HDFS has only one replica of $path after $patience")
      Thread.sleep(50)
    }
  }

  /** What it took to put a file there from this machine. */
  def bytesOnTheLink: Long = {
    val status = fs.getFileStatus(path)
    localFile match {
      case Some(file) => if (LocalDisks(Files.getFileStore(file).`type`)) 0 else status.getLen
      case None if isHdfs =>
        val here = blocks.filter(_.getNames.exists(isThisMachine)).map(_.getLength).sum
        status.getLen * status.getReplication - here
      case None => status.getLen
    }
  }

  private def blocks: Seq[BlockLocation] =
    fs.getFileBlockLocations(path, 0, Long.MaxValue).toSeq.filter(_.getLength > 0)

  private def existingAbove(start: Path): Path =
    Iterator.iterate(start)(_.getParent).find(fs.exists).get

  private def replicasOfANewFile(stagingPrefix: String, asked: Short) = HadoopWrites.unobserved {
    val probe = CommitFiles.below(existingAbove(path), stagingPrefix + CommitLock.randomId())
    try
      Using.resource(fs.create(probe, asked)) {
        // An erasure-coded file is not synced.
        case out: HdfsDataOutputStream if !fs.getFileStatus(probe).isErasureCoded =>
          out.write(0)
          out.hflush()
          out.getCurrentBlockReplication
        case _ => 0
      }
    finally fs.delete(probe, false)
  }
}

object SaveTarget {
  private val HdfsSchemes = Set("hdfs", "viewfs")

  private val ObjectStores =
    Set("s3", "s3a", "s3n", "gs", "abfs", "abfss", "adl", "wasb", "wasbs", "oss", "cosn", "obs")

  /** Any other kind of file system is taken to be mounted from another machine. */
  private val LocalDisks =
    Set("ext2", "ext3", "ext4", "xfs", "btrfs", "zfs", "f2fs", "tmpfs", "overlay")

  /** A name node starts to replace a missing replica within seconds. */
  private val ReplicaPatience = 1.minute

  private[commit] def isObjectStore(path: Path): Boolean = ObjectStores(path.toUri.getScheme)

  /** A relative one would mean another folder in each process. */
  private def declaredFolders: Seq[LocalPath] =
    Variable.CARPOOL_DURABLE_PATHS.value.toScala.toSeq
      .flatMap(_.split(':'))
      .map(LocalPath.of(_))
      .filter(_.isAbsolute)

  /** A link in a durable folder may lead to any disk. */
  private def realPathOf(file: LocalPath): LocalPath =
    if (Files.exists(file)) file.toRealPath()
    else realPathOf(file.getParent).resolve(file.getFileName)

  private def isTheTasksUser: Boolean = {
    val ofTasks = JobLogin.current
      .map(_.tokens.user)
      .orElse(Option.unless(UserGroupInformation.isSecurityEnabled) {
        sys.env.getOrElse("HADOOP_USER_NAME", sys.props("user.name"))
      })
    ofTasks.contains(UserGroupInformation.getCurrentUser.getUserName)
  }

  /** @param dataNode as in `10.0.0.7:9866` */
  private def isThisMachine(dataNode: String): Boolean =
    NetUtils.isLocalAddress(InetAddress.getByName(dataNode.take(dataNode.lastIndexOf(':'))))
}
