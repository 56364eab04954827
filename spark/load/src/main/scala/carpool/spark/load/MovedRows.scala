package carpool.spark.load

import scala.jdk.CollectionConverters._

import org.apache.hadoop.fs.Path

import carpool.metadata.catalog.{LoadHistory, PartitionFolder, Trust}
import carpool.metadata.common.UserError
import carpool.spark.hadoop.ReadErrors
import carpool.spark.load.MissingFile.LostElsewhere
import carpool.spark.load.PartitionTimes.dateOf
import carpool.spark.load.format.Units
import carpool.spark.load.source.{FileIdentity, LoadedFiles, Source}

/**
 * Refuses new files if a partition that keeps its rows has lost files, since those rows may have moved
 * to the new ones, with any values. A [[Trust]] excuses some losses, but never one whose content or
 * sampled rows are in the new files. See journal/trusted-sources.md.
 *
 * @param fresh the files to store
 * @param isKept whether a partition keeps its rows, and is not judged by the caller
 * @param isSync whether a partition that still has files is put right by a sync of its own
 */
private[load] final class MovedRows(
    loaded: LoadedFiles,
    fresh: Source,
    missing: MissingFiles,
    isKept: String => Boolean,
    isSync: Boolean
) {
  private val added = fresh.paths.map(fresh.identities).filter(_.partition.nonEmpty)
  private val addedByDate = added.groupBy(it => dateOf(it.partition))
  private val folders = loaded.liveFolders.filter(_.path.nonEmpty && added.nonEmpty)
  private val (ofSameDates, ofOtherDates) =
    folders.filter(it => isKept(it.path)).partition(it => addedByDate.contains(dateOf(it.path)))
  private val trustsNewRows = loaded.trust(Trust.NEW_ROWS)

  private lazy val goneOnOtherDates = ofOtherDates.flatMap(missing.goneFrom)

  /** Where no folder names a date, all partitions have the same one. */
  private lazy val lostOnSameDate: Seq[MissingFile] = ofSameDates
    .flatMap(missing.in)
    .filter(it => it.isLost && it.state != LostElsewhere && !it.seen.isRetired)
    .filter(it => !isSync || missing.isEmptied(it))
    .filterNot(it => trustsNewRows && dateOf(it.partition).isEmpty)

  /** Another depot's day that is restated awaits that depot's sync. */
  private lazy val lostOnOtherDates: Seq[MissingFile] =
    if (trustsNewRows) Nil
    else {
      val onlyReplaces = isSync && added.map(_.partition).forall(folders.map(_.path).toSet)
      goneOnOtherDates
        .filterNot(it => it.seen.isRetired || it.seen.isAbsentFromOtherDays)
        .filterNot(it => loaded.trust(Trust.ROLLING) && isOldest(it))
        .filter(it => missing.isEmptied(it) || it.state != LostElsewhere && !onlyReplaces)
    }

  /**
   * The lost files, each with a new one that has its very content. If the table already has that
   * content for several dates, as with daily snapshots, it must be the same file and not a copy.
   */
  private lazy val unchangedFiles: Seq[(MissingFile, FileIdentity)] = {
    lazy val recurring = missing.recurring(added)
    lazy val byVersion = added.groupBy(_.seen.version)
    missing.movedTo(added).filter(it => !isSync || isKept(it._1.partition)).flatMap {
      case (old, file) =>
        if (!recurring(file.path)) Some(old -> file)
        else byVersion.get(old.seen.version).map(old -> _.head)
    }
  }

  private def requireNoneRenamed(): Unit =
    if (unchangedFiles.nonEmpty) throw refusal(unchangedFiles.map(_._1), unchangedFiles.map(_._2))

  def requireNone(): Unit = {
    for (first <- lostOnSameDate.headOption) {
      val date = dateOf(first.partition)
      throw refusal(lostOnSameDate, addedByDate(date), Option.when(date.isEmpty)(Trust.NEW_ROWS))
    }
    requireNoneRenamed()
    requireNoneRepeated()
    if (lostOnOtherDates.nonEmpty) {
      val promise = if (lostOnOtherDates.forall(isOldest)) Trust.ROLLING else Trust.NEW_ROWS
      throw refusal(lostOnOtherDates, added, Some(promise))
    }
  }

  /**
   * What the table is to remember once the user has confirmed that the new files have only new rows.
   *
   * @param replaced the lost files that the caller has judged
   */
  def confirmed(replaced: Seq[MissingFile]): Seq[LoadHistory.Root] =
    missing.clearingOtherDays(lostOnOtherDates) ++
      missing.retiring(replaced ++ lostOnSameDate ++ unchangedFiles.map(_._1))

  /** Whether it is certain that neither a new file nor one that its root still has is of an earlier day. */
  private def isOldest(lost: MissingFile): Boolean =
    precedesAdded(lost.partition) && precedesThoseInPlace
      .get(lost.rootIndex)
      .forall(_(lost.partition))

  private lazy val dates = new DateOrder((folders.map(_.path) ++ added.map(_.partition)).distinct)

  private lazy val precedesAdded = dates.isNoLaterThan(added.map(_.partition).distinct)

  private lazy val precedesThoseInPlace: Map[Int, String => Boolean] = {
    val gone = goneOnOtherDates.map(_.seen.stamp).toSet
    val places = for {
      folder <- ofOtherDates
      stamp <- LoadedFiles.stampsIn(Seq(folder)) if !gone(stamp)
      (root, _) <- loaded.sightings.getOrElse(stamp, Nil)
    } yield root -> folder.path
    places.distinct.groupMap(_._1)(_._2).transform((_, all) => dates.isNoLaterThan(all))
  }

  /** Samples show nothing in a table whose rows recur, as daily snapshots do. */
  private def requireNoneRepeated(): Unit = if (!hasRecurringRows) {
    val lost = (ofSameDates.flatMap(missing.goneFrom) ++ goneOnOtherDates)
      .filterNot(_.seen.rowHashes.isEmpty)
    val found = RowSampler.find(lost.flatMap(_.samples).toSet, fresh, loaded.workers)
    val repeated = lost.filter(_.samples.forall(found.contains))
    if (repeated.nonEmpty)
      throw refusal(repeated, repeated.flatMap(_.samples).map(found).distinct.map(fresh.identities))
  }

  private def hasRecurringRows: Boolean = {
    def samplesIn(folder: PartitionFolder) = folder.fileStamps.asScala
      .flatMap(stamp => loaded.sightings.getOrElse(stamp, Nil))
      .flatMap(_._2.rowHashes.asScala)
    val samples = folders.flatMap(it => samplesIn(it).map(_ -> it.path)).distinct
    samples.distinctBy(_._1).size < samples.size
  }

  /** It names the smallest folder that has both, because `--delete` removes all that is gone there. */
  private def refusal(
      lost: Seq[MissingFile],
      gained: Seq[FileIdentity],
      promise: Option[Trust] = None
  ): UserError = {
    val (name, file) = (loaded.table.get.name, gained.head)
    val levels = file.partition.split('/').zip(lost.head.partition.split('/'))
    val shared = file.place.folders.split('/').take(levels.takeWhile(it => it._1 == it._2).length)
    val folder = new Path((file.place.root.toString +: shared).mkString("/"))
    new UserError(
      s"nothing was changed, because $name could get rows twice: its source has lost " +
        s"${missing.describe(lost)}, and gained ${Units.listedPaths(gained.map(_.path))} in another " +
        s"partition. If rows have moved there, run `carpool load --sync --delete $name " +
        s"'${ReadErrors.shown(folder.toString)}'`, which removes every partition that this folder " +
        "no longer has. If the new files hold only new rows, give --confirm-new" +
        promise.map(MovedRows.advice).mkString
    )
  }
}

private[load] object MovedRows {

  /** Follows a refusal's advice to give `--confirm-new`. */
  def advice(promise: Trust): String = {
    val condition =
      if (promise == Trust.ROLLING) "the source deletes its oldest days" else "that is always so"
    s". If $condition, give --trust ${promise.word}, which the table remembers"
  }
}
