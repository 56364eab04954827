package carpool.spark.program.client

import scala.collection.mutable

import carpool.metadata.spec.StoredFile
import carpool.spark.plan.Snapshot
import carpool.spark.task.BlockPartition
import org.apache.spark.{NarrowDependency, ShuffleDependency}
import org.apache.spark.carpool.{NamedSource, RecordShuffle}
import org.apache.spark.carpool.core.Internals
import org.apache.spark.rdd.RDD

/** Blocks that a task reads. Only the key travels with its code. */
private sealed trait Wanted extends NamedSource

private object Wanted {
  final class Chunk(key: String, @transient val table: Snapshot, @transient val file: StoredFile)
      extends NamedSource(key)
      with Wanted

  final class Partition(
      key: String,
      @transient val stage: Shipped,
      val partition: Int,
      override val sortedBy: Seq[Int] = Nil
  ) extends NamedSource(key)
      with Wanted

  /** [[Lineage]] finds the stage that holds it. */
  final class Cached(key: String, @transient val cache: Cache, val partition: Int)
      extends NamedSource(key)

  def partition(stage: Shipped, index: Int, sortedBy: Seq[Int] = Nil): Partition =
    new Partition(
      s"stage ${stage.id} $index${sortedBy.map(" " + _).mkString}",
      stage,
      index,
      sortedBy
    )
}

/** What each partition of an RDD reads, back as far as its tables, shuffles and caches. */
private final class Lineage(
    rows: RDD[_],
    stageOf: ShuffleDependency[_, _, _] => Shipped,
    cacheOf: RDD[_] => Option[CachedRDD[_]],
    locate: (Cache, Seq[Int]) => Seq[Wanted.Partition],
    standInOf: RDD[_] => Option[StandIn]
) {
  private val strangers = mutable.LinkedHashSet.empty[String]
  private val outside = mutable.LinkedHashSet.empty[RDD[_]]

  private val outsideOfLast = mutable.ListBuffer.empty[(RDD[_], Int)]

  private val each = rows.partitions.indices.map { index =>
    outsideOfLast.clear()
    (readsOf(rows, index, mutable.Set.empty), outsideOfLast.toList)
  }

  val reads: IndexedSeq[Seq[Wanted]] = {
    val sources = each.map(_._1)
    val cached = sources.flatten.collect { case source: Wanted.Cached => source }
    val located = cached.map(_.cache).distinct.flatMap { cache =>
      locate(cache, cached.filter(_.cache eq cache).map(_.partition))
    }
    val byKey = located.map(partition => partition.key -> partition).toMap
    sources.map(_.map {
      case wanted: Wanted => wanted
      case source => byKey(source.key)
    })
  }

  /** For each partition, those of the [[outsideRdds]] that it computes. */
  def outsideReads: IndexedSeq[Seq[(RDD[_], Int)]] = each.map(_._2)

  /** The kinds of RDD in it that read from outside the pool. */
  def outsideSources: Seq[String] = strangers.toSeq

  /** The RDDs of those kinds. */
  def outsideRdds: Seq[RDD[_]] = outside.toSeq

  private def readsOf(rdd: RDD[_], index: Int, seen: mutable.Set[(Int, Int)]): Seq[NamedSource] =
    if (!seen.add(rdd.id -> index)) Nil
    else cacheOf(rdd).fold(computed(rdd, index, seen))(c => Seq(c.kept.source(index)))

  private def computed(rdd: RDD[_], index: Int, seen: mutable.Set[(Int, Int)]): Seq[NamedSource] =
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

  private def leaf(rdd: RDD[_], index: Int): Seq[NamedSource] =
    (standInOf(rdd), rdd.partitions(index)) match {
      case (Some(text: StoredText), _) => text.reads(index)
      case (None, BlockPartition(_, source: NamedSource)) => Seq(source)
      case (standIn, _) =>
        if (standIn.nonEmpty || !Internals.isLiteral(rdd)) {
          outside += rdd
          outsideOfLast += rdd -> index
        }
        if (standIn.nonEmpty) strangers += "changed files"
        else if (!Internals.isLiteral(rdd)) strangers += rdd.getClass.getSimpleName
        Nil
    }
}
