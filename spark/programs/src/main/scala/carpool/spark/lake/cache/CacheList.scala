package carpool.spark.lake.cache

import java.util.Locale
import java.util.concurrent.ConcurrentHashMap

import scala.util.Try

import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.util.QuotingUtils

/** The tables that a job has asked the pool to cache: `[CATALOG.]DATABASE.TABLE`, with `*` for any table, or a path. */
private[cache] final class CacheList(entries: Seq[String]) {
  private val (paths, tables) = entries.partition(_.contains('/'))
  private val names = tables.map(_.split('.').toSeq).map { parts =>
    if (parts.size == 1) "default" +: parts else parts
  }
  private val found = ConcurrentHashMap.newKeySet[Seq[String]]

  /** @param name with its catalog, which an entry may leave out */
  def hasName(name: Seq[String]): Boolean = {
    def lower(parts: Seq[String]) = parts.map(_.toLowerCase(Locale.ROOT))
    val forms =
      Seq(name, name.tail).filter(_.nonEmpty).flatMap(it => Seq(it, it.init :+ "*")).map(lower)
    val matching = names.filter(it => forms.contains(lower(it)))
    matching.foreach(found.add)
    matching.nonEmpty
  }

  def hasPath(root: Path, conf: => Configuration): Boolean = paths.nonEmpty && {
    val settings = conf
    def qualified(path: Path) =
      Try(path.getFileSystem(settings).makeQualified(path)).getOrElse(path)
    paths.exists(it => qualified(new Path(it)) == qualified(root))
  }

  /** The names that the job has not read, and that no catalog has. */
  def missingIn(session: SparkSession): Seq[String] =
    names
      .filterNot(it => found.contains(it) || Try(exists(session, it)).getOrElse(false))
      .map(_.mkString("."))

  private def exists(session: SparkSession, name: Seq[String]): Boolean = {
    def quoted(parts: Seq[String]) = parts.map(QuotingUtils.quoteIdentifier).mkString(".")
    if (name.last == "*") session.catalog.databaseExists(quoted(name.init))
    else session.catalog.tableExists(quoted(name))
  }
}
