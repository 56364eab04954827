package carpool.spark.program.client

import java.time.LocalDate

import scala.jdk.CollectionConverters._

import carpool.link.Digest
import carpool.metadata.jobs.{ApplicationSpec, SparkSettings}
import carpool.spark.lake.Metastore
import carpool.spark.lake.cache.{CopyStore, FileAccess, LakeCache}
import carpool.spark.program.client.reads.Locally
import carpool.spark.program.protocol.Request
import org.apache.hadoop.conf.Configuration
import org.apache.spark.sql.SparkSession

/** An application, as the lake's cache sees it. */
private final class CacheUser(application: Application) extends LakeCache.Job {
  import application.{job, launch}

  def newCache(): LakeCache = new LakeCache(
    job.settings
      .getOrDefault(SparkSettings.CACHE, "")
      .split(',')
      .toSeq
      .map(_.trim)
      .filter(_.nonEmpty),
    new CopyStore(application.pool, Application.poolDir, hasExecutors = !launch.isReference),
    new FileAccess(
      Application.poolDir,
      (application.spec.environment.asScala ++ application.spec.inherited.asScala).keySet.toSet
    ),
    this
  )

  override def run: String =
    launch.functionSalt + (if (ApplicationSpec.isServer(job)) s" ${LocalDate.now}" else "")

  override def cachesUnlisted: Boolean =
    !"false".equalsIgnoreCase(job.settings.get(SparkSettings.CACHE_UNLISTED))

  override def readsPathsInPlace: Boolean = Extensions.readsPathsInPlace

  override def readersSettings(
      session: SparkSession,
      hadoop: Configuration
  ): Seq[(String, String)] =
    FileTables.readersSettings(hadoop) ++
      Shipper.settingsOf(session).filter(setting => LakeCache.mayChangeRows(setting._1))

  override def note(line: String): Unit = application.host(Request.Note(line))

  override def watch(copied: LakeCache.Copied): Unit = {
    application.fileTables.refills.add(copied.snapshot.table, copied.recipes)
    // A script runs each plan once, as soon as it has made it.
    if (!Extensions.isScript) application.fileTables.watch(copied)
  }

  override def locally[T](body: () => T): T = Locally(body())

  override def asFirstDecided[T](table: String)(attempt: Boolean => Option[T]): Option[T] = {
    val reading = Digest.of(s"the cache of $table".getBytes).hex
    application.tables.replay match {
      case Some(replay) => replay.nextCopy(reading).flatMap(_ => attempt(true))
      case None =>
        val plan = attempt(false)
        // A job on a metastore has no reference.
        if (!Metastore.isInUse)
          application.reads.foreach(_.noteCopy(reading, plan.map(_ => "cached")))
        plan
    }
  }
}
