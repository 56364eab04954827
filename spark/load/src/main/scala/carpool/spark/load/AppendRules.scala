package carpool.spark.load

import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._

import org.apache.hadoop.fs.Path

import carpool.metadata.catalog.{AppendCondition, LoadHistory, Segment, Table, Trust}
import carpool.metadata.common.UserError
import carpool.spark.hadoop.ReadErrors
import carpool.spark.load.MissingFile.{LostElsewhere, Rewritten}
import carpool.spark.load.format.{Columns, Units}
import carpool.spark.load.source.{FileIdentity, FilePlace, FileSelection, LoadedFiles, Source}

/**
 * Decides which files `load --append` adds: those that the table has not had. It refuses the append
 * if they may hold rows that the table has from other files. See journal/append-and-sync.md.
 *
 * @param isConfirmed whether the user has said that the files which seem new have only new rows
 * @param addsAgain whether the user wants all the files added, even those that the table has had
 * @param isShard whether the source is one shard, which cannot be given `--again`
 */
private[load] final class AppendRules(
    val loaded: LoadedFiles,
    isConfirmed: Boolean = false,
    addsAgain: Boolean = false,
    isShard: Boolean = false
) extends FileSelection {
  private def name = loaded.table.get.name

  def newIn(source: Source): Source =
    if (addsAgain) {
      val all = loaded.identify(source, source.files, trustsTimes = false)
      source.identified(loaded.asNew(all))
    } else {
      val namesOneFolder = !isShard && !source.scope.isGlob && source.paths.headOption.exists {
        file =>
          source.scope.namesBelow(FilePlace.of(file, source.folderColumns).root).nonEmpty
      }
      // The files of dropped partitions are passed over unread, unless the user asks for just those.
      val wanted =
        source.files.filter(file => namesOneFolder || !loaded.isDropped(source.folderOf(file)))
      val files = loaded.identify(source, wanted, trustsTimes = true)
      val fresh = source.identified(files)
      AppendRules.requireNoneDropped(fresh, loaded)
      refuseChanged(
        source,
        files.filter(it => it.isChanged && !it.place.isPlain && !isTrusted(it.partition))
      )
      fresh
    }

  /**
   * Throws a `UserError` unless the files that [[newIn]] chose can be trusted to hold only new rows.
   * Returns what the table is to remember if the user has overruled a doubt.
   */
  def requireOnlyNewRows(fresh: Source): Seq[LoadHistory.Root] =
    if (loaded.table.isEmpty || addsAgain) Nil
    else {
      val added = fresh.paths.map(fresh.identities)
      val partitions = added.map(it => AppendRules.keyOf(it.partition)).toSet
      val missing = new MissingFiles(loaded, fresh)
      val absent = loaded.table.get.loadedFolders.iterator.asScala
        .filter(folder => partitions(AppendRules.keyOf(folder.path)))
        .flatMap(missing.in)
        .filter(_.isLost)
        .toSeq
      val replaced = absent.filterNot(it => it.seen.isRetired || isTrusted(it.partition))
      def isOther(partition: String) = !partitions(AppendRules.keyOf(partition))
      val moved = new MovedRows(loaded, fresh, missing, isOther, isSync = false)
      if (isConfirmed) moved.confirmed(replaced)
      else {
        requireCompleteHistory(fresh)
        loaded.earlier.requireNoneUnknown(fresh.identities.values.toSeq)
        requireNoneUnstamped(fresh, added, missing)
        requireNoneReadByPrograms(fresh, added)
        val (changed, lost) =
          replaced.partition(it => it.partition.isEmpty && it.state == Rewritten)
        if (lost.nonEmpty) throw restated(fresh, added, lost, missing)
        for (doubt <- missing.doubtAboutCopies)
          throw new UserError(s"nothing was appended, because $doubt")
        moved.requireNone()
        val sampled = absent.filter(it => it.partition.isEmpty || isTrusted(it.partition))
        requireNoSampledRow(fresh, sampled, missing)
        val known = added.filter(it => it.isChanged && !isTrusted(it.partition)).map(_.path)
        if (known.nonEmpty) throw rewritten(fresh, Units.listedPaths(known))
        if (changed.nonEmpty) throw rewritten(fresh, missing.describe(changed))
        Nil
      }
    }

  /** Applies the rules again at the commit, if the table has changed since it was read. */
  def requireStillNew(all: Source, fresh: Source, latest: Option[Table]): Unit = {
    val now = loaded.withTable(latest)
    if (!addsAgain) AppendRules.requireNoneDropped(fresh, now)
    for (seen <- loaded.table) loaded.passedOver(all, fresh).require(seen.name, latest.toJava)
    val hasOtherFiles = !now.stamps.subsetOf(loaded.stamps) ||
      !now.foldersReadByPrograms.subsetOf(loaded.foldersReadByPrograms)
    if (!addsAgain && hasOtherFiles) {
      val rules = new AppendRules(now, isConfirmed, isShard = isShard)
      val stillNew = rules.newIn(all)
      if (!fresh.paths.toSet.subsetOf(stillNew.paths.toSet))
        throw AppendCondition.overtaken(latest.get.name)
      rules.requireOnlyNewRows(stillNew)
    }
  }

  /** A day that has lost files and gained others is taken for restated, whatever was promised. */
  private def isTrusted(partition: String): Boolean =
    loaded.trust(Trust.NEW_ROWS) && PartitionTimes.dateOf(partition).isEmpty

  private def adviceFor(partitions: Seq[String]): String =
    if (partitions.exists(PartitionTimes.dateOf(_).nonEmpty)) ""
    else MovedRows.advice(Trust.NEW_ROWS)

  private def requireCompleteHistory(fresh: Source): Unit = if (!loaded.history.isComplete) {
    val adds = if (fresh.fileCount == 0) "no file" else Units.listedPaths(fresh.paths)
    throw new UserError(
      s"an earlier release made $name, and did not record which files were dropped from it or what " +
        s"its files held. This append would add $adds. If that is all that the table lacks, give " +
        s"--confirm-new, once. Otherwise run ${syncCommand(fresh.scope.path)} to load all the files " +
        "again, and then drop the partitions that you no longer want"
    )
  }

  /** Releases up to 0.3.0 kept only the paths and sizes of some files. */
  private def requireNoneUnstamped(
      fresh: Source,
      all: Seq[FileIdentity],
      missing: MissingFiles
  ): Unit = {
    val added = all.filter(_.place.isPlain)
    val paths = added.map(_.path).toSet
    val looks = added.map(it => (it.path.getName, it.file.fileSize)).toSet
    val segments = loaded.table.get.segments.asScala.filter { it =>
      it.loadedFolders.isEmpty && !it.chunks.isEmpty &&
      (!it.isWrittenByProgram || AppendRules.isUnlistedLoad(it))
    }
    // A load in shards, or of very many files, did not list them. The user is asked about that only once.
    val isFirstAppend = loaded.stamps.isEmpty
    val mayOverlap = added.nonEmpty && segments.map(it => Option(it.load.source)).exists {
      _.fold(isFirstAppend)(_.files.asScala.exists { entry =>
        val path = new Path(entry.path)
        paths(path) || fresh.scope.covers(path) || looks((path.getName, entry.bytes))
      })
    }
    val folders = all.map(_.path.getParent).toSet
    val hasLostNeighbour = loaded.table.get.segments.asScala.exists { segment =>
      val placed = segment.loadedFolders.asScala
        .filter(_.fileStamps.asScala.forall(stamp => loaded.sightings.contains(stamp)))
        .map(folder => if (segment.folders.isEmpty) "" else folder.path)
        .toSet
      MissingFiles.entriesIn(segment).exists { entry =>
        !placed(entry.folder) && folders(new Path(entry.path).getParent) &&
        missing.isGoneOrChanged(entry, segment.loadedAtMillis)
      }
    }
    if (mayOverlap || hasLostNeighbour)
      throw new UserError(
        s"an earlier release loaded files into $name, and kept too little to tell whether it has " +
          s"the rows of ${Units.listedPaths(all.map(_.path))}. " +
          s"${if (hasLostNeighbour) "Files beside them have gone or changed. Run"
            else "Name only the new files, or run"} " +
          s"${syncCommand(folderToSync(fresh, all.head))} to make the table hold only what is " +
          "there now. If all those rows are new, give --confirm-new"
      )
  }

  private def requireNoneReadByPrograms(fresh: Source, added: Seq[FileIdentity]): Unit = {
    val suspects =
      added.filter(it => LoadedFiles.hashesOfFolderOf(it.path).exists(loaded.foldersReadByPrograms))
    if (suspects.nonEmpty)
      throw new UserError(
        s"nothing was appended, because a program has saved rows in $name that it read from the " +
          s"folder of ${Units.listedPaths(suspects.map(_.path))}. Name only the new folders, or run " +
          s"${syncCommand(folderToSync(fresh, suspects.head))} with --delete to replace the " +
          "program's rows. If the files hold only new rows, give --confirm-new"
      )
  }

  private def requireNoSampledRow(
      fresh: Source,
      gone: Seq[MissingFile],
      missing: MissingFiles
  ): Unit = {
    val samples = gone.flatMap(file => file.samples.map(_ -> file)).toMap
    for ((sample, path) <- RowSampler.find(samples.keySet, fresh, loaded.workers).headOption) {
      val old = samples(sample)
      throw new UserError(
        s"${ReadErrors.shown(path.toString)} repeats rows that $name has had from " +
          s"${if (old.state == Rewritten) "an earlier version of " else ""}" +
          s"${missing.describe(Seq(old))}, so nothing was appended. Run " +
          s"${syncCommand(fresh.scope.path)} to make the table hold only what is there now. If " +
          "those rows are to count twice, give --confirm-new"
      )
    }
  }

  private def rewritten(fresh: Source, files: String) = new UserError(
    s"nothing was appended, because $name has had another version of $files, whose rows may come " +
      s"again with other values. Run ${syncCommand(fresh.scope.path)} to make the table hold only " +
      "what is there now. If the files hold only new rows, give --confirm-new" + adviceFor(Nil)
  )

  private def refuseChanged(source: Source, files: Seq[FileIdentity]): Unit = if (files.nonEmpty)
    throw new UserError(
      s"$name has had other versions of ${Units.listedPaths(files.map(_.path))}, so an append could " +
        s"add rows twice. Run ${syncCommand(folderToSync(source, files.head))} to replace the " +
        "partitions that differ. If a file has only new rows, give it a new name" + adviceFor(
          files.map(_.partition)
        )
    )

  private def restated(
      fresh: Source,
      added: Seq[FileIdentity],
      replaced: Seq[MissingFile],
      missing: MissingFiles
  ): UserError = {
    val partitions = replaced.map(_.partition).distinct.sorted
    val keys = partitions.map(AppendRules.keyOf).toSet
    val gained = added.filter(it => keys(AppendRules.keyOf(it.partition)))
    val (where, effect) =
      if (gained.head.place.isPlain) ("its source", "make the table hold only what is there now")
      else (Units.listed(partitions), "replace the partitions that differ")
    val option =
      if (replaced.exists(_.state == LostElsewhere)) ", with --delete for the other folder's rows"
      else ""
    new UserError(
      s"nothing was appended, because $name could get rows twice: $where has lost " +
        s"${missing.describe(replaced)}, which the table has had, and gained " +
        s"${Units.listedPaths(gained.map(_.path))}. If the files were rewritten, compacted or " +
        s"renamed, run ${syncCommand(folderToSync(fresh, gained.head))} to $effect$option. If the new " +
        "files hold only new rows, give --confirm-new" + adviceFor(partitions) +
        missing.doubtAboutCopies.fold("")(". Besides, " + _)
    )
  }

  /** A sync takes whole partitions. */
  private def folderToSync(source: Source, file: FileIdentity): Path =
    if (source.scope.isFile) new Path(s"${file.place.root}/${file.place.folders}")
    else source.scope.path

  private def syncCommand(path: Path) =
    s"`carpool load --sync $name '${ReadErrors.shown(path.toString)}'`"
}

