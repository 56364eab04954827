package carpool.spark.app

import scala.util.DynamicVariable

import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.execution.datasources.SQLHadoopMapReduceCommitProtocol

/** A folder outside the pool that a program writes to. */
private final class Target(folder: Path, settings: Configuration) {
  private val files = folder.getFileSystem(settings)

  def exists: Boolean = files.exists(folder)

  /**
   * Deletes what an earlier attempt wrote under this tag, and the folder if that leaves no data. So a
   * restart neither appends twice nor finds its own files in the way.
   */
  def undo(tag: String): Unit = if (exists) {
    val listing = files.listFiles(folder, true)
    val all = Iterator.continually(listing).takeWhile(_.hasNext).map(_.next().getPath).toSeq
    val (ours, others) = all.partition(_.getName.contains(tag))
    val wasBegun = ours.nonEmpty || files.exists(new Path(folder, "_temporary"))
    if (wasBegun && others.forall(_.getName == "_SUCCESS")) files.delete(folder, true)
    else ours.foreach(files.delete(_, false))
  }
}

/** Spark's way to commit files, but with a tag in their names where it has a random id. */
final class TaggedCommit(randomId: String, path: String, overwritesPartitions: Boolean)
    extends SQLHadoopMapReduceCommitProtocol(
      TaggedCommit.tag.value.getOrElse(randomId),
      path,
      overwritesPartitions
    )

private object TaggedCommit {
  val tag = new DynamicVariable(Option.empty[String])
}
