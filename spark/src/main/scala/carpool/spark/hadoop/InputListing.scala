package carpool.spark.hadoop

import java.io.IOException
import java.net.{SocketException, SocketTimeoutException}
import java.nio.file.Files

import scala.jdk.CollectionConverters._
import scala.util.Try

import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.{FileStatus, Path}

import carpool.link.Digest
import carpool.pool.Json
import carpool.spark.{CommandMain, Failures}

/** The version of each file at a path or a glob, by the file's own path. */
final case class InputListing(versions: Map[String, Long]) {
  def digest: String = versions.toSeq.sorted
    .foldLeft(Digest.hasher) { case (hasher, (path, version)) =>
      hasher.putString(path).putLong(version)
    }
    .finish
    .hex

  /** The paths of its files that `earlier` lacks, or has in another version. */
  def newSince(earlier: InputListing): Iterable[String] =
    versions.keys.filter(path => earlier.versions.get(path) != versions.get(path))
}

object InputListing {

  /**
   * A path that does not exist has no entries, and an empty folder has one. Throws if a file has only
   * a size and a time, since it could be replaced without a change to either.
   */
  def of(path: Path, conf: Configuration): InputListing = {
    val files = path.getFileSystem(conf)
    def versionOf(file: FileStatus) = FileVersion.of(files, file) match {
      case version if version.isMarked => version.hash
      case _ => throw new IOException(s"${file.getPath} has no inode, file id or ETag")
    }
    def below(status: FileStatus): Seq[(String, Long)] =
      if (!status.isDirectory) Seq(s"${status.getPath}" -> versionOf(status))
      else
        files.listStatus(status.getPath).toSeq.filter(_.getPath.getName.head != '.').flatMap(below)
    val found =
      if (files.exists(path)) Seq(files.getFileStatus(path))
      else Option(files.globStatus(path)).toSeq.flatten
    InputListing((found.map(it => s"${it.getPath}" -> 0L) ++ found.flatMap(below)).toMap)
  }
}

/** `FILE`: replaces the JSON list of paths in it by the digests of those that can be listed. */
object InputListingMain {
  def main(args: Array[String]): Unit = CommandMain.run {
    val (file, conf) = (java.nio.file.Path.of(args(0)), new Configuration)
    // Local files must be listed as a program lists them.
    (FileSystems.Settings - "fs.file.impl").foreach { case (key, value) => conf.set(key, value) }
    val paths = Json.fromBytes(Files.readAllBytes(file), classOf[Array[String]]).toSeq
    val (own, ofSpark) = paths.partition(LocalPaths.isOne)
    val ownDigests = own.flatMap(path => Try(path -> LocalPaths.digestNow(path)).toOption)
    // Each path of a file system that does not answer would take as long to fail as the first.
    val digests =
      ownDigests ++ ofSpark.groupBy(new Path(_).toUri.getAuthority).values.flatMap { some =>
        val tries =
          some.iterator.map(path => Try(path -> InputListing.of(new Path(path), conf).digest))
        tries.takeWhile(it => !it.failed.toOption.exists(isSilence)).flatMap(_.toOption)
      }
    Files.write(file, Json.toBytes(digests.toMap.asJava))
  }

  private def isSilence(failure: Throwable): Boolean = Failures.causes(failure).exists {
    case _: SocketException | _: SocketTimeoutException => true
    case _ => false
  }
}
