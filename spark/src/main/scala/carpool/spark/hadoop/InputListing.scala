package carpool.spark.hadoop

import java.net.{SocketException, SocketTimeoutException}
import java.nio.file.Files

import scala.jdk.CollectionConverters._
import scala.util.Try

import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.{FileStatus, Path}

import carpool.link.Digest
import carpool.pool.Json
import carpool.spark.{CommandMain, Failures}

/** The names and versions of all the files at a path or a glob, with a hash for each. */
final case class InputListing(entries: Set[Long]) {
  def digest: String = entries.toSeq.sorted.foldLeft(Digest.hasher)(_.putLong(_)).finish.hex
}

object InputListing {

  /** A path that does not exist has no entries, and an empty folder has one. */
  def of(path: Path, conf: Configuration): InputListing = {
    val files = path.getFileSystem(conf)
    def entry(status: FileStatus, version: Long) =
      Digest.hasher.putString(s"${status.getPath}").putLong(version).finish.low
    def below(status: FileStatus): Seq[Long] =
      if (!status.isDirectory) Seq(entry(status, FileVersion.of(files, status).hash))
      else
        files.listStatus(status.getPath).toSeq.filter(_.getPath.getName.head != '.').flatMap(below)
    val found =
      if (files.exists(path)) Seq(files.getFileStatus(path))
      else Option(files.globStatus(path)).toSeq.flatten
    InputListing((found.map(entry(_, 0)) ++ found.flatMap(below)).toSet)
  }
}

/** `FILE`: replaces the JSON list of paths in it by the digests of those that can be listed. */
object InputListingMain {
  def main(args: Array[String]): Unit = CommandMain.run {
    val (file, conf) = (java.nio.file.Path.of(args(0)), new Configuration)
    // Local files must be listed as a program lists them.
    (FileSystems.Settings - "fs.file.impl").foreach { case (key, value) => conf.set(key, value) }
    val paths = Json.fromBytes(Files.readAllBytes(file), classOf[Array[String]]).toSeq
    // Each path of a file system that does not answer would take as long to fail as the first.
    val digests = paths.groupBy(new Path(_).toUri.getAuthority).values.flatMap { some =>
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
