package carpool.spark.load.source

import java.io.File

import scala.collection.concurrent.TrieMap
import scala.collection.mutable
import scala.jdk.CollectionConverters._
import scala.util.Using

import org.apache.hadoop.fs.{FileSystem, LocalFileSystem, Path}
import org.apache.spark.sql.execution.datasources.PartitionedFile

import carpool.link.Digest
import carpool.metadata.catalog.{
  FileConventions,
  LoadHistory,
  PartitionFolder,
  PassedOver,
  SourceFiles,
  Table,
  Trust
}
import carpool.metadata.catalog.LoadHistory.SeenFile
import carpool.spark.hadoop.FileSystems

/**
 * What a load has found out about a file.
 *
 * @param partition the path of its [[PartitionFolder]]
 * @param isNew whether its rows are to be stored
 * @param isKnownHere whether the table has had this content at this path in this root
 * @param isChanged whether the table has had only other content there, in what is certainly this root
 * @param isRemembered whether the table's history already has `seen`
 */
private[load] final case class FileIdentity(
    file: PartitionedFile,
    place: FilePlace,
    partition: String,
    root: SourceRoot,
    seen: SeenFile,
    isNew: Boolean,
    isKnownHere: Boolean,
    isChanged: Boolean,
    isRemembered: Boolean
) {
  def path: Path = file.toPath

  def stamp: Long = seen.stamp
}

/** Chooses the files that an append or a sync stores. */
private[load] trait FileSelection {
  def loaded: LoadedFiles

  /** The source without its other files. */
  def newIn(source: Source): Source
}

/**
 * Recognises the files that a table has had. A file is known by its path below its root and by a
 * digest of its content, in whichever root it is found. It is not read while its
 * [[FileVersions version]] is one that the table remembers.
 *
 * @param table the one that the rows are to join, if any
 * @param trust what the user has promised about its source, now or earlier
 */