private[load] object AppendRules {
  private val BareUuid = "[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}"

  /** Throws a `UserError` if any of the files to store is in a dropped partition. */
  def requireNoneDropped(fresh: Source, loaded: LoadedFiles): Unit = {
    val files = fresh.paths.map(fresh.identities).filter(it => loaded.isDropped(it.partition))
    if (files.nonEmpty)
      throw new UserError(
        s"${Units.listed(files.map(_.partition).distinct)} was dropped from " +
          s"${loaded.table.get.name}, so ${Units.listedPaths(files.map(_.path))} was not added. " +
          "Give its folder to --append --again to bring that partition back"
      )
  }

  /** The remark on the files of `all` that were passed over unread. */
  def leftOut(all: Source, fresh: Source): Option[String] =
    Some(all.fileCount - fresh.identities.size).filter(_ > 0).map { count =>
      s"left out ${Units.counted(count, "file")} of dropped partitions"
    }

  /** Only its id tells such a load of 0.3.0 from a program's write, whose id has a prefix. */
  private def isUnlistedLoad(segment: Segment): Boolean =
    segment.load != null && segment.originId.matches(BareUuid)

  /** `--schema` may spell a partition column in another case than the table does. */
  private def keyOf(partition: String): Seq[(String, String)] =
    partition.split('/').toSeq.map(_.span(_ != '=')).map { case (column, value) =>
      Columns.lower(column) -> value
    }
}
