package org.apache.spark.carpool

import java.io.IOException
import java.nio.file.Files

import org.apache.spark.SparkContext

/**
 * Spark's `blockmgr` folders. It makes a subfolder there even for a block that stays in memory, such
 * as a broadcast's, so a driver cannot work without them.
 */
final class BlockFolders(context: SparkContext) {
  private val folders = context.env.blockManager.diskBlockManager.localDirs.toSeq.map(_.toPath)

  /** Says which is gone, if one is. */
  def loss: Option[String] = folders.find(Files.notExists(_)).map(folder => s"$folder is gone")

  /** Says why one cannot take a subfolder, if that is so. */
  def refusal: Option[String] =
    try {
      folders.foreach(folder => Files.delete(Files.createTempDirectory(folder, "probe")))
      None
    } catch { case e: IOException => Some(s"its scratch folder cannot be written ($e)") }
}