private[load] final class LoadedFiles(
    val table: Option[Table],
    val workers: Workers,
    val trust: Set[Trust] = Set.empty,
    digests: TrieMap[(Path, Long), Digest] = TrieMap.empty
) {
  import LoadedFiles._

  val history: LoadHistory = table.fold(LoadHistory.EMPTY)(_.history)

  /** Of all the files that the table has had, including those whose rows were dropped. */
  val stamps: Set[Long] = table.toSeq.flatMap(_.loadedStamps.asScala).map(_.longValue).toSet

  /** The folders whose rows have not been dropped. */
  val liveFolders: Seq[PartitionFolder] =
    table.toSeq.flatMap(_.segments.asScala).flatMap(_.loadedFolders.asScala)

  val earlier = new EarlierLoads(table, stamps)

  /** By stamp, each place where the file has been seen: the index of a root, and its entry there. */
  val sightings: Map[Long, Seq[(Int, SeenFile)]] = history.roots.asScala.toSeq.zipWithIndex
    .flatMap { case (root, index) => root.files.asScala.map(index -> _) }
    .groupBy(_._2.stamp)

  val roots = new RecordedRoots(history)

  /** See [[LoadHistory]]. They count only while the table has rows that a program wrote. */
  val foldersReadByPrograms: Set[Long] =
    if (!table.exists(_.segments.asScala.exists(_.isWrittenByProgram))) Set.empty
    else history.foldersReadByPrograms.asScala.map(_.longValue).toSet

  private val droppedTest = table.map(_.droppedPartitionTest)

  def conventions: FileConventions = history.conventions

  /** The loads by releases that noted no conventions, the latest first. */
  def earlierLoads: Seq[SourceFiles] = earlier.sources.reverse

  /** The same for a later version of the table. No file is read twice. */
  def withTable(latest: Option[Table]) = new LoadedFiles(latest, workers, trust, digests)

  /** Whether the partition was dropped by its value, and has not been loaded again on purpose. */
  def isDropped(partition: String): Boolean =
    !history.droppedPartitions.isEmpty && droppedTest.exists(_.test(partition))

  /** The files of `all` that are not stored, if those of `fresh` are. */
  def passedOver(all: Source, fresh: Source): PassedOver = new PassedOver(
    fresh.identities.values.toSeq
      .filterNot(_.isNew)
      .map(_.stamp)
      .filter(stamps)
      .map(Long.box)
      .asJava,
    all.files
      .filterNot(file => fresh.identities.contains(file.toPath))
      .map(all.folderOf)
      .distinct
      .filter(isDropped)
      .asJava
  )

  /**
   * @param trustsTimes whether to recognise the files of a release that took no digests, by their
   *   sizes and times. That throws a `UserError` for a file that may or may not be one of them.
   */
  def identify(
      source: Source,
      files: IndexedSeq[PartitionedFile],
      trustsTimes: Boolean
  ): IndexedSeq[FileIdentity] = {
    val placed = files.map(file => file -> FilePlace.of(file.toPath, source.folderColumns))
    val seenByRoot = workers
      .map(placed.map(_._2.root).distinct) { path =>
        val root = SourceRoot.at(path, path.getFileSystem(source.conf))
        def seenIn(records: Seq[Int]) = records
          .flatMap(roots.all(_).files.asScala)
          .filter(it => stamps(it.stamp) && (trustsTimes || !it.isEarlier))
          .groupBy(_.path)
        path -> (root, seenIn(roots.presumed(root)), seenIn(roots.certain(root)).keySet)
      }
      .toMap
    val identities = workers.map(placed) { case (file, place) =>
      val ((root, seen, certain), path) = (seenByRoot(place.root), hash(place.below))
      val found = identify(source, file, place, root, seen.getOrElse(path, Nil), trustsTimes)
      found.copy(isChanged = found.isChanged && certain(path))
    }
    withDistinctStamps(identities, addsCopies = !trustsTimes)
  }

  /**
   * Marks all the files as new. One that equals another folder's gets a stamp of its own, so that a
   * sync of that folder does not take its rows for a repetition.
   */
  def asNew(files: Seq[FileIdentity]): Seq[FileIdentity] = {
    val (live, taken) = (stampsIn(liveFolders), mutable.Set.from(stamps ++ files.map(_.stamp)))
    files.map { file =>
      val isTwin = !file.isKnownHere && live(file.stamp)
      val stamp = if (isTwin) twinStamps(file.stamp).find(taken.add).get else file.stamp
      file.copy(seen = file.seen.withStamp(stamp), isNew = true)
    }
  }

  /** A hash of each file's name and content, for the files of `all` that `fresh` was taken from. */
  def stampsOf(all: Source, fresh: Source): Map[Path, Long] =
    workers
      .map(all.files) { file =>
        def below = FilePlace.of(file.toPath, all.folderColumns).below
        val stamp = fresh.identities.get(file.toPath).map(_.stamp)
        file.toPath -> stamp.getOrElse(stampOf(below, digestOf(fresh, file)))
      }
      .toMap

  /** @param before what the table has had at the file's path in its root */
  private def identify(
      source: Source,
      file: PartitionedFile,
      place: FilePlace,
      root: SourceRoot,
      before: Seq[SeenFile],
      trustsTimes: Boolean
  ): FileIdentity = {
    val (path, version) = (hash(place.below), source.versions.of(file))
    lazy val digest = digestOf(source, file)
    lazy val stamp = stampOf(place.below, digest)
    def earlierStamp =
      if (trustsTimes) earlier.stampOf(source, file, digest)(stamps(stamp)) else None

    val same = before.find(_.version == version).orElse {
      val candidates = Iterator(earlier.stampByTime(source, file)) ++
        twinStamps(stamp).take(MaxTwinsTried) ++ Iterator(root.stampOfTwin(stamp)) ++ earlierStamp
      if (before.isEmpty) None
      else candidates.flatMap(candidate => before.find(_.stamp == candidate)).nextOption()
    }
    val (ownStamp, isEarlier) = same
      .map(it => it.stamp -> it.isEarlier)
      .orElse(if (before.isEmpty) earlierStamp.map(_ -> true) else None)
      .getOrElse(stamp -> false)
    if (trustsTimes && before.isEmpty && !stamps(ownStamp)) earlier.requireNoCopy(file.toPath, path)
    val rowHashes = sightings.getOrElse(ownStamp, Nil).flatMap(_._2.rowHashes.asScala).distinct
    FileIdentity(
      file,
      place,
      if (source.folderColumns.isEmpty) place.folders else source.folderOf(file),
      root,
      new SeenFile(path, version, ownStamp, isEarlier).withRowHashes(rowHashes.asJava),
      isNew = !stamps(ownStamp),
      isKnownHere = same.nonEmpty,
      isChanged = same.isEmpty && before.nonEmpty,
      isRemembered =
        same.exists(it => it.version == version && !it.isRetired && !it.isAbsentFromOtherDays)
    )
  }

  /**
   * Two files that are in one source are two, though they are alike, whenever each has arrived.
   *
   * @param addsCopies false to pass over any number of copies of a file that the table has had from
   *   somewhere else
   */
  private def withDistinctStamps(
      files: IndexedSeq[FileIdentity],
      addsCopies: Boolean
  ): IndexedSeq[FileIdentity] = {
    val known = files.filter(_.isKnownHere).map(_.stamp).toSet
    val unused = mutable.Map.empty[Long, Iterator[Long]]
    files.map { file =>
      lazy val stamp =
        unused.getOrElseUpdate(file.stamp, twinStamps(file.stamp).filterNot(known)).next()
      def isCopy = !file.isNew && !known(file.stamp) && !stamps(stamp)
      if (file.isKnownHere || isCopy && !addsCopies) file
      else file.copy(seen = file.seen.withStamp(stamp), isNew = !stamps(stamp))
    }
  }

  def digestOf(source: Source, file: PartitionedFile): Digest = {
    val path = file.toPath
    digests.getOrElseUpdate(
      (path, source.versions.of(file)),
      source.versions.reading(file)(read(path.getFileSystem(source.conf), path))
    )
  }
}

