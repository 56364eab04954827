package org.apache.spark.carpool

import java.io.InputStream
import java.nio.file.{Files, Path}
import java.nio.file.attribute.{BasicFileAttributes, FileTime}

import scala.util.{Try, Using}
import scala.util.chaining._

import carpool.link.Digest
import carpool.spark.scratch.{DamagedFileException, UnpackedFiles}

/**
 * A file that a program has added. As on a Spark cluster, the program may change its own copy, and
 * its tasks still get the file as it was added.
 *
 * @param own the copy that `SparkFiles.get` names in the program's process
 * @param original where to keep the copy for its tasks
 */
private final class AddedFile(own: Path, val original: Path) {
  private val digest = Digest.of(own)
  Files.copy(own, original)

  // A file's time is coarse, and a write in this very moment must change it.
  Files.setLastModifiedTime(
    own,
    FileTime.fromMillis(
      Files.getLastModifiedTime(own).toMillis.min(System.currentTimeMillis - AddedFile.TickMillis)
    )
  )
  private val versionAsAdded = version
  @volatile private var isChanged = false

  /** If the program is known to have done so, even the smallest change may be its own. */
  @volatile var wasOpenedForWriting = false

  /** Gives `body` the file as it was added, and throws if either copy is damaged. */
  def read[T](body: InputStream => T): T = {
    verifyOwnCopy()
    val (result, found) = AddedFile.digesting(original)(body)
    if (found != digest) throw damage
    result
  }

  /** It tells a change by the program from damage as [[UnpackedFiles]] does. */
  def verifyOwnCopy(): Unit = if (!isChanged) {
    if (!Try(Digest.of(own)).toOption.contains(digest)) {
      def looksDamaged = Try(UnpackedFiles.looksDamaged(own, Files.newInputStream(original)))
      if (isUnwritten || !wasOpenedForWriting && looksDamaged.getOrElse(false)) throw damage
      isChanged = true
    }
  }

  def isUnwritten: Boolean = version == versionAsAdded

  private def version = Try(Files.readAttributes(own, classOf[BasicFileAttributes])).toOption
    .map(file => (file.lastModifiedTime, file.fileKey))

  private def damage = new DamagedFileException(
    s"${own.getFileName} is not as it was added. If the job changes it, let it work on a copy"
  )
}

private object AddedFile {
  private val TickMillis = 2000L

  /** With the digest of what `body` has read. */
  private def digesting[T](file: Path)(body: InputStream => T): (T, Digest) = {
    val hasher = Digest.hasher()
    val result = Using.resource(Files.newInputStream(file)) { in =>
      body(new InputStream {
        override def read(): Int = readNBytes(1).headOption.fold(-1)(_ & 0xff)
        override def read(bytes: Array[Byte], from: Int, most: Int): Int =
          in.read(bytes, from, most).tap(length => if (length > 0) hasher.put(bytes, from, length))
      })
    }
    result -> hasher.finish()
  }
}
