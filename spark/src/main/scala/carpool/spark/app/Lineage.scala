package carpool.spark.app

import scala.collection.mutable

import carpool.pool.StoredFile
import carpool.spark.plan.Snapshot
import carpool.spark.task.BlockPartition
import org.apache.spark.{NarrowDependency, ShuffleDependency}
import org.apache.spark.carpool.{Internals, NamedSource, RecordShuffle, TextSplits}
import org.apache.spark.rdd.RDD

/** Blocks that a task reads. Only the key travels with its code. */
private sealed trait Wanted extends NamedSource

private object Wanted {
  final class Chunk(key: String, @transient val table: Snapshot, @transient val file: StoredFile)
      extends NamedSource(key)
      with Wanted

  final class Partition(key: String, @transient val stage: Shipped, val partition: Int)
      extends NamedSource(key)
      with Wanted

  def partition(stage: Shipped, index: Int): Partition =
    new Partition(s"stage ${stage.id} $index", stage, index)
}

/** What each partition of an RDD reads, back as far as its tables, shuffles and caches. */
private final class Lineage(
    rows: RDD[_],
    stageOf: ShuffleDependency[_, _, _] => Shipped,
    cacheOf: RDD[_] => Option[CachedRDD[_]],
    standInOf: RDD[_] => Option[StandIn]
) {
  private val strangers = mutable.LinkedHashSet.empty[String]
  private val outside = mutable.LinkedHashSet.empty[RDD[_]]
  private val fileless = mutable.LinkedHashSet.empty[String]

  val reads: IndexedSeq[Seq[Wanted]] =
    rows.partitions.indices.map(readsOf(rows, _, mutable.Set.empty))

  /** The kinds of RDD in it that read from outside the pool. */
  def outsideSources: Seq[String] = strangers.toSeq

  /** The RDDs of those kinds. */
  def outsideRdds: Seq[RDD[_]] = outside.toSeq

  /** The kinds that read something other than files, such as a database. */
  def sourcesWithoutFiles: Seq[String] = fileless.toSeq

  private def readsOf(rdd: RDD[_], index: Int, seen: mutable.Set[(Int, Int)]): Seq[Wanted] =
    if (!seen.add(rdd.id -> index)) Nil
    else cacheOf(rdd).fold(computed(rdd, index, seen))(c => Seq(Wanted.partition(c.stage, index)))

  private def computed(rdd: RDD[_], index: Int, seen: mutable.Set[(Int, Int)]): Seq[Wanted] =
    if (rdd.dependencies.isEmpty) leaf(rdd, index)
    else
      rdd.dependencies.flatMap {
        case narrow: NarrowDependency[_] =>
          narrow.getParents(index).flatMap(readsOf(narrow.rdd, _, seen))
        case wide =>
          val shuffle = wide.asInstanceOf[ShuffleDependency[_, _, _]]
          val key = RecordShuffle.key(shuffle.shuffleId, index)
          Seq(new Wanted.Partition(key, stageOf(shuffle), index))
      }

  private def leaf(rdd: RDD[_], index: Int): Seq[Wanted] =
    (standInOf(rdd), rdd.partitions(index)) match {
      case (Some(text: StoredText), _) => text.reads(index)
      case (None, BlockPartition(_, wanted: Wanted)) => Seq(wanted)
      case (standIn, _) =>
        if (standIn.nonEmpty || !Internals.isLiteral(rdd)) outside += rdd
        if (standIn.nonEmpty) strangers += "changed files"
        else if (!Internals.isLiteral(rdd)) {
          strangers += rdd.getClass.getSimpleName
          if (!TextSplits.readsFiles(rdd)) fileless += rdd.getClass.getSimpleName
        }
        Nil
    }
}
