package carpool.spark.program.protocol

import java.io.IOException
import java.nio.file.{Files, Path}
import java.util.Locale

import scala.jdk.OptionConverters._
import scala.util.Using

import carpool.link.Digest
import carpool.metadata.common.UserError
import carpool.metadata.jobs.ShippedArchive
import org.apache.hadoop.fs.FileUtil

/** Unpacks the archives among a job's files, with the code that YARN uses. */
private object Archives {

  /**
   * Replaces each archive's parts with its folder. Like the node's own Python, that is not verified
   * again, which would cost every task a read of the whole environment.
   *
   * @param names those of the files in the folder, in the order in which they were shipped
   * @param python only its archive is cached: a job may well write to the files of any other
   */
  def unpackIn(folder: Path, names: Seq[String], python: Path): Unit =
    for ((Some(archive), parts) <- names.groupBy(ShippedArchive.ofPart(_).toScala)) {
      // Hadoop tells the format by the ending.
      val whole = Files.createTempFile(folder, ".", "-" + archive.file.toLowerCase(Locale.ROOT))
      Using.resource(Files.newOutputStream(whole)) { out =>
        for (part <- parts.map(folder.resolve)) {
          Files.copy(part, out)
          Files.delete(part)
        }
      }
      val into = folder.resolve(archive.folder)
      if (Files.exists(into))
        throw new UserError(s"${archive.file} would be unpacked over the file ${archive.folder}")
      try
        if (!python.startsWith(into)) unpack(archive, whole, into)
        else
          EnvironmentCache.ofThisProcess.provide(Digest.of(whole), into)(
            unpack(archive, whole, into)
          )
      finally Files.delete(whole)
    }

  private def unpack(archive: ShippedArchive, file: Path, into: Path): Unit =
    try
      if (s"$file".matches(".*\\.(zip|jar)")) FileUtil.unZip(file.toFile, into.toFile)
      else FileUtil.unTar(file.toFile, into.toFile)
    catch {
      case e: IOException if !s"$e".contains("No space left") =>
        throw new UserError(s"cannot unpack ${archive.file}: ${e.getMessage}", e)
    }
}