private[load] object LoadedFiles {
  def hash(text: String): Long = Digest.hasher.putString(text).finish.low

  /** Of its folder as it is named, and for a local file, also of the one that any links lead to. */
  def hashesOfFolderOf(file: Path): Seq[Long] = {
    val real = Some(file.toUri).filter(_.getScheme == "file").map { uri =>
      new Path(new File(uri.getPath).getCanonicalFile.toURI)
    }
    (file +: real.toSeq).map(it => hash(it.getParent.toString))
  }

  def stampOf(path: String, content: Digest): Long =
    Digest.hasher.putString(path).putDigest(content).finish.low

  /** The stamps of the first, second and further files of a source that have one name and content. */
  private def twinStamps(first: Long): Iterator[Long] =
    Iterator.iterate(first)(it => hash(it.toString))

  /** A later twin whose time has changed is taken for a changed file, and refused. */
  private val MaxTwinsTried = 1000

  def stampsIn(folders: Iterable[PartitionFolder]): Set[Long] =
    folders.iterator.flatMap(_.fileStamps.asScala).map(_.longValue).toSet

  /** For files that may be outside the source, of which no more than a digest is taken. */
  def unconfined(files: FileSystem): FileSystem = files match {
    case local: LocalFileSystem => local.getRawFileSystem
    case other => other
  }

  def read(files: FileSystem, file: Path): Digest = FileSystems.explaining("read", file.toString) {
    val (hasher, buffer) = (Digest.hasher, new Array[Byte](256 << 10))
    Using.resource(files.open(file)) { in =>
      Iterator.continually(in.read(buffer)).takeWhile(_ >= 0).foreach(hasher.put(buffer, 0, _))
    }
    hasher.finish
  }
}
