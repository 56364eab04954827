package carpool.spark.load

import java.nio.file.Path

import scala.jdk.CollectionConverters._
import scala.util.Using

import carpool.metadata.Pool
import carpool.metadata.spec.{PoolSpec, StoredFile}
import carpool.node.client.Uploader
import carpool.spark.common.Settings
import carpool.spark.load.source.{SlicedRows, SliceReader}
import org.apache.spark.rdd.RDD

/**
 * Has a program's tasks read, encode and upload a source's chunks. The program's own process has a
 * small heap and no optimising compiler. A task may run twice, since a chunk is named by its bytes. See
 * journal/lake-cache.md.
 */
private[load] object ExecutorUploads {

  /** Of a source's files. Each task must first connect to ZooKeeper and to the holders. */
  private val MinTaskBytes = 4L << 20

  /** A lost task's work is done again. */
  private val MaxTaskBytes = 512L << 20

  /** A task holds four times this, outside the memory that Spark accounts for. */
  private val ShipmentBytes = 4 << 20

  private val TitleProperty = "callSite.short"

  /** Another machine may have another file under a local path. */
  def suits(source: SlicedRows, pool: PoolSpec): Boolean = {
    def isLocal = source.slices.exists(it => Option(it.pathUri.getScheme).forall(_ == "file"))
    bytesOf(source) >= 2 * MinTaskBytes && (!isLocal || pool.nodes.asScala
      .map(_.host)
      .toSet
      .size == 1)
  }

  /**
   * Gives the chunks in table order.
   *
   * @param divide gives at most so many tasks
   * @param committer its lease keeps the chunks, and it answers for them from now on
   */
  def run(
      source: SlicedRows,
      divide: Int => Seq[Cutter.Task],
      receivers: Receivers,
      pool: PoolSpec,
      committer: Uploader
  ): Seq[StoredFile] = {
    val tasks = divide(tasksFor(bytesOf(source), pool))
    val read = source.forTasks
    val context = source.session.sparkContext
    source.requireUnchanged()
    val uploads = context.parallelize(tasks, tasks.size.max(1)).flatMap(upload(_, read, receivers))
    val chunks = collect(uploads, "fill the cache")
    source.requireUnchanged()
    committer.adopt(chunks.asJava)
    chunks
  }

  /** The rows of the slices that are slow to count, by their places. None if those are small. */
  def count(source: SlicedRows, pool: PoolSpec): Map[Int, Long] = {
    val slow = source.slices.zipWithIndex.filter(it => source.isSlowToCount(it._1))
    val tasks = tasksFor(slow.map(_._1.length).sum, pool).min(slow.size)
    if (tasks < 2) Map.empty
    else {
      val read = source.forTasks
      val counts = source.session.sparkContext.parallelize(slow, tasks).map { case (slice, place) =>
        place -> SlicedRows.countOf(read(slice))
      }
      collect(counts, "count the rows to be cached").toMap
    }
  }

  private def tasksFor(bytes: Long, pool: PoolSpec): Int = {
    val cores = pool.nodes.asScala.map(_.cores).sum / pool.pods.size
    (bytes / MinTaskBytes).min(cores).max(bytes / MaxTaskBytes).toInt
  }

  private def collect[T](results: RDD[T], title: String): Seq[T] = {
    val earlier = results.context.getLocalProperty(TitleProperty)
    results.context.setLocalProperty(TitleProperty, title)
    try results.collect().toSeq
    finally results.context.setLocalProperty(TitleProperty, earlier)
  }

  private def upload(task: Cutter.Task, read: SliceReader.Reader, receivers: Receivers) =
    Using.Manager { use =>
      val pool = use(Pool.connect(Path.of(sys.props(Settings.PoolDirProperty))))
      val uploader = use(new Uploader(pool))
      use(new Uploads(receivers.upload(uploader, _), ShipmentBytes)).all { start =>
        task.encode((file, consume) => consume(read(file)), sampler = None)(start)
      }
    }.get

  private def bytesOf(source: SlicedRows): Long = source.slices.map(_.length).sum
}
