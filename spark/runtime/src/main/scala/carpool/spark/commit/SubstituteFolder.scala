package carpool.spark.commit

import java.nio.file.{Files, Path}
import java.nio.file.LinkOption.NOFOLLOW_LINKS

import scala.jdk.CollectionConverters._
import scala.util.Using

import carpool.metadata.common.UserError
import carpool.metadata.jobs.ApplicationSpec.TEMPORARY_FOLDER

/**
 * The working folder of a program whose node lacks the folder that it was submitted from. It is
 * deleted when the program ends, so a program that leaves files there has not saved them.
 *
 * @param temp the program's folder for temporary files
 */
final class SubstituteFolder(temp: Path) {
  private val root = temp.toRealPath().resolve("working-folder")

  /** It is as deep as the original, so that a path that begins with `..` stays within the root. */
  def create(original: String): Path = Files.createDirectories(at(original))

  def contains(path: Path): Boolean = path.startsWith(root)

  /** For when the program has ended. One that asked for a temporary folder may leave anything. */
  def requireNothingLeft(original: String): Unit = if (
    original != TEMPORARY_FOLDER && Files.exists(root)
  ) {
    def matters(file: Path) = Files.isRegularFile(file, NOFOLLOW_LINKS) &&
      !SubstituteFolder.Disposable.matches(s"${file.getParent}")
    val left = Using.resource(Files.walk(root))(_.iterator.asScala.filter(matters).take(3).toList)
    if (left.nonEmpty) {
      throw new UserError(
        s"the program's files, such as ${left.map(at(original).relativize).mkString(", ")}, were " +
          s"not saved: ${SubstituteFolder.Explanation}. Write them to a file system that all nodes " +
          "share, or have the program delete them if they are temporary."
      )
    }
  }

  private def at(original: String) = root.resolve(original.stripPrefix("/")).normalize
}

object SubstituteFolder {

  /** The folders of Python's bytecode, and of the checkpoints that Spark makes for one run. */
  private val Disposable = ".*/(__pycache__|[0-9a-f-]{36}/rdd-[0-9]+)".r

  val Explanation: String = "the program's node lacks the folder that it was submitted from, so " +
    "its working folder is deleted when it ends"
}
