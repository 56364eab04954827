package carpool.spark.lake

import java.nio.file.Path

import scala.annotation.tailrec
import scala.concurrent.duration._
import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._
import scala.util.{Random, Using}

import carpool.metadata.Pool
import carpool.metadata.catalog.{Segment, Table}
import carpool.metadata.common.{Names, UserError}
import carpool.spark.load.source.{Source, Workers}
import carpool.spark.load.{LoadRequest, TableLoad}
import carpool.spark.plan.Snapshot
import carpool.spark.process.Progress

/**
 * The pool's copies of a lake's partitions, which all jobs share. A lake's table has one of the pool's,
 * with a segment for each partition. A segment's id says which files it was made from, so a stale one
 * is never found. Dropping segments only frees room, and the nodes keep their chunks for the jobs that
 * are running. Thread-safe.
 *
 * @param hasExecutors whether this program's tasks run on the pool, and so can fill a large partition
 */
final class CachedPartitions(pool: Pool, poolDir: Path, hasExecutors: Boolean) {
  import CachedPartitions._

  /**
   * Blocks until the pool has them all. Programs that want the same partitions divide the work.
   *
   * @param allFolders gives the folders of all the partitions that the lake's table has now
   * @throws UserError if one cannot be stored
   */
  def snapshotOf(name: Name, wanted: Seq[Wanted], allFolders: () => Set[String]): Snapshot = {
    lazy val tidied = dropStale(name, wanted, allFolders())
    @tailrec def complete(fillsLeft: Int): Snapshot = {
      val table = pool.catalog.table(name.text).toScala
      val found = wanted.map(finderIn(table))
      val missing = wanted.zip(found).collect { case (partition, None) => partition }
      if (missing.isEmpty) new Snapshot(table.get.withSegments(found.flatten.asJava))
      else if (fillsLeft <= 0) throw new UserError("other jobs keep replacing its copies")
      else {
        tidied
        if (!makeRoom(name, wanted, missing, othersBytes = 0)) throw tooLarge
        val filled = missing.count(fillUnlessClaimed(name, wanted, _))
        // A copy may turn out larger than its estimate.
        if (filled == 0) pause() else makeRoom(name, wanted, coming = Nil, othersBytes = 0)
        complete(fillsLeft - filled)
      }
    }
    complete(fillsLeft = 2 * wanted.size)
  }

  /** A segment that has lost a chunk is filled again, since the lake has its rows. */
  private def finderIn(table: Option[Table]): Wanted => Option[Segment] = {
    val live = pool.membership.live
    val readable = table.toSeq.flatMap(_.segments.asScala).filter {
      _.chunks.asScala.forall(_.holders.asScala.exists(live.contains))
    }
    val byPrefix = readable.map(segment => segment.id.take(PrefixChars) -> segment).toMap
    partition => byPrefix.get(partition.prefix)
  }

  /** It gives up its claim while it waits for room, or two jobs could wait for each other. */
  @tailrec private def fillUnlessClaimed(
      name: Name,
      wanted: Seq[Wanted],
      partition: Wanted
  ): Boolean = {
    val ours = s"fill-${partition.roomBytes}-${Script.digestOf(name.text + partition.prefix)}"
    val outcome = pool.journal.claimAlone(ours).toScala.fold[Fill](Fill.ByAnother) {
      Using.resource(_) { _ =>
        // A fill commits before its claim ends, so the claims are read before the catalog.
        val othersBytes = pool.journal.claimedNames.asScala.distinct.collect {
          case claim @ FillClaim(bytes) if claim != ours => bytes.toLong
        }.sum
        if (finderIn(pool.catalog.table(name.text).toScala)(partition).nonEmpty) Fill.ByAnother
        else if (makeRoom(name, wanted, Seq(partition), othersBytes)) {
          fill(name, partition); Fill.Done
        } else if (othersBytes > 0) Fill.NoRoomYet
        else throw tooLarge
      }
    }
    if (outcome != Fill.NoRoomYet) outcome == Fill.Done
    else { pause(); fillUnlessClaimed(name, wanted, partition) }
  }

  private def fill(name: Name, partition: Wanted): Unit =
    Using.resource(new Workers(LoadThreads)) { workers =>
      val request =
        LoadRequest(poolDir, name.text, "", append = true, segmentPrefix = partition.prefix)
      new TableLoad(request, pool, pool.catalog, workers, new Progress(None), hasExecutors)
        .run(partition.source())
    }

