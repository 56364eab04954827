package carpool.spark.load

import java.nio.file.Path

import scala.collection.concurrent.TrieMap
import scala.jdk.CollectionConverters._

import carpool.metadata.Pool
import carpool.metadata.catalog.{SegmentTrim, Table}
import carpool.metadata.common.UserError
import carpool.node.client.Uploader
import carpool.node.process.ParentCommand
import carpool.spark.load.format.Units
import carpool.spark.load.source.Workers
import carpool.spark.process.CommandMain

/** One `carpool drop` by partition values. The table remembers them, so no load brings them back. */
private[load] final class PartitionDrop(
    pool: Pool,
    table: Table,
    filters: Seq[PartitionFilter],
    workers: Workers
) {

  /** The partitions of a program's rows are known only once those have been read. */
  private val decided = TrieMap.empty[String, Boolean]

  private def isDropped(partition: String) =
    decided.getOrElseUpdate(partition, filters.exists(_.matches(partition)))

  /** Returns what was done. */
  def run(): String = Uploader.againIfCollected { () =>
    Committing { use =>
      val uploader = use(new Uploader(pool))
      val remover = new PartitionRemover(table, pool, uploader, workers)
      val trims = table.segments.asScala.toSeq.flatMap(remover.trim(_, isDropped))
      val partitions = trims.flatMap(_.partitions.asScala).distinct.sorted
      // One whose rows were dropped by age is now dropped by its value too.
      val withExpired = partitions ++ table.history.expiredFolders.asScala.map(_.path)
      requireEachFound(withExpired ++ table.history.droppedPartitions.asScala)
      filters.foreach(_.requireOneOrder(withExpired ++ decided.keys))
      val folders =
        filters.flatMap(filter => withExpired.filter(filter.matches).map(filter.folderOf))
      def dropped(latest: Table) = {
        PartitionRemover.requireUnchanged(table, latest, isDropped)
        val loaded = latest.segments.asScala.flatMap(_.loadedFolders.asScala)
        val next = SegmentTrim.applyAll(latest, trims.asJava, uploader.latest(_))
        val expired = next.history.withExpired(loaded.filter(it => isDropped(it.path)).asJava)
        next.withHistory(expired.withDropped(folders.asJava))
      }
      if (folders.nonEmpty) uploader.commitWith { lease =>
        ParentCommand.haltIfGone()
        pool.catalog.edit(table, dropped(_), lease)
      }
      val names = if (partitions.isEmpty) "" else s" (${Units.listed(partitions)})"
      s"dropped ${Units.counted(partitions.size, "partition")} of ${table.name}$names: " +
        Units.counted(trims.map(_.rows).sum, "row")
    }
  }

  /** A mistyped value must not pass for a drop, but a drop may be repeated. */
  private def requireEachFound(known: Seq[String]): Unit = {
    for (filter <- filters if !filter.isUpperBound && !known.exists(filter.matches))
      throw new UserError(
        s"${table.name} has no partition ${filter.text}, so nothing was dropped. " +
          s"`carpool tables ${table.name} --json` lists its folders"
      )
  }
}

/** `POOLDIR TABLE --before|--partition FILTER...`. It needs Spark's types, but starts no session. */
object PartitionDropMain {
  private val Threads = 3

  def main(args: Array[String]): Unit = {
    LoadMain.setUpLogging()
    CommandMain.run(println(Committing { use =>
      val pool = use(Pool.connect(Path.of(args(0))))
      val table = pool.catalog
        .table(args(1))
        .orElseThrow(() => new UserError(s"table ${args(1)} has just been dropped"))
      val filters = args.toSeq.drop(3).map(new PartitionFilter(table, _, args(2) == "--before"))
      new PartitionDrop(pool, table, filters, use(new Workers(Threads))).run()
    }))
  }
}
