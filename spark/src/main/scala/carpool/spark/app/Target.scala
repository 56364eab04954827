package carpool.spark.app

import scala.util.DynamicVariable

import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.execution.datasources.SQLHadoopMapReduceCommitProtocol

/** A folder outside the pool that a program writes to. */
private final class Target(folder: Path, settings: Configuration) {
  private val files = folder.getFileSystem(settings)
  private val pending = new Path(folder, "_temporary")

  def exists: Boolean = files.exists(folder)

  /** Of its data files, at any depth. */
  def names: Seq[String] = listing.map(_.getName).filterNot(_ == "_SUCCESS")

  def delete(isMeant: String => Boolean): Unit =
    listing.filter(file => isMeant(file.getName)).foreach(files.delete(_, false))

  /**
   * Deletes these files where they were never committed, since Spark would commit them with the next
   * write. If they were all that the folder held, it goes too.
   */
  def abandon(isMeant: String => Boolean): Unit = if (files.exists(pending)) {
    val (meant, others) = listing(pending).partition(file => isMeant(file.getName))
    meant.foreach(files.delete(_, false))
    if (others.isEmpty && names.isEmpty) files.delete(folder, true)
  }

  private def listing: Seq[Path] = if (exists) listing(folder) else Nil

  private def listing(under: Path): Seq[Path] = {
    val found = files.listFiles(under, true)
    Iterator.continually(found).takeWhile(_.hasNext).map(_.next().getPath).toSeq
  }
}

/** Spark's way to commit files, but with a [[Mark]] in their names where it has a random id. */
final class TaggedCommit(randomId: String, path: String, overwritesPartitions: Boolean)
    extends SQLHadoopMapReduceCommitProtocol(
      TaggedCommit.mark.value.fold(randomId)(_.toString),
      path,
      overwritesPartitions
    )

private object TaggedCommit {
  val mark = new DynamicVariable(Option.empty[Mark])
}