  /** Partitions that were restated or dropped, and tables that have other columns or are unused. */
  private def dropStale(name: Name, wanted: Seq[Wanted], folders: Set[String]): Unit = {
    val oldestMillis = System.currentTimeMillis - MaxIdle.toMillis
    for (table <- cachedTables if table.name != name.text) {
      val isIdle = table.segments.asScala.forall(_.loadedAtMillis < oldestMillis)
      if (isIdle || name.hasOtherColumnsThan(table.name)) pool.catalog.drop(table.name)
    }
    val (kept, latest) = (folders.map(hashOf), wanted.map(it => it.key -> it.prefix).toMap)
    def isStale(segment: Segment) = latest.get(segment.id.take(KeyChars)) match {
      case Some(prefix) => !segment.id.startsWith(prefix)
      case None => !kept(segment.id.take(HashChars))
    }
    dropSegments(name.text)(isStale)
  }

  /**
   * The cache may take half of the disks. The partitions that were stored longest ago make room.
   *
   * @param othersBytes the room that the fills of other jobs have claimed
   * @return false, with nothing dropped, if there cannot be enough
   */
  private def makeRoom(
      name: Name,
      wanted: Seq[Wanted],
      coming: Seq[Wanted],
      othersBytes: Long
  ): Boolean = {
    val prefixes = wanted.map(_.prefix).toSet
    val (needed, others) = cachedTables
      .flatMap(table => table.segments.asScala.map(table.name -> _))
      .partition { case (table, it) => table == name.text && prefixes(it.id.take(PrefixChars)) }
    val present = needed.map(_._2.id.take(PrefixChars)).toSet
    val comingBytes = coming.filterNot(it => present(it.prefix)).map(_.roomBytes).sum
    var room = pool.spec.nodes.asScala.map(_.diskBytes / 2).sum -
      needed.map(it => bytesOf(it._2)).sum - comingBytes - othersBytes
    val fits = room >= 0
    val evicted = others.sortBy(-_._2.loadedAtMillis).dropWhile { case (_, segment) =>
      room -= bytesOf(segment)
      room >= 0
    }
    for ((table, ids) <- evicted.groupMap(_._1)(_._2.id) if fits)
      dropSegments(table)(it => ids.contains(it.id))
    fits
  }

  private def cachedTables: Seq[Table] =
    pool.catalog.tables.asScala.toSeq.filter(_.name.startsWith(Prefix))

  private def dropSegments(table: String)(isUnwanted: Segment => Boolean): Unit =
    pool.catalog.changeSegments(table, _.asScala.filterNot(isUnwanted).asJava)
}

object CachedPartitions {
  private val Prefix = Names.LAKE_CACHE_PREFIX
  private val LoadThreads = 3
  private val MaxCopies = 4

  /** A table to which nothing was added for so long goes when another is filled. */
  private val MaxIdle = 32.days

  private val HashChars = 12
  private val KeyChars = 2 * HashChars
  private val PrefixChars = KeyChars + 32 + 1

  /** The name that a job claims while it fills a partition. It tells other jobs the bytes to expect. */
  private val FillClaim = "fill-([0-9]+)-[0-9a-f]+".r

  private sealed trait Fill

  private object Fill {
    case object Done extends Fill
    case object ByAnother extends Fill
    case object NoRoomYet extends Fill
  }

  /** @param reading all else that decides which rows are found in the files */
  final case class Name(location: String, schemaJson: String, reading: String) {
    private val ofLocation = s"$Prefix${hashOf(location)}_"
    private val ofColumns = s"$ofLocation${hashOf(schemaJson)}_"

    val text: String = ofColumns + Script.digestOf(s"$location\n$schemaJson\n$reading")

    def hasOtherColumnsThan(table: String): Boolean =
      table.startsWith(ofLocation) && !table.startsWith(ofColumns)
  }

  /** @param versions of each of its files, with their paths */
  final case class Wanted(
      folder: String,
      values: Seq[String],
      versions: Seq[String],
      fileBytes: Long
  )(
      val source: () => Source
  ) {
    private val valuesText = values.map(value => s"${value.length}:$value").mkString

    /** An estimate of what its copies will take on the disks. */
    def roomBytes: Long = fileBytes * MaxCopies

    /** The same for every version of the partition. */
    val key: String = hashOf(folder) + hashOf(valuesText)

    val prefix: String = s"$key${Script.digestOf((valuesText +: versions).mkString("\n"))}-"
  }

  private def tooLarge = new UserError("it would take over half of the pool's disks")

  private def pause(): Unit = Thread.sleep(100 + Random.nextInt(200))

  private def hashOf(text: String): String = Script.digestOf(text).take(HashChars)

  private def bytesOf(segment: Segment): Long =
    segment.chunks.asScala.map(chunk => chunk.bytes * chunk.holders.size).sum
}
