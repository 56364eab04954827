package carpool.spark.lake.cache

import scala.concurrent.duration._
import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._
import scala.util.Using

import carpool.metadata.Pool
import carpool.metadata.catalog.{LakeUse, Segment, SegmentTrim, Table}
import carpool.metadata.common.{Names, UserError}
import carpool.metadata.jobs.{ApplicationSpec, JobRecord}
import carpool.metadata.spec.StoredFile

/**
 * Keeps the cache within half of the pool's disks. The copies that were used longest ago go first. The
 * nodes keep a dropped copy until the jobs that were unfinished at the time have ended, and for so long
 * it counts.
 */
private[cache] final class CacheRoom(pool: Pool) {
  import CacheRoom._

  def noteUse(name: CopyName, segments: Seq[Segment]): Unit = {
    val stored = cachedTables.filter(it => CopyName.lakeTableOf(it.name) == name.lakeTable)
    def idsOf(all: Seq[Segment]) = all.map(_.originId).toSet.asJava
    val (used, all) = (idsOf(segments), idsOf(stored.flatMap(_.segments.asScala)))
    pool.lakeUses.change(name.lakeTable, _.withSegmentsUsed(used, all, System.currentTimeMillis))
  }

  /**
   * Makes room for the cover's missing pieces, and runs `fill`. The caller has claimed the table.
   *
   * @param isAsked if not, only copies that nobody has read for two days make room
   * @return false, without a fill, if other jobs' fills have claimed the room for now
   * @throws UserError if there cannot be enough
   */
  def whileReserved(scan: LakeScan, cover: Cover, isAsked: Boolean)(fill: => Unit): Boolean = {
    dropUnused(scan.name)
    if (scan.isCurrent) dropSuperseded(scan, cover)
    val bytes = cover.missingBytes * MaxCopies
    val ours = s"fill-$bytes-${Piece.hashOf(scan.name.text)}"
    val labels = (cover.stretches.flatMap(_.labels) ++ cover.missing.map(_.label)).toSet
    val keptAfterMillis = if (isAsked) Long.MaxValue else System.currentTimeMillis - InUse.toMillis
    def isNeeded(it: Stored) = it.usedAtMillis > keptAfterMillis ||
      it.table == scan.name.text && it.segment.folders.asScala.exists(folder => labels(folder.path))
    Using.resource(pool.journal.claim(ours)) { _ =>
      // A fill commits before its claim ends, so the claims are read before the catalog.
      val othersBytes = pool.journal.claimedNames.asScala.distinct.collect {
        case claim @ FillClaim(bytes) if claim != ours => bytes.toLong
      }.sum
      // To drop what the running nights have used would free nothing for them, and leave no copy at all.
      val busySinceMillis = firstStartOfRunningNights
      val isMadeRoom =
        evictFor(bytes + othersBytes, it => isNeeded(it) || it.usedAtMillis >= busySinceMillis)
      val freeBytes = capacityBytes - storedSegments.map(_.bytes).sum - droppedBytes
      val fits = isMadeRoom && bytes + othersBytes <= freeBytes
      if (fits) {
        fill
        evictFor(0, isNeeded) // A copy may turn out larger than its estimate.
      } else if (othersBytes == 0 || bytes > capacityBytes)
        throw new UserError(
          "the cache would take over half of the pool's disks" +
            (if (isMadeRoom) ", until the jobs that may read its dropped copies have ended" else "")
        )
      fits
    }
  }

  private def capacityBytes: Long = pool.spec.nodes.asScala.map(_.diskBytes / 2).sum

  /** A server is left out, since the nodes keep chunks for it only while a query runs. */
  private def holdsChunks(run: JobRecord) =
    !run.state.finished && !ApplicationSpec.isServer(run.job)

  private def firstStartOfRunningNights: Long = {
    val runs = pool.journal.jobs.asScala
    val nights = runs.filter(holdsChunks).map(_.night).toSet
    val starts = runs.filter(it => nights(it.night)).map(_.startedAtMillis)
    starts.filter(_ > 0).minOption.getOrElse(Long.MaxValue)
  }

  private def unfinishedRuns: java.util.Set[String] = pool.journal.jobs.asScala
    .filter(holdsChunks)
    .map(it => Piece.hashOf(s"${it.job.name} ${it.firstNight}").take(RunChars))
    .toSet
    .asJava

  private def droppedBytes: Long = {
    val dropped = pool.lakeUses.all.values.asScala.flatMap(_.dropped.asScala)
    lazy val runs = unfinishedRuns
    dropped.filter(_.isKeptFor(runs)).map(_.bytes).sum
  }

  /** Runs `change`, and notes the bytes that it has taken out of the table. */
  private def dropping(table: String)(change: => Unit): Unit = {
    def chunks = pool.catalog.table(table).toScala.toSeq.flatMap(_.chunks.asScala)
    val before = chunks
    change
    val left = chunks.map(_.digest).toSet
    val bytes = bytesOf(before.filterNot(it => left(it.digest)))
    if (bytes > 0) {
      val runs = unfinishedRuns
      pool.lakeUses.change(
        CopyName.lakeTableOf(table),
        _.withDropped(bytes, runs, System.currentTimeMillis)
      )
    }
  }

  /** Returns false, with nothing dropped, if there cannot be so much room. */
  private def evictFor(bytes: Long, isNeeded: Stored => Boolean): Boolean = {
    val (needed, others) = storedSegments.partition(isNeeded)
    var room = capacityBytes - needed.map(_.bytes).sum - bytes
    val fits = room >= 0
    if (fits) drop(others.sortBy(-_.usedAtMillis).dropWhile { it => room -= it.bytes; room >= 0 })
    fits
  }

  /** What nobody has read for a month, and this table's copies that no scan can find. */
  private def dropUnused(name: CopyName): Unit = {
    val oldestMillis = System.currentTimeMillis - MaxIdle.toMillis
    drop(storedSegments.filter { it =>
      it.usedAtMillis < oldestMillis || it.table == name.text && Stretch.in(it.segment).isEmpty
    })
    for ((table, use) <- pool.lakeUses.all.asScala if use.usedAtMillis < oldestMillis)
      pool.lakeUses.change(table, latest => if (latest == use) LakeUse.NONE else latest)
  }

  /** The copies of files that the table no longer has, or that were read with other columns. */
  private def dropSuperseded(scan: LakeScan, cover: Cover): Unit = {
    for (table <- cachedTables if scan.name.hasOtherColumnsThan(table.name))
      dropping(table.name)(pool.catalog.drop(table.name))
    val labels = scan.wanted.map(it => it.key -> it.label).toMap
    val serving = cover.stretches.flatMap(it => it.labels.map(it.segment.originId -> _)).toSet
    def isStale(label: String) =
      labels.get(Piece.keyIn(label)).fold(scan.isGone(Piece.keyIn(label)))(_ != label)
    // It has lost a chunk, or a later copy has some of its pieces.
    def isReplaced(it: Stretch) =
      it.keys.forall(labels.contains) && !serving(it.segment.originId -> it.labels.head)
    for (table <- pool.catalog.table(scan.name.text).toScala) {
      val trims = table.segments.asScala.flatMap { segment =>
        val stale = Stretch.in(segment).filter(it => it.labels.exists(isStale) || isReplaced(it))
        Option.when(stale.nonEmpty)(Stretch.trimOf(segment, stale))
      }
      dropping(table.name) {
        pool.catalog.changeSegments(
          table.name,
          all => SegmentTrim.applyAll(table.withSegments(all), trims.asJava, it => it).segments
        )
      }
    }
  }

  private def cachedTables: Seq[Table] =
    pool.catalog.tables.asScala.toSeq.filter(_.name.startsWith(Names.LAKE_CACHE_PREFIX))

  private def storedSegments: Seq[Stored] = {
    val uses = pool.lakeUses.all
    for {
      table <- cachedTables
      times = uses.getOrDefault(CopyName.lakeTableOf(table.name), LakeUse.NONE).segmentsUsedAtMillis
      segment <- table.segments.asScala
    } yield Stored(
      table.name,
      segment,
      segment.loadedAtMillis.max(times.getOrDefault(segment.originId, 0L))
    )
  }

  private def drop(segments: Seq[Stored]): Unit =
    for ((name, ids) <- segments.groupMap(_.table)(_.segment.id)) dropping(name) {
      pool.catalog.changeSegments(name, _.asScala.filterNot(it => ids.contains(it.id)).asJava)
      // A fill that commits just before this loses its segment, and fills again.
      if (pool.catalog.table(name).toScala.exists(_.segments.isEmpty)) pool.catalog.drop(name)
    }
}

private object CacheRoom {

  /** With the bytes of the files, it gives an estimate of what their copies will take on the disks. */
  private val MaxCopies = 4

  private val RunChars = 8
  private val MaxIdle = 32.days
  private val InUse = 2.days

  /** The name that a job claims while it fills. It tells other jobs the bytes to expect. */
  private val FillClaim = "fill-([0-9]+)-[0-9a-f]+".r

  private final case class Stored(table: String, segment: Segment, usedAtMillis: Long) {
    def bytes: Long = bytesOf(segment.chunks.asScala)
  }

  private def bytesOf(chunks: Iterable[StoredFile]): Long =
    chunks.iterator.map(chunk => chunk.bytes * chunk.holders.size).sum
}
