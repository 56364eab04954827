package carpool.spark.load

import java.io.FileNotFoundException

import scala.collection.mutable
import scala.jdk.CollectionConverters._
import scala.util.Try

import org.apache.hadoop.fs.{FileStatus, Path}

import carpool.metadata.catalog.LoadHistory.SeenFile
import carpool.metadata.catalog.{LoadHistory, PartitionFolder, Segment, SourceFiles}
import carpool.spark.hadoop.{FileSystems, FileVersion}
import carpool.spark.load.format.Units
import carpool.spark.load.source.{FileIdentity, FilePlace, Listing, LoadedFiles, Source, SourceRoot}

/**
 * A file that the table has had, and that is not among those of a source.
 *
 * @param root where it would be, unless that is on another machine or file system
 */
private[load] final case class MissingFile(
    state: MissingFile.State,
    partition: String,
    rootIndex: Int,
    root: Option[Path],
    seen: SeenFile
) {

  /** Whether it has gone or changed, so that a new file may have replaced it. */
  def isLost: Boolean = state != MissingFile.Unnamed && state != MissingFile.Elsewhere

  def samples: Seq[Long] = seen.rowHashes.asScala.toSeq.map(_.longValue)
}

private[load] object MissingFile {

  /** @param rank for a file that was seen in several roots, the state with the lowest counts */
  sealed abstract class State(val rank: Int)

  /** It is still in the source's folders, but the user's path or glob does not name it. */
  case object Unnamed extends State(0)

  /** The source has other content under its name. */
  case object Rewritten extends State(1)

  /** The source no longer has it. */
  case object Deleted extends State(2)

  /** It came from another source, and may still be there. */
  case object Elsewhere extends State(3)

  /** It came from another folder, which no longer has it. Its rows may have moved to this one. */
  case object LostElsewhere extends State(4)
}

/**
 * Finds out what has become of the files that a table has had and a source lacks.
 *
 * @param source with the identities of its files
 */
