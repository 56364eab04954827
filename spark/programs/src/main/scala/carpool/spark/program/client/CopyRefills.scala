package carpool.spark.program.client

import java.time.Duration
import java.util.concurrent.{Executors, TimeUnit}

import scala.jdk.CollectionConverters._
import scala.util.Using
import scala.util.control.NonFatal

import carpool.link.Digest
import carpool.metadata.Pool
import carpool.metadata.catalog.{Segment, Table}
import carpool.node.client.Uploader
import carpool.spark.common.Failures
import carpool.spark.load.ChunkRecipe
import carpool.spark.load.source.Workers
import carpool.spark.program.protocol.Request
import com.google.common.cache.CacheBuilder
import com.google.common.util.concurrent.ThreadFactoryBuilder

/**
 * Makes the lost chunks of the pool's copies of files again, while the stage that needs them waits.
 * Only bytes with the lost chunk's own digest are stored, so no plan changes. Thread-safe.
 */
private final class CopyRefills(pool: => Pool, host: HostLine) {
  import CopyRefills._

  private val recipes = CacheBuilder.newBuilder.weakKeys.build[Table, Seq[ChunkRecipe]]()

  /** The host goes on naming a chunk for a while after it is back. */
  private val tried =
    CacheBuilder.newBuilder.expireAfterWrite(Duration.ofSeconds(12)).build[Digest, Digest]()

  /**
   * Holds for as long as a plan or a stage refers to the table.
   *
   * @param bySegment one for each of its segments
   */
  def add(copy: Table, bySegment: Seq[ChunkRecipe]): Unit = recipes.put(copy, bySegment)

  /** Looks out for lost chunks while the host runs an action. */
  def during[T](action: => T): T =
    if (recipes.size == 0) action
    else {
      val watch =
        timer.scheduleWithFixedDelay(() => refill(), PollSeconds, PollSeconds, TimeUnit.SECONDS)
      try action
      finally watch.cancel(false)
    }

  private def refill(): Unit = {
    val missing = host(Request.MissingChunks)
    for {
      (copy, bySegment) <- recipes.asMap.asScala.toSeq if missing.nonEmpty
      (segment, recipe) <- copy.segments.asScala.zip(bySegment)
    }
      try refill(segment, recipe, missing.filter(tried.getIfPresent(_) == null))
      catch {
        case NonFatal(e) =>
          host(
            Request.Note(s"a lost chunk could not be made from its files: ${Failures.explain(e)}")
          )
      }
  }

  private def refill(segment: Segment, recipe: ChunkRecipe, missing: Set[Digest]): Unit = {
    val lost = segment.chunksWithDigest(missing(_)).iterator.asScala.toSeq.groupBy(_.digest)
    if (lost.nonEmpty)
      try
        Using.resources(new Workers(Threads), new Uploader(pool)) { (workers, uploader) =>
          recipe.cut(segment, lost.keySet, workers) { bytes =>
            for (chunk <- lost.getOrElse(Digest.of(bytes), Nil)) {
              uploader.upload(chunk.name, bytes, chunk.rows, chunk.holders)
              host(Request.Note("a lost chunk of the pool's copy of its files was made again"))
            }
          }
        }
      finally lost.keys.foreach(digest => tried.put(digest, digest))
  }
}

private object CopyRefills {

  /** A stage waits 30 s for a chunk. */
  private val PollSeconds = 2L
  private val Threads = 3

  private lazy val timer = Executors.newSingleThreadScheduledExecutor(
    new ThreadFactoryBuilder().setDaemon(true).setNameFormat("copy-refills").build()
  )
}
