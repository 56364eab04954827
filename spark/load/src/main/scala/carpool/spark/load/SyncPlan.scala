package carpool.spark.load

import scala.collection.mutable
import scala.jdk.CollectionConverters._

import org.apache.hadoop.fs.Path

import carpool.metadata.catalog.{LoadHistory, PartitionFolder, Segment}
import carpool.metadata.common.UserError
import carpool.spark.hadoop.ReadErrors
import carpool.spark.load.format.{ReadOptions, Units}
import carpool.spark.load.source.{FileIdentity, FilePlace, LoadedFiles, Source}
import carpool.spark.load.source.LoadedFiles.stampsIn
import carpool.spark.plan.FolderPaths

/**
 * What `load --sync` must remove from a table and add to it, so that each partition of the source
 * has the same files in both. A table without partition columns is one partition, whose path is empty.
 *
 * It works on slices: the rows that one load added to one partition. A slice stays if the source
 * still has all its files and they were read as this command would, and the files that no such slice
 * has are loaded.
 *
 * @param deletes whether the user lets it remove rows that did not come from the source's partitions
 */
private[load] final class SyncPlan(
    loaded: LoadedFiles,
    source: Source,
    options: ReadOptions,
    deletes: Boolean
) {
  import SyncPlan.Slice

  private val table = loaded.table.get
  private val columns = PartitionRemover.columnsOf(table).names.toSeq

  val isPartitioned: Boolean = columns.nonEmpty

  if (source.fileCount == 0) throw SyncPlan.emptySource(source, table.name)
  if (source.folderColumns.names.toSeq != columns) {
    def described(names: Seq[String]) = if (names.isEmpty) "nothing" else names.mkString(", ")
    throw new UserError(
      s"${table.name} is partitioned by ${described(columns)}, but the source's folders by " +
        s"${described(source.folderColumns.names.toSeq)}, so their partitions cannot be compared. " +
        "Check the path, or load without --sync to replace the table"
    )
  }

  private val listedFiles = source.listedFiles
  private lazy val dataKinds = source.paths.map(SyncPlan.kindOf).toSet

  /** The table's partitions that have been rewritten as data files of no bytes. A marker is none. */
  private val emptied = loaded.liveFolders.map(_.path).filter { partition =>
    val files = listedFiles.getOrElse(partition, Nil)
    files.forall(_.getLen == 0) && files.exists(file => dataKinds(SyncPlan.kindOf(file.getPath)))
  }

  /** Dropped ones too. */
  val sourcePartitions: Set[String] = source.files.map(source.folderOf).toSet ++ emptied

  private val filesByPartition: Map[String, Seq[FileIdentity]] = {
    val files = source.files.filterNot(file => loaded.isDropped(source.folderOf(file)))
    emptied.map(_ -> Nil).toMap ++
      loaded.identify(source, files, trustsTimes = false).groupBy(it => source.folderOf(it.file))
  }

  private val slices: Seq[Slice] = table.segments.asScala.toSeq.flatMap { segment =>
    val folders = segment.loadedFolders.asScala.toSeq
    if (isPartitioned) folders.groupBy(_.path).map { case (path, own) => Slice(segment, path, own) }
    else Option.when(folders.nonEmpty || !segment.chunks.isEmpty)(Slice(segment, "", folders))
  }
  private val slicesByPartition = slices.groupBy(_.partition).withDefaultValue(Nil)
  private val expiredFolders = loaded.history.expiredFolders.asScala.toSeq
  private val expiredStamps = stampsIn(expiredFolders) -- stampsIn(loaded.liveFolders)

  /**
   * The source's partitions that stay dropped. One that was dropped by age is among them if its files
   * have been rewritten since. Otherwise only its old files stay out.
   */
  val dropped: Set[String] = sourcePartitions -- filesByPartition.keys ++
    expiredFolders.groupBy(_.path).collect {
      case (path, folders)
          if isPartitioned && slicesByPartition(path).isEmpty &&
            filesByPartition
              .get(path)
              .exists(it => !stampsIn(folders).subsetOf(it.map(_.stamp).toSet)) =>
        path
    }

  /** By partition that differs from the source's: the slices that stay. */
  private val keptInChanged: Map[String, Seq[Slice]] =
    (filesByPartition -- dropped).flatMap { case (partition, files) =>
      val unclaimed = files.map(_.stamp).to(mutable.Set)
      val intact = slicesByPartition(partition).filter { slice =>
        val isIntact = slice.stamps.nonEmpty && slice.stamps.forall(unclaimed) &&
          !options.differFrom(slice.segment)
        if (isIntact) unclaimed --= slice.stamps
        isIntact
      }
      val differs =
        intact.size < slicesByPartition(partition).size || !unclaimed.forall(expiredStamps)
      // A program may have changed the rows of the files that its segment remembers.
      Option.when(differs)(partition -> intact.filterNot(_.segment.isWrittenByProgram))
    }

  /** The files to store. */
  val fresh: Source = source.identified((filesByPartition -- dropped).toSeq.flatMap {
    case (partition, files) =>
      val kept = keptInChanged.get(partition).map(_.flatMap(_.stamps).toSet)
      files.map(it => it.copy(isNew = kept.exists(!_(it.stamp)) && !expiredStamps(it.stamp)))
  })

  private val namesBelowRoots = source.paths
    .distinctBy(_.getParent)
    .map(file => source.scope.namesBelow(FilePlace.of(file, source.folderColumns).root))
    .distinct

  /** Whether the path names all the partitions of its source, and not only some of them. */
  val namesAllPartitions: Boolean =
    !isPartitioned || namesBelowRoots.flatten.forall(SyncPlan.AnyValue.matches)

  /** The partition folders that the path ends in. `--delete` removes nothing outside them. */
  private val namedFolder: Option[String] = Option.unless(namesAllPartitions) {
    FolderPaths.prefix(sourcePartitions.head, namesBelowRoots.head.size)
  }

  if (
    deletes && !namesAllPartitions && (source.scope.isGlob || namesBelowRoots.head.size > columns.size)
  )
    throw new UserError(
      "--delete would remove all that this path does not name. Name the folder that has the " +
        "partition folders, or one partition's folder"
    )

  /** The source's partitions that are new, or that differ from the table's. */
  def changed: Set[String] = keptInChanged.keySet

  def isNewPartition(partition: String): Boolean = slicesByPartition(partition).isEmpty

  /** The loaded partitions that the path would name, but that the source no longer has. */
  def absent: Seq[String] = slices.map(_.partition).distinct.filter(isAbsent)

  /** Whether the sync may add or remove rows of this partition. */
  def changes(partition: String): Boolean = changed(partition) || deletes && isAbsent(partition)

  /** Whether the segment loses its rows of this partition. */
  def removes(segment: Segment, partition: String): Boolean = changes(partition) &&
    !keptInChanged.get(partition).exists(_.exists(_.segment.id == segment.id))

  /** Throws a `UserError` if rows would be removed that the source has not replaced. */
  def requireOnlyOwnRows(): Unit = if (deletes) requireNoneFiltered()
  else {
    val missing = new MissingFiles(loaded, fresh)
    for (slice <- slices if removes(slice.segment, slice.partition)) {
      val foreign = slice.folders.flatMap(missing.foreignIn)
      if (foreign.nonEmpty) throw wouldRemove(slice.partition, s"from ${missing.describe(foreign)}")
      // Earlier releases did not always record where their files were, but most listed them.
      val isPlaced = slice.stamps.nonEmpty && slice.stamps.forall(loaded.sightings.contains)
      if (!isPlaced && !slice.segment.isWrittenByProgram) {
        val listed = MissingFiles
          .entriesIn(slice.segment)
          .filter(entry => !isPartitioned || Seq("", slice.partition).contains(entry.folder))
          .map(entry => new Path(entry.path))
        val others = listed.filterNot(source.scope.covers)
        if (listed.isEmpty) throw wouldRemove(slice.partition, "from files that it did not record")
        if (others.nonEmpty)
          throw wouldRemove(slice.partition, s"from ${Units.listedPaths(others)}")
      }
    }
  }

  /** `--delete` removes what the source no longer has, and not what a filter hides. */
  private def requireNoneFiltered(): Unit = for (filter <- options.filters.headOption) {
    val missing = new MissingFiles(loaded, fresh)
    def isHidden(slice: Slice) =
      isAbsent(slice.partition) && listedFiles.contains(slice.partition) ||
        slice.folders.flatMap(missing.in).exists(_.state == MissingFile.Unnamed)
    for (slice <- slices.find(it => removes(it.segment, it.partition) && isHidden(it)))
      throw new UserError(
        s"--delete would remove rows of ${if (isPartitioned) slice.partition else table.name} whose " +
          s"files the source still has, so nothing was changed. Leave out --delete or --option $filter"
      )
  }

  /** A folder's name can come to stand for another value, as a time does in another zone. */
  private def requireNoneKept(): Unit = {
    val stored = fresh.paths.map(fresh.identities).map(it => it.stamp -> it).toMap
    for {
      slice <- slices if !removes(slice.segment, slice.partition)
      file <- slice.stamps.collectFirst(stored)
    } throw new UserError(
      s"${table.name} has the rows of ${ReadErrors.shown(file.path.toString)} in ${slice.partition}, " +
        s"and this sync would add them to ${file.partition}, so nothing was changed. Give the " +
        "options with which it was loaded, or --delete to move them"
    )
  }

  /**
   * Throws a `UserError` if the files to store may have the rows of a partition that would stay, or
   * if a file that is passed over may be another depot's. Returns what the table is to remember if
   * the user has overruled such a doubt.
   */
  def requireEachRowOnce(isConfirmed: Boolean): Seq[LoadHistory.Root] = {
    requireNoneKept()
    val missing = new MissingFiles(loaded, fresh)
    val moved = new MovedRows(loaded, fresh, missing, !changes(_), isSync = true)
    if (isConfirmed) moved.confirmed(Nil)
    else {
      for (doubt <- missing.doubtAboutCopies if !deletes)
        throw new UserError(s"nothing was changed, because $doubt")
      moved.requireNone()
      Nil
    }
  }

  /** @param origin completes "the table has rows ..." */
  def wouldRemove(partition: String, origin: String): UserError = new UserError(
    s"${if (isPartitioned) s"$partition of " else ""}${table.name} has rows $origin, and a sync " +
      s"with ${ReadErrors.shown(source.scope.path.toString)} would remove them, so nothing was " +
      "changed. Give --delete to remove them, or name all of the table's files, as in '{oslo,rome}'"
  )

  private def isAbsent(partition: String): Boolean = !sourcePartitions(partition) &&
    namedFolder.forall(it => !source.scope.isGlob && FolderPaths.prefixes(partition).contains(it))
}

private[load] object SyncPlan {
  private val AnyValue = """([^=]*=)?\*""".r

  /** A file's extension, or else its name without numbers, as in `part-00000` and `000000_0`. */
  private def kindOf(file: Path): String = file.getName.lastIndexOf('.') match {
    case -1 => file.getName.filterNot(_.isDigit)
    case dot => file.getName.substring(dot)
  }

  private final case class Slice(
      segment: Segment,
      partition: String,
      folders: Seq[PartitionFolder]
  ) {
    val stamps: Set[Long] = stampsIn(folders)
  }

  /** A folder that is not mounted, or whose writer has only begun, must not empty the table. */
  def emptySource(source: Source, table: String): UserError = new UserError(
    s"${ReadErrors.shown(source.scope.path.toString)} has no rows, so $table was left as it is. " +
      "Check the path. To remove rows, use `carpool drop`"
  )
}