private[load] final class MissingFiles(loaded: LoadedFiles, source: Source) {
  import LoadedFiles.hash
  import MissingFile._

  private val named = source.identities.values.toSeq
  private val namedStamps = named.map(_.stamp).toSet
  private val spellings =
    named.map(it => it.partition -> it.place.folders).distinct.groupMap(_._1)(_._2)
  private val fileSystem = source.scope.path.getFileSystem(source.conf)
  private val unconfined = LoadedFiles.unconfined(fileSystem)
  private val listings = mutable.Map.empty[(Path, String), Map[Long, (String, FileStatus)]]
  private val trees = mutable.Map.empty[Path, Map[Long, (String, FileStatus)]]

  private val recorded = loaded.roots
  private val opened = mutable.Map.empty[Path, Option[SourceRoot]]
  private val reached = mutable.Map.empty[Int, Option[Path]]

  /** The roots of the named files, and those whose files the path would name if they were left. */
  private val sourceRoots: Seq[SourceRoot] = {
    val withFiles = named.map(_.root).distinct
    // A glob matches a file, and not always its root.
    val matched = for {
      segment <- loaded.table.toSeq.flatMap(_.segments.asScala) if source.scope.isGlob
      path <- MissingFiles.listedIn(segment) if source.scope.covers(path)
    } yield FilePlace.of(path, source.folderColumns).root
    val covered = recorded.all.indices.flatMap(pathOfRoot).filter(source.scope.covers)
    withFiles ++ (covered ++ matched).distinct.diff(withFiles.map(_.path)).map(rootAt)
  }

  /**
   * The recorded roots that belong to this source, each with the folder that now stands for it. A
   * folder that has gained copies of another root's files is taken for a copy of that root.
   */
  private val ownRoots: Map[Int, Path] = {
    val copied = for {
      file <- named if !file.isKnownHere
      (index, _) <- loaded.sightings.getOrElse(file.stamp, Nil)
    } yield index -> file.root.path
    val (same, emptied) = sourceRoots.partition(named.map(_.root).toSet)
    def recordsOf(roots: Seq[SourceRoot]) =
      roots.flatMap(it => recorded.presumed(it).map(_ -> it.path))
    (recordsOf(emptied) ++ copied ++ recordsOf(same)).toMap
  }

  /** The roots that have had some of the same files, as the place that a source was moved from has. */
  private lazy val formerRoots: Map[Int, Path] = (for {
    indexes <- loaded.sightings.values.map(_.map(_._1))
    now <- indexes.collectFirst(ownRoots).toSeq
    index <- indexes
  } yield index -> now).toMap

  /**
   * The roots whose rows a sync may replace. Beside those that are certainly this source, they are
   * those that had its path and one of its files. A folder at another path may be another depot's.
   */
  private lazy val replaceableRoots: Set[Int] = {
    val certain = sourceRoots.flatMap(recorded.certain).toSet
    val sharing = loaded.sightings.toSeq.flatMap { case (stamp, places) =>
      places.map(_._1).filter(_ => namedStamps(stamp) || places.exists(it => certain(it._1)))
    }
    val same = sharing.distinct.filterNot(certain).filter(pathOfRoot(_).exists(sourcePaths))
    certain ++ same ++ same.flatMap(recorded.namesakesOf)
  }

  /** Those of a folder of the table. Files that no release has recorded a place for are left out. */
  def in(folder: PartitionFolder): Seq[MissingFile] =
    sightingsIn(folder).map(_.minBy(it => (it.state.rank, !it.seen.isRetired)))

  /**
   * Those of [[in]] that are neither where they were nor at that place in the source, which may have
   * been moved. No file is read while all are there with their sizes.
   */
  def goneFrom(folder: PartitionFolder): Seq[MissingFile] = {
    def isGone(stamp: Long) = loaded.sightings.getOrElse(stamp, Nil).forall { case (index, seen) =>
      val sizes = listedSizes.get(seen.path)
      val roots = ownRoots.get(index).orElse(reachable(index)).iterator ++ sourcePaths
      !roots.flatMap(find(_, folder.path, seen)).exists { case (_, now) =>
        !source.identities.contains(now.getPath) && sizes.forall(_.contains(now.getLen))
      }
    }
    val gone = LoadedFiles.stampsIn(Seq(folder)).diff(namedStamps).filter(isGone)
    if (gone.isEmpty) Nil else in(folder).filter(it => gone(it.seen.stamp) && it.isLost)
  }

  /** Those of [[in]] that did not lie where the user's path points, or may not have. */
  def foreignIn(folder: PartitionFolder): Seq[MissingFile] = {
    def isReplaced(file: MissingFile) =
      (file.state == Deleted || file.state == Rewritten) && replaceableRoots(file.rootIndex) &&
        ownRoots.get(file.rootIndex).orElse(formerRoots.get(file.rootIndex)).exists { root =>
          val below = listedNames.get(file.seen.path).fold(spellingsOf(file.partition))(Seq(_))
          below.exists(it => source.scope.covers(new Path(s"$root/$it")))
        }
    sightingsIn(folder)
      .filter(all => all.exists(_.state == Unnamed) || !all.exists(isReplaced))
      .map(_.minBy(_.state.rank))
      .map(file => if (file.state == Unnamed) file else file.copy(root = None))
  }

  /** For each file, one entry for each root in which it has been seen. */
  private def sightingsIn(folder: PartitionFolder): Seq[Seq[MissingFile]] =
    LoadedFiles.stampsIn(Seq(folder)).diff(namedStamps).toSeq.flatMap(loaded.sightings.get).map {
      _.map { case (index, seen) =>
        val root = ownRoots.get(index).orElse(reachable(index))
        MissingFile(stateOf(folder.path, index, seen), folder.path, index, root, seen)
      }
    }

  /** Empty for a root in another file system, and for one that 0.3.0 recorded. */
  private def pathOfRoot(index: Int): Option[Path] = Option(recorded.all(index).path)
    .flatMap(path => Try(fileSystem.makeQualified(new Path(path))).toOption)

  private def folderAt(path: Path) =
    opened.getOrElseUpdate(path, SourceRoot.ifThere(path, fileSystem))

  private def rootAt(path: Path) = folderAt(path).getOrElse(SourceRoot.unopened(path, fileSystem))

  /** A folder that only another machine has had is not one that has lost its files. */
  private def reachable(index: Int): Option[Path] = reached.getOrElseUpdate(
    index,
    pathOfRoot(index).filter { path =>
      recorded.certain(SourceRoot.unopened(path, fileSystem)).contains(index) ||
      folderAt(path).exists(recorded.presumed(_).contains(index))
    }
  )

  /** The folder `month=03` is the partition `month=3`. */
  private def spellingsOf(partition: String): Seq[String] =
    (spellings.getOrElse(partition, Nil) :+ partition).distinct

  /** The files that are gone from their partitions, and whose very content one of these has. */
  def movedTo(added: Seq[FileIdentity]): Seq[(MissingFile, FileIdentity)] = {
    val byOldStamp = byStampsOfEquals(added)
    for {
      folder <- loaded.liveFolders if LoadedFiles.stampsIn(Seq(folder)).exists(byOldStamp.contains)
      old <- in(folder) if Seq(Deleted, LostElsewhere).contains(old.state) && !old.seen.isRetired
      file <- byOldStamp.get(old.seen.stamp)
    } yield old -> file
  }

  /** Those of these files whose content the table has for several dates, as with daily snapshots. */
  def recurring(added: Seq[FileIdentity]): Set[Path] = {
    val byOldStamp = byStampsOfEquals(added)
    val found = loaded.liveFolders.flatMap { folder =>
      val date = PartitionTimes.dateOf(folder.path)
      LoadedFiles.stampsIn(Seq(folder)).flatMap(byOldStamp.get).map(_.path -> date)
    }
    found.distinct.groupBy(_._1).filter(_._2.size > 1).keySet
  }

  /** By the stamp of a file that the table has had, one of these with the same content. */
  private def byStampsOfEquals(added: Seq[FileIdentity]): Map[Long, FileIdentity] = {
    val bySize = added.groupBy(_.file.fileSize)
    (for {
      segment <- loaded.table.toSeq.flatMap(_.segments.asScala)
      entry <- MissingFiles.entriesIn(segment)
      if entry.folder.nonEmpty && bySize.contains(entry.bytes)
      below = FilePlace.of(new Path(entry.path), source.folderColumns).below
      file <- bySize(entry.bytes)
      stamp = LoadedFiles.stampOf(below, loaded.digestOf(source, file.file)) if loaded.stamps(stamp)
    } yield stamp -> file).toMap
  }

  /**
   * Those of these lost files whose folders have no file that is new to the table, except the
   * source's. A user who confirms the source's files says nothing about such another file.
   */
  private def withoutOtherSuccessors(lost: Seq[MissingFile]): Seq[MissingFile] = {
    lazy val seenAt = loaded.sightings.values.flatten.map(_._2).groupBy(_.path)
    def isAccountedFor(below: String, now: FileStatus) =
      now.getLen == 0 || source.identities.contains(now.getPath) ||
        seenAt.getOrElse(hash(below), Nil).exists(isUnchanged(_, below, now))
    lost.groupBy(it => (it.root, it.partition)).toSeq.flatMap { case ((root, partition), files) =>
      val neighbours =
        root.toSeq.flatMap(it => spellingsOf(partition).flatMap(listingOf(it, _).values))
      if (neighbours.forall((isAccountedFor _).tupled)) files else Nil
    }
  }

  /** What the table is to remember once the user has confirmed that no named file replaces these. */
  def retiring(lost: Seq[MissingFile]): Seq[LoadHistory.Root] =
    records(withoutOtherSuccessors(lost.distinct))(_.retired)

  /** The same once the user has confirmed only that their rows have not moved to other days. */
  def clearingOtherDays(lost: Seq[MissingFile]): Seq[LoadHistory.Root] =
    records(lost)(_.absentFromOtherDays)

  private def records(lost: Seq[MissingFile])(change: SeenFile => SeenFile) =
    lost.groupMap(_.rootIndex)(it => change(it.seen)).toSeq.map { case (index, files) =>
      recorded.all(index).withFiles(files.asJava)
    }

  /** Whether the folder of a lost file's partition has no files at all now. */
  def isEmptied(lost: MissingFile): Boolean =
    lost.root.forall(root => spellingsOf(lost.partition).forall(listingOf(root, _).isEmpty))

  /**
   * Describes the named files that the table knows only from other folders. A copy looks like an
   * equal delivery of another depot or day, so only the very file, in a folder that has moved, is
   * beyond doubt.
   */
  def doubtAboutCopies: Option[String] = {
    lazy val places =
      loaded.sightings.values.flatten.groupMap(it => (it._2.path, it._2.version))(_._1)
    def hasMoved(file: FileIdentity) =
      places.getOrElse((file.seen.path, file.seen.version), Nil).exists { index =>
        !reachable(index).exists(listingOf(_, file.place.folders).contains(file.seen.path))
      }
    val doubtful = named.filter { file =>
      !file.isNew && !file.isKnownHere && loaded.sightings.contains(file.stamp) && !hasMoved(file)
    }
    Option.when(doubtful.nonEmpty) {
      s"${loaded.table.get.name} has had the name and content of " +
        s"${Units.listedPaths(doubtful.map(_.path).sortBy(_.toString))} from another folder. If " +
        "those rows are to count too, give just those files to --append --again. If they are " +
        "copies, --confirm-new adds only the other files"
    }
  }

  /** The history has only hashes of paths, but most segments list their files for recorded plans. */
  def pathOf(file: MissingFile): Option[Path] = for {
    below <- listedNames.get(file.seen.path)
    root <- file.root.map(_.toString).orElse(Option(loaded.history.roots.get(file.rootIndex).path))
  } yield new Path(s"$root/$below")

  def describe(files: Seq[MissingFile]): String = {
    val paths = files.flatMap(pathOf)
    if (paths.size < files.size) Units.counted(files.size, "file") else Units.listedPaths(paths)
  }

  /** By the hash of a path below its root: that path, and the size, of each file that had it. */
  private lazy val listed: Map[Long, Seq[(String, Long)]] = (for {
    segment <- loaded.table.toSeq.flatMap(_.segments.asScala)
    entry <- MissingFiles.entriesIn(segment)
  } yield FilePlace.of(new Path(entry.path), source.folderColumns).below -> entry.bytes)
    .groupBy(file => hash(file._1))

  private def listedNames = listed.view.mapValues(_.head._1)

  private def listedSizes = listed.view.mapValues(_.map(_._2))

  private def stateOf(partition: String, rootIndex: Int, seen: SeenFile): State = {
    def findIn(root: Path) = find(root, partition, seen)
    def isAsSeen(found: (String, FileStatus)) = isUnchanged(seen, found._1, found._2)
    ownRoots.get(rootIndex).map(findIn) match {
      case Some(Some(found)) => if (isAsSeen(found)) Unnamed else Rewritten
      case Some(None) => Deleted
      case None if reachable(rootIndex).forall(findIn(_).exists(isAsSeen)) => Elsewhere
      case None if partition.nonEmpty && formerRoots.contains(rootIndex) =>
        if (findIn(formerRoots(rootIndex)).exists(isAsSeen)) Unnamed else Deleted
      case None => LostElsewhere
    }
  }

  /** The spelling of a partition's folder is known only if the user has named a file in it. */
  private def find(root: Path, partition: String, seen: SeenFile): Option[(String, FileStatus)] =
    spellingsOf(partition).flatMap(listingOf(root, _).get(seen.path)).headOption.orElse {
      if (partition.isEmpty || spellings.contains(partition)) None else treeOf(root).get(seen.path)
    }

  /** The files in all the partition folders of a root, by the hashes of their paths. */
  private def treeOf(root: Path): Map[Long, (String, FileStatus)] = trees.getOrElseUpdate(
    root,
    visibleIn(root)
      .filter(it => it.isDirectory && FilePlace.isKeyed(it.getPath))
      .flatMap(it => listingOf(root, it.getPath.getName))
      .toMap
  )

  private lazy val sourcePaths = sourceRoots.map(_.path).toSet

  private def isUnchanged(seen: SeenFile, below: String, now: FileStatus): Boolean =
    !source.identities
      .contains(now.getPath) && FileSystems.explaining("open", now.getPath.toString) {
      FileVersion.of(fileSystem, now).hash == seen.version ||
      LoadedFiles.stampOf(below, LoadedFiles.read(unconfined, now.getPath)) == seen.stamp
    }

  /** The files of a partition, or those directly in the root, by the hashes of their paths. */
  private def listingOf(root: Path, folders: String): Map[Long, (String, FileStatus)] = {
    def filesIn(folder: Path, prefix: String): Seq[(String, FileStatus)] =
      visibleIn(folder).flatMap { entry =>
        val below = prefix + entry.getPath.getName
        if (entry.isFile) Seq(below -> entry)
        else if (folders.isEmpty) Nil
        else filesIn(entry.getPath, s"$below/")
      }
    def all =
      if (folders.isEmpty) filesIn(root, "") else filesIn(new Path(s"$root/$folders"), s"$folders/")
    listings.getOrElseUpdate((root, folders), all.map(file => hash(file._1) -> file).toMap)
  }

  private def visibleIn(folder: Path): Seq[FileStatus] =
    FileSystems.explaining("open", folder.toString) {
      try unconfined.listStatus(folder).toSeq.filterNot(Listing.isHidden)
      catch { case _: FileNotFoundException => Nil }
    }

  /** Whether a file that an earlier release listed, and kept no digest of, has gone or changed. */
  def isGoneOrChanged(entry: SourceFiles.Entry, loadedAtMillis: Long): Boolean =
    try {
      val now = unconfined.getFileStatus(new Path(entry.path))
      now.getLen != entry.bytes || loadedAtMillis > 0 && now.getModificationTime > loadedAtMillis
    } catch { case _: FileNotFoundException => true }
}

private[load] object MissingFiles {

  /** The files that a segment's rows were read from, if it lists them. */
  def listedIn(segment: Segment): Seq[Path] = entriesIn(segment).map(file => new Path(file.path))

  def entriesIn(segment: Segment): Seq[SourceFiles.Entry] =
    Option(segment.load).flatMap(load => Option(load.source)).toSeq.flatMap(_.files.asScala)
}
