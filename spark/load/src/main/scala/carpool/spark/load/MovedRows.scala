package carpool.spark.load

import scala.jdk.CollectionConverters._

import org.apache.hadoop.fs.Path

import carpool.metadata.common.UserError
import carpool.spark.hadoop.ReadErrors
import carpool.spark.load.MissingFile.{Deleted, Rewritten}
import carpool.spark.load.format.Units
import carpool.spark.load.source.{FileIdentity, LoadedFiles, Source}

/**
 * Finds the lost files whose rows may have moved to the new files of another partition, as when
 * `batch=1` and `batch=2` are compacted into `batch=3`.
 *
 * @param fresh the files to store
 */
private[load] final class MovedRows(loaded: LoadedFiles, fresh: Source, missing: MissingFiles) {
  private val added = fresh.paths.map(fresh.identities).filter(_.partition.nonEmpty)
  private val addedByDate = added.groupBy(it => PartitionTimes.dateOf(it.partition))
  private val folders = loaded.liveFolders.filter(_.path.nonEmpty && added.nonEmpty)

  /** The files that the source has lost or changed on a date for which it has new ones. */
  lazy val lostOnSameDate: Seq[MissingFile] = folders
    .filter(folder => addedByDate.contains(PartitionTimes.dateOf(folder.path)))
    .flatMap(missing.in)
    .filter(it => Seq(Deleted, Rewritten).contains(it.state) && !it.seen.isRetired)

  /** @param lost some of [[lostOnSameDate]] */
  def requireNoneOf(lost: Seq[MissingFile]): Unit = for (first <- lost.headOption)
    throw refusal(lost, addedByDate(PartitionTimes.dateOf(first.partition)))

  /**
   * The lost files, of any date, each with a new one that has its very content. That shows nothing if
   * the table already has that content for several dates.
   */
  lazy val unchangedFiles: Seq[(MissingFile, FileIdentity)] = {
    lazy val recurring = missing.recurring(added)
    missing.movedTo(added).filterNot { case (_, file) => recurring(file.path) }
  }

  /** @param moves some of [[unchangedFiles]] */
  def requireNoneMoved(moves: Seq[(MissingFile, FileIdentity)]): Unit =
    if (moves.nonEmpty) throw refusal(moves.map(_._1), moves.map(_._2))

  /**
   * Old days are deleted all the time, so a lost file of any date counts only if the new files have
   * its sampled rows. Even that shows nothing in a table whose rows recur, as daily snapshots do.
   *
   * @param isKept whether a partition keeps the rows that it has
   */
  def requireNoneRepeated(isKept: String => Boolean): Unit = if (!hasRecurringRows) {
    val lost = folders
      .filter(folder => isKept(folder.path) && samplesIn(folder.fileStamps).nonEmpty)
      .flatMap(missing.goneFrom)
      .filterNot(_.seen.rowHashes.isEmpty)
    val found = RowSampler.find(lost.flatMap(_.samples).toSet, fresh, loaded.workers)
    val repeated = lost.filter(_.samples.forall(found.contains))
    if (repeated.nonEmpty)
      throw refusal(repeated, repeated.flatMap(_.samples).map(found).distinct.map(fresh.identities))
  }

  private def samplesIn(stamps: java.util.List[java.lang.Long]) = stamps.asScala
    .flatMap(stamp => loaded.sightings.getOrElse(stamp, Nil))
    .flatMap(_._2.rowHashes.asScala)

  private def hasRecurringRows: Boolean = {
    val samples = folders.flatMap(it => samplesIn(it.fileStamps).map(_ -> it.path)).distinct
    samples.distinctBy(_._1).size < samples.size
  }

  /** It names the smallest folder that has both, because `--delete` removes all that is gone there. */
  private def refusal(lost: Seq[MissingFile], gained: Seq[FileIdentity]): UserError = {
    val (name, file) = (loaded.table.get.name, gained.head)
    val levels = file.partition.split('/').zip(lost.head.partition.split('/'))
    val shared = file.place.folders.split('/').take(levels.takeWhile(it => it._1 == it._2).length)
    val folder = new Path((file.place.root.toString +: shared).mkString("/"))
    new UserError(
      s"nothing was changed, because $name could get rows twice: its source has lost " +
        s"${missing.describe(lost)}, and gained ${Units.listedPaths(gained.map(_.path))} in another " +
        s"partition. If rows have moved there, run `carpool load --sync --delete $name " +
        s"'${ReadErrors.shown(folder.toString)}'`, which removes every partition that this folder " +
        "no longer has. If the new files hold only new rows, give --confirm-new"
    )
  }
}
