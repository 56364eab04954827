package carpool.spark.hadoop

import java.io.IOException
import java.nio.file.{Files, Path}
import java.nio.file.attribute.FileTime
import java.util.concurrent.TimeUnit.MICROSECONDS

import scala.jdk.CollectionConverters._

import carpool.link.Digest
import carpool.shuffle.worker.Folders

/**
 * The versions of the paths that a program's own Python code has read. Unlike an [[InputListing]], such
 * an input has no scheme, and is one file, or with a slash at its end the names in one folder.
 */
object LocalPaths {
  def isOne(input: String): Boolean = input.startsWith("/")

  def digestNow(input: String): String =
    if (input.endsWith("/")) digest(namesIn(input)) else digest(Set(versionOf(input)))

  def digest(parts: Set[String]): String =
    parts.toSeq.sorted.foldLeft(Digest.hasher)(_.putString(_)).finish.hex

  def namesIn(folder: String): Set[String] =
    if (!Files.isDirectory(Path.of(folder))) Set.empty
    else Folders.list(Path.of(folder)).asScala.map(_.getFileName.toString).toSet

  /** As carpool_reads.py writes it. */
  def versionOf(path: String): String =
    try s"${Files.readSymbolicLink(Path.of(path))} -> ${versionOfTarget(path)}"
    catch { case _: IOException => versionOfTarget(path) }

  private def versionOfTarget(path: String): String =
    try {
      val facts = Files.readAttributes(Path.of(path), "unix:ino,ctime,size,isDirectory")
      val inode = java.lang.Long.toUnsignedString(facts.get("ino").asInstanceOf[Long])
      val changedMicros = facts.get("ctime").asInstanceOf[FileTime].to(MICROSECONDS)
      if (facts.get("isDirectory").asInstanceOf[Boolean]) "folder"
      else s"$inode $changedMicros ${facts.get("size")}"
    } catch { case _: IOException => "none" }
}
