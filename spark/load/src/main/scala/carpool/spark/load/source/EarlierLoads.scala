package carpool.spark.load.source

import java.nio.charset.StandardCharsets.UTF_8

import scala.jdk.CollectionConverters._
import scala.util.Try

import org.apache.hadoop.fs.Path
import org.apache.spark.sql.execution.datasources.PartitionedFile

import carpool.link.Digest
import carpool.metadata.catalog.{Segment, SourceFiles, Table}
import carpool.metadata.common.UserError
import carpool.spark.hadoop.ReadErrors

/**
 * Recognises the files that an earlier release loaded. It took no digests: a stamp was a hash of a
 * file's folder, name, size and time. It did list the files' paths for recorded plans, though.
 *
 * @param loaded all the table's stamps
 */
private[load] final class EarlierLoads(table: Option[Table], loaded: Set[Long]) {
  private case class Listed(segmentId: String, entry: SourceFiles.Entry) {
    val path = new Path(entry.path)
  }

  private val listed = for {
    segment <- table.toSeq.flatMap(_.segments.asScala)
    load <- Option(segment.load).filterNot(_.hasDigests).toSeq
    entry <- Option(load.source).toSeq.flatMap(_.files.asScala) if entry.folder.nonEmpty
  } yield Listed(segment.id, entry)

  def sources: Seq[SourceFiles] = table.toSeq
    .flatMap(_.segments.asScala)
    .flatMap(segment => Option(segment.load).filterNot(_.hasDigests))
    .flatMap(load => Option(load.source))

  private val byPath = listed.groupBy(_.path)
  private val byLook = listed
    .groupBy(it => (it.entry.folder, it.path.getName, it.entry.bytes))

  /** The paths of their files that appends have seen, but that no segment lists any more. */
  private val unlisted: Set[Long] = table.fold(Set.empty[Long]) { it =>
    val listing = listed.map(_.segmentId).toSet
    val segments = it.segments.asScala.filter(segment => listing(segment.id))
    val stamps = segments.flatMap(_.folders.asScala).flatMap(_.fileStamps.asScala).toSet
    val seen = it.history.roots.asScala.flatMap(_.files.asScala)
    seen
      .filter(file => file.isEarlier && loaded(file.stamp) && !stamps(file.stamp))
      .map(_.path)
      .toSet
  }

  /** Refuses a file that seems new, but may be a copy of one whose rows were dropped or overwritten. */
  def requireNoCopy(file: Path, pathHash: Long): Unit =
    if (unlisted(pathHash))
      throw new UserError(
        s"an earlier release loaded a file of this name and partition into ${table.get.name}, and " +
          s"kept too little to tell whether ${ReadErrors.shown(file.toString)} is a copy of it. " +
          "Name only the new folders, copy the source with its files' times, or give the file a " +
          "new name if its rows are new"
      )

  /**
   * By folder, the stamps of their files that no segment lists and that no append has seen. Nothing
   * else is known about those files, not even their names.
   */
  private val unknown: Map[String, Set[Long]] = table.fold(Map.empty[String, Set[Long]]) { it =>
    val listing = listed.map(_.segmentId).toSet
    // That release also stamped the temporary files through which a program saved its rows.
    def isAProgramsWrite(segment: Segment) =
      Option(segment.load).exists(load => load.source == null && load.shards == null) &&
        segment.folders.asScala.map(_.fileStamps.size).sum <= SourceFiles.MAX_FILES
    val segments = it.segments.asScala.filter(one => listing(one.id) || isAProgramsWrite(one))
    val known = segments.flatMap(_.folders.asScala).flatMap(_.fileStamps.asScala).toSet ++
      it.history.roots.asScala.flatMap(_.files.asScala).map(file => Long.box(file.stamp))
    it.loadedFolders.iterator.asScala.toSeq.groupMapReduce(_.path) { folder =>
      folder.fileStamps.asScala.filterNot(known).map(_.longValue).toSet
    }(_ ++ _)
  }

  /** Refuses a file that seems new, unless all such files of its folder are there beside it. */
  def requireNoneUnknown(files: Seq[FileIdentity]): Unit = {
    val found = files.map(_.stamp).toSet
    for {
      file <- files if file.isNew
      folder = file.partition
      if unknown.get(folder).exists(!_.subsetOf(found))
    } throw new UserError(
      s"an earlier release loaded files of $folder into ${table.get.name}, and kept too little to " +
        s"tell whether ${ReadErrors.shown(file.path.toString)} is one of them. Name only the " +
        "new folders, or append those files once with the times that they had. If you know " +
        "that its rows are new, give --confirm-new"
    )
  }

  def stampByTime(source: Source, file: PartitionedFile): Long =
    stampOf(source.folderOf(file), file.toPath, file.fileSize, file.modificationTime)

  /**
   * The stamp by which such a load knew the file, if it did.
   *
   * @param isLoaded whether the table has the file by its digest
   * @throws UserError if it may be one of their files, with a new time or with other content
   */
  def stampOf(source: Source, file: PartitionedFile, digest: => Digest)(
      isLoaded: => Boolean
  ): Option[Long] = {
    val byTime = Some(stampByTime(source, file)).filter(loaded)
    def unlessDoubtful(suspects: Seq[Listed]) = byTime.orElse {
      if (suspects.isEmpty || isLoaded) None else throw doubtful(file.toPath, suspects.last)
    }
    byPath.get(file.toPath).map(unlessDoubtful).getOrElse {
      val alike = byLook.getOrElse((source.folderOf(file), file.toPath.getName, file.fileSize), Nil)
      val (gone, originals) = alike.partitionMap(it => original(source, it).toRight(it))
      originals
        .collectFirst { case (stamp, content) if content == digest => stamp }
        .orElse {
          val isAnothers = originals.exists(it => byTime.contains(it._1))
          if (gone.isEmpty && isAnothers) None else unlessDoubtful(gone)
        }
    }
  }

  /** The stamp and digest of a listed file, if it is still there as it was loaded. */
  private def original(source: Source, file: Listed): Option[(Long, Digest)] = Try {
    val files = LoadedFiles.unconfined(file.path.getFileSystem(source.conf))
    val now = files.getFileStatus(file.path)
    val stamp = stampOf(file.entry.folder, file.path, now.getLen, now.getModificationTime)
    Option.when(loaded(stamp))(stamp -> LoadedFiles.read(files, file.path))
  }.toOption.flatten

  private def stampOf(folder: String, file: Path, bytes: Long, timeMillis: Long): Long =
    Digest.of(s"$folder/${file.getName} $bytes $timeMillis".getBytes(UTF_8)).low

  private def doubtful(file: Path, suspect: Listed) = new UserError(
    s"an earlier release loaded ${ReadErrors.shown(suspect.entry.path)} into ${table.get.name}, " +
      s"and kept too little to tell whether ${ReadErrors.shown(file.toString)} now has the same " +
      "rows. Name only the new folders, or give --sync in place of --append to load that partition again"
  )
}
