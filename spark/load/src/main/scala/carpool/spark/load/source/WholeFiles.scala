package carpool.spark.load.source

import java.io.{File, IOException, RandomAccessFile}
import java.nio.charset.StandardCharsets.UTF_8

import scala.collection.concurrent.TrieMap
import scala.util.Using

import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.{LocalFileSystem, Path}
import org.apache.hadoop.io.compress.CompressionCodecFactory
import org.apache.spark.sql.types.StructType

import carpool.metadata.common.UserError
import carpool.spark.hadoop.{BlockStream, FileSystems, LimitedCodec, ReadErrors}

/**
 * Refuses a file whose bytes could be the beginning of a longer one, unless something else shows
 * that it is whole. See journal/trusted-sources.md.
 *
 * @param files those that the load is to store
 * @param isTrusted whether the user has promised that they are whole
 * @param isOpen see [[LocalWriters.isOpen]]
 */
private[load] final class WholeFiles(
    files: Seq[Path],
    conf: Configuration,
    isTrusted: Boolean,
    isOpen: java.nio.file.Path => Option[Boolean] = LocalWriters.isOpen
) {
  private lazy val fileSystem = files.head.getFileSystem(conf)
  private val markTimes = TrieMap.empty[Path, Option[Long]]

  /** HDFS knows which files are open, and an object store shows only whole ones. */
  private val localFiles: IndexedSeq[(Path, File)] = files.toIndexedSeq.flatMap { file =>
    Some(fileSystem).collect { case local: LocalFileSystem => file -> local.pathToFile(file) }
  }

  /** A writer with a buffer is in mid-line most of the time, and need not write during a load. */
  def requireNoWriterInMidLine(): Unit = if (localFiles.nonEmpty)
    FileSystems.explaining("open", files.head.getParent.toString) {
      for ((file, process) <- LocalWriters.visibleAmong(localFiles.map(_._2.toPath)))
        if (!endsWith(file.toFile, Seq("\n")))
          throw beingWritten(file.toString, s"process $process")
    }

  /** For files of lines, also where the writer is not among the processes that can be listed. */
  def requireLastLines(separator: Option[String], workers: Workers): Unit = {
    // A zero byte follows a line break in UTF-16.
    val endings = Seq("\n", "\r", "\n\u0000") ++ separator
    workers.map(localFiles.filterNot(it => isCompressed(it._1))) { case (file, local) =>
      if (!FileSystems.explaining("open", file.toString)(endsWith(local, endings)))
        isOpen(local.toPath) match {
          case Some(true) => throw beingWritten(file.toString, "another process")
          case Some(false) => ()
          case None =>
            requireEvidence(file) {
              "ends without a line break, and may still be written by another user or machine"
            }
        }
    }
  }

  /** Cut between two blocks, an LZ4 or Snappy file equals a whole one that has fewer lines. */
  def requireEndMarks(workers: Workers): Unit = if (!isTrusted)
    workers.map(files.filter(isCompressed).toIndexedSeq) { file =>
      val codec = new CompressionCodecFactory(conf).getCodec(file)
      if (ReadErrors.blaming(file.toString)(BlockStream.lacksEndMark(codec, fileSystem.open(file))))
        requireEvidence(file)("is in a format that has no end mark, and may have been cut short")
    }

  private def requireEvidence(file: Path)(doubt: String): Unit =
    if (!isTrusted && !isCommitted(file))
      throw new UserError(
        s"${ReadErrors.shown(file.toString)} $doubt. If the source's files are always whole, give " +
          "--trust whole-files, which the table remembers. Otherwise have their writer create a " +
          "file named _SUCCESS beside them once it has finished"
      )

  /** A job's own files get their names when it commits, so a copy may have them in any order. */
  private def isCommitted(file: Path): Boolean = FileSystems.explaining("open", file.toString) {
    val root = FilePlace.of(file, new StructType).root
    val marks = FilePlace.lineageOf(file.getParent).takeWhile(_.depth >= root.depth).flatMap(markIn)
    marks.nonEmpty && file.getName.startsWith("part-") ||
    marks.exists(_ >= fileSystem.getFileStatus(file).getModificationTime)
  }

  private def markIn(folder: Path): Option[Long] = markTimes.getOrElseUpdate(
    folder,
    try
      Some(
        LoadedFiles
          .unconfined(fileSystem)
          .getFileStatus(new Path(folder, "_SUCCESS"))
          .getModificationTime
      )
    catch { case _: IOException => None }
  )

  private def isCompressed(file: Path) = LimitedCodec.Endings.exists(file.getName.endsWith)

  private def endsWith(file: File, endings: Seq[String]): Boolean =
    Using.resource(new RandomAccessFile(file, "r")) { in =>
      val wanted = endings.map(_.getBytes(UTF_8))
      val last = new Array[Byte](in.length.min(wanted.map(_.length).max).toInt)
      in.seek(in.length - last.length)
      in.readFully(last)
      wanted.exists(last.endsWith(_))
    }

  private def beingWritten(file: String, writer: String) = new UserError(
    s"${ReadErrors.shown(file)} is still being written by $writer. Load it once that has closed it"
  )
}
