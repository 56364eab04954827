package carpool.spark.program.client

import java.util.Collections

import com.google.common.collect.MapMaker
import org.apache.commons.lang3.reflect.FieldUtils
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.execution.CachedData
import org.apache.spark.sql.execution.columnar.InMemoryRelation

/**
 * As in Spark, a frame stays cached when a table that it reads has changed, and the next action that
 * reads it computes it again. It then has two entries in Spark's list. New queries find the one with
 * the table as it is. The frame that was cached remembers its first plan, and finds the other.
 */
private object CacheRenewal {
  private val Entries = "cachedData"
  private val renewed =
    Collections.newSetFromMap(new MapMaker().weakKeys.makeMap[InMemoryRelation, java.lang.Boolean])

  def apply(session: SparkSession, tables: Tables): Unit = {
    val cache = session.sharedState.cacheManager
    def entries = FieldUtils.readField(cache, Entries, true).asInstanceOf[Seq[CachedData]]
    def keep(all: Seq[CachedData]) = FieldUtils.writeField(cache, Entries, all.toIndexedSeq, true)

    cache.synchronized {
      val alive =
        byFrame(entries).filter(f => !isUnpersisted(f) && tables.lostBy(f.head.plan).isEmpty)
      val (current, stale) = alive.partition { frame =>
        tables.upToDate(frame.head.plan).fastEquals(frame.head.plan)
      }
      keep(current.flatten)
      // The oldest first, since later ones may read it.
      stale.reverse.foreach { frame =>
        val (old, plan) = (rowsOf(frame.head).cacheBuilder, tables.upToDate(frame.head.plan))
        cache.cacheQuery(old.cachedPlan.session, plan, old.tableName, old.storageLevel)
        cache.lookupCachedData(old.cachedPlan.session, plan).foreach { fresh =>
          keep(entries :+ fresh.copy(plan = frame.last.plan))
          renewed.add(rowsOf(fresh))
        }
      }
    }
  }

  /** The newest first, both of the frames and of each one's entries. */
  private def byFrame(entries: Seq[CachedData]): Seq[Seq[CachedData]] =
    entries.map(entry => entries.filter(rowsOf(_) eq rowsOf(entry))).distinct

  /** Spark removes only the entry by which it was asked. */
  private def isUnpersisted(frame: Seq[CachedData]): Boolean =
    frame.size == 1 && renewed.contains(rowsOf(frame.head))

  private def rowsOf(entry: CachedData): InMemoryRelation = entry.cachedRepresentation
}
