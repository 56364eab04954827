package carpool.spark.load

import java.util.UUID
import java.util.concurrent.CompletableFuture
import java.util.concurrent.atomic.AtomicLong

import scala.annotation.tailrec
import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._
import scala.util.{Failure, Try, Using}
import scala.util.chaining._

import org.apache.spark.sql.catalyst.util.CharVarcharUtils
import org.apache.spark.sql.types.{DataType, StructField, StructType}

import carpool.coding.{Chunking, Cut, Family, LargeTables, Layout, MirroredChunking, Stripes}
import carpool.metadata.Pool
import carpool.metadata.catalog.{
  AppendCondition,
  Catalog,
  Lease,
  LoadHistory,
  LoadRecord,
  OutsideRows,
  PartitionFolder,
  Segment,
  SourceFiles,
  Table,
  TableDefinition,
  Trust
}
import carpool.metadata.common.{Names, UnavailableException, UserError}
import carpool.metadata.spec.StoredFile
import carpool.node.client.Uploader
import carpool.node.process.ParentCommand
import carpool.node.store.{RetryWindow, StoreClient}
import carpool.planner.Limits
import carpool.spark.hadoop.ReadErrors
import carpool.spark.load.format.{ParquetSource, Units}
import carpool.spark.load.source.{
  FileSelection,
  FolderNames,
  LabelledRows,
  LoadedFiles,
  Source,
  Survey,
  Workers
}
import carpool.spark.plan.{FolderPaths, Snapshot}
import carpool.spark.process.Progress

/**
 * One `carpool load`: survey, place, cut, upload, commit. Nothing is visible before the commit, and
 * the nodes collect the chunks of a load that never gets there.
 */
final class TableLoad(
    request: LoadRequest,
    pool: Pool,
    catalog: Catalog,
    workers: Workers,
    progress: Progress,
    mayCommit: () => Boolean = () => true,
    turn: Turn = Turn.alone
) {
  import TableLoad.{Draft, Remainder}

  private[load] val existing = catalog.table(request.table).toScala
  private val extended = existing.filter(_ => request.append)
  // Nodes that are down can fetch their copies later, as long as two store them now.
  Placement.requireEnoughNodes(
    request.coding.filter(_ > pool.spec.nodes.size),
    pool.membership.live.size
  )

  private val earlierTrust = existing.toSeq.flatMap(_.history.conventions.trust.asScala).toSet
  private val trust: Set[Trust] = request.trust ++ earlierTrust.filterNot(_ => request.forgetsTrust)

  private[load] lazy val loaded = new LoadedFiles(extended, workers, trust)

  private[load] lazy val rules =
    new AppendRules(loaded, request.confirmsNew, request.addsAgain, request.shard.nonEmpty)

  private var comparedIds = Set.empty[String]

  private var sentBytes = 0L

  /** What this process has put on the link for the chunks that it has committed. */
  def wireBytes: Long = sentBytes

  /** Carries out a load, an append or a sync of the user's files, and returns what was done. */
  def runOn(finder: SourceFinder): String = {
    // A commit only adds promises. They are withdrawn even if this load is then refused.
    if (!earlierTrust.subsetOf(trust)) rememberTrust(earlierTrust.intersect(trust))
    request.shard match {
      case Some((shard, id)) => new ShardLoad(request, shard, id, pool, this).runOn(finder)
      case _ if request.syncs && existing.nonEmpty =>
        new TableSync(request, pool, this).runOn(finder)
      case _ => addNewFiles(find(finder, rules))
    }
  }

  private def rememberTrust(promises: Set[Trust]): Unit =
    catalog.rememberTrust(request.table, promises.toSeq.asJava)

  /** An append passes over the files that it has had before, so that it can safely be repeated. */
  private def addNewFiles(all: Source): String = {
    if (request.syncs && all.fileCount == 0) throw SyncPlan.emptySource(all, request.table)
    val fresh = withoutLoaded(all)
    val retired = rules.requireOnlyNewRows(fresh)
    val known = fresh.identities.size - fresh.fileCount
    val confirms = request.confirmsNew && !loaded.history.isComplete
    val survey = surveyOf(fresh)
    requireNoneSaved(fresh, survey, extended)
    // A file without rows is never remembered, so it seems new each time.
    val lines = if (survey.rows == 0 && extended.nonEmpty && !confirms) {
      if (fresh.seenFiles.nonEmpty) catalog.rememberFiles(request.table, fresh.seenFiles.asJava)
      if (!trust.subsetOf(earlierTrust)) rememberTrust(trust)
      val reason =
        if (known == 0) "there are no new rows"
        else s"${request.table} has had the ${Units.counted(known, "file")} already"
      Seq(s"nothing to append: $reason")
    } else {
      val commit = commitFiles(all, fresh, survey, retired) _
      val done = store(schemaOf(fresh), definitionOf(fresh), commit) { uploader =>
        Seq(draft(fresh, survey, uploader))
      }
      done +: Option
        .when(known > 0)(s"passed over ${Units.counted(known, "file")} that it has had already")
        .toSeq
    }
    (lines ++ AppendRules.leftOut(all, fresh)).mkString("; ")
  }

  /** See [[ProgramRows]]. The commit asks again, and then only new segments are compared. */
  private[load] def requireNoneSaved(fresh: Source, survey: Survey, latest: Option[Table]): Unit =
    for (table <- latest if !request.confirmsNew && !request.addsAgain) {
      val segments = table.segments.asScala.toSeq.filterNot(it => comparedIds(it.originId))
      new ProgramRows(table, fresh, survey, pool, workers, trust(Trust.NEW_ROWS))
        .requireNoneIn(segments)
      comparedIds ++= segments.map(_.originId)
    }

  /** Applies an append's rules again at its commit. */
  private[load] def requireStillNew(all: Source, fresh: Source, survey: Survey)(
      latest: Option[Table]
  ): Unit = {
    rules.requireStillNew(all, fresh, latest)
    requireNoneSaved(fresh, survey, latest)
  }

  private def commitFiles(
      all: Source,
      fresh: Source,
      survey: Survey,
      retired: Seq[LoadHistory.Root]
  )(
      rows: Table,
      lease: Lease
  ): Unit = {
    val addition = rows.withHistory(TableLoad.withRoots(rows.history, retired))
    def overruled(latest: Table) = {
      requireStillNew(all, fresh, survey)(Some(latest))
      val history =
        if (request.addsAgain) latest.history.withRestored(addition.loadedFolders.toList)
        else latest.history
      val next = latest.withHistory(history).followedBy(addition)
      if (request.confirmsNew) next.withHistory(next.history.withComplete(true)) else next
    }
    val isStillNew: AppendCondition = latest => requireStillNew(all, fresh, survey)(latest.toScala)
    extended match {
      case _ if !request.append => commit(rows, lease)
      case Some(seen) if request.addsAgain => appending(catalog.edit(seen, overruled(_), lease))
      case Some(seen) if request.confirmsNew => catalog.edit(seen, overruled(_), lease)
      case _ => catalog.append(addition, request.replaced, isStillNew, lease)
    }
  }

  private def commit(table: Table, lease: Lease): Unit = request.overwrite match {
    case _ if !mayCommit() => ()
    case _ if request.append =>
      appending(catalog.append(table, request.replaced, request.condition, lease))
    case Some(overwrite) => catalog.commit(table, overwrite, lease)
    case None => catalog.commit(table, lease)
  }

  private[load] def withoutLoaded(source: Source): Source = {
    val fresh = rules.newIn(source)
    if (fresh.fileCount > 0) extended.foreach(TableLoad.requireSameFolderOrder(_, fresh))
    if (fresh.isJson || request.schema.nonEmpty)
      extended.foreach(TableLoad.requirePartitionColumns(_, fresh))
    fresh
  }

  private[load] def find(finder: SourceFinder, selection: FileSelection): Source = {
    val all = finder.find(extended.map(TableLoad.columnsOf), extended.map(_ => selection), trust)
    if (existing.nonEmpty && !request.append && request.shard.isEmpty) finder.requireSomeFile(all)
    extended.foreach(TableLoad.requireSameLengthLimits(_, all.schema))
    if (extended.nonEmpty) FolderNames.requireNoneMisspelt(loaded, all)
    all
  }

  private[load] def schemaOf(source: Source): String = {
    val columns = request.columns.getOrElse(source.schema)
    for (table <- extended if request.recordsSource && request.schema.isEmpty) {
      val earlier =
        table.segments.asScala.flatMap(s => Option(s.load).flatMap(l => Option(l.source)))
      ParquetSource.requireNoNewNanoseconds(earlier.toSeq, columns)
    }
    extended.fold(columns.json)(TableLoad.schemaForAppend(_, columns))
  }

  private[load] def definitionOf(source: Source): TableDefinition = request.definition.getOrElse(
    new TableDefinition(source.folderColumns.names.toSeq.asJava, java.util.Map.of())
  )

  /**
   * Returns a line that says what was done.
   *
   * @param remainders further segments for the same commit
   */
  def run(source: Source, remainders: Seq[Remainder] = Nil): String =
    store(schemaOf(source), definitionOf(source), commit) { uploader =>
      def draftOf(rows: Source, outside: Option[OutsideRows]) = {
        val plain = draft(rows, surveyOf(rows), uploader)
        plain.copy(load = plain.load.withOutsideRows(outside.orNull))
      }
      val spared = remainders.map { case Remainder(rows, segment, folders) =>
        draftOf(rows, Some(OutsideRows.in(segment)))
          .copy(inheritedFolders = folders, loadedAtMillis = Some(segment.loadedAtMillis))
      }
      val added = draftOf(source, request.outsideRows)
      spared :+ added.copy(inheritedFolders = added.inheritedFolders ++ request.inheritedFolders)
    }

  /** A load whose `run` stores the rows, and then commits them only if the test holds. */
  def committingOnlyIf(test: () => Boolean): TableLoad =
    new TableLoad(request, pool, catalog, workers, progress, test, turn)

  /** Makes a new table, in which [[Splits.of]] finds each split again. */
  def run(splits: Splits): String =
    store(splits.schema.json, TableDefinition.PLAIN, commit) { uploader =>
      val (layouts, later) = place(uploader.stores, splits.bytes.sum)
      val cuts = inAll(layouts, Chunking.place(layouts.head, splits.bytes.toArray, seed), seed)
      val uploaded = upload(uploader, layouts, _ => ())(splits.cut(cuts, workers))
      Seq(Draft(layouts, later, uploaded, Nil))
    }

  /**
   * Appends a segment whose chunks end where its parts do, so that some parts can be read or dropped
   * without the others.
   *
   * @param mayUseExecutors whether this is a running job, whose tasks may cut a large source
   */
  def appendParts(rows: LabelledRows, mayUseExecutors: Boolean): Unit =
    store(rows.schema.json, TableDefinition.PLAIN, commit) { uploader =>
      val usesExecutors = mayUseExecutors && ExecutorUploads.suits(rows, pool.spec)
      val counted =
        if (usesExecutors) ExecutorUploads.count(rows, pool.spec) else Map.empty[Int, Long]
      val survey = Survey.of(rows, workers, counted)
      val (layouts, later) = place(uploader.stores, survey.estimatedBytes)
      val partRows = survey.folders.map(_.rows).filter(_ > 0).toArray
      val even = cut(layouts.head, survey.rows, survey.estimatedBytes, partRows, seed, "")
      val cuts =
        PartitionCuts.alignGroups(
          inAll(layouts, even, seed),
          survey.folders,
          rows.parts.map(_.group)
        )
      val cutter = new Cutter(rows, survey)
      val uploaded =
        if (usesExecutors && cuts.nonEmpty)
          ExecutorUploads.run(
            rows,
            cutter.tasksFor(cuts, _),
            receiversIn(layouts),
            pool.spec,
            uploader
          )
        else upload(uploader, layouts, _ => ())(cutter.cut(cuts, workers))
      val load =
        new LoadRecord(survey.estimatedBytes, null).withColumnBytes(survey.columnBytes.orNull)
      Seq(Draft(layouts, later, uploaded, survey.folders, load))
    }

  private[load] def draft(source: Source, survey: Survey, uploader: Uploader): Draft = {
    val (layouts, later) = place(uploader.stores, survey.estimatedBytes)
    val folderRows = survey.folders.map(_.rows).toArray
    // Only appends can run at once. Any other load is placed alike wherever its files lie.
    val racing = if (request.append) request.path else ""
    val cuts = cut(layouts.head, survey.rows, survey.estimatedBytes, folderRows, seed, racing)
    draft(source, survey, layouts, later, inAll(layouts, cuts, seed), uploader)
  }

  private[load] def surveyOf(source: Source): Survey = {
    progress.show(s"${request.table}: counting rows")
    Survey.of(source, workers)
  }

  private[load] def draft(
      source: Source,
      survey: Survey,
      layouts: Seq[Layout],
      later: Seq[Layout],
      cuts: Seq[Cut],
      uploader: Uploader
  ): Draft = {
    val cutter =
      request.fullChunkBytes.fold(new Cutter(source, survey))(new Cutter(source, survey, _))
    val aligned = if (request.recordsSource) PartitionCuts.align(cuts, survey.folders) else cuts
    val uploaded = upload(uploader, layouts, showStored(survey))(cutter.cut(aligned, workers))
    val isListed = request.recordsSource && source.fileCount <= SourceFiles.MAX_FILES
    val files = if (isListed) source.record(survey.slices) else null
    Draft(
      layouts,
      later,
      uploaded,
      survey.folders,
      new LoadRecord(
        survey.estimatedBytes,
        files,
        null,
        true,
        request.recordsSource && !isListed,
        null,
        survey.columnBytes.orNull,
        null,
        if (request.recordsSource && !isListed) source.recordedOptions else null
      ),
      source.foldersWithoutColumns(survey.slices),
      history = source.history(cutter.sampler.get.hashesByFile)
    )
  }

  /** Commits all the drafts in one step, and sums up the last. */
  private def store(
      schemaJson: String,
      definition: TableDefinition,
      commit: (Table, Lease) => Unit
  )(
      uploadWith: Uploader => Seq[Draft]
  ): String = Uploader.againIfCollected { () =>
    for (key <- request.keys)
      IndexMain.requireKey(
        new Table(request.table, schemaJson, definition, java.util.List.of()),
        key
      )
    Committing { use =>
      val uploader = use(new Uploader(pool))
      val drafts = uploadWith(uploader)
      // Nothing can store a batch's chunks again at its commit, so they must outlive a lost lease.
      // No snapshot keeps a cached table's, and they may be evicted before a holder has seen them
      // committed. It would then take them for a failed load's, and delete them under their readers.
      if (catalog.defersWrites || request.table.startsWith(Names.CACHED_FILES_PREFIX))
        uploader.claimAtCommit(drafts.flatMap(_.uploaded).asJava)
      uploader.commitWith { lease =>
        val segments = drafts.map(segmentOf(_, uploader, lease))
        val done =
          if (existing.isEmpty) "loaded" else if (request.append) "appended to" else "replaced"
        // Wording this asks the pool, and after the commit nothing may fail.
        val line =
          s"$done ${request.table}: ${summary(drafts.last, segments.last, uploader.wireBytes)}"
        sentBytes = uploader.wireBytes
        ParentCommand.haltIfGone()
        val table = new Table(request.table, schemaJson, definition, segments.asJava)
        val history = drafts.last.history.withFoldersRead(request.foldersRead.map(Long.box).asJava)
        commit(table.withHistory(history), lease)
        line
      }
    }
  }

  private[load] def segmentOf(draft: Draft, uploader: Uploader, lease: Lease): Segment =
    new Segment(
      request.segmentPrefix + UUID.randomUUID,
      (draft.layouts ++ draft.later).asJava,
      draft.uploaded.map(uploader.latest).asJava,
      // `drop --loaded-before` goes by this time, so one clock that is behind must not make new rows old.
      draft.loadedAtMillis.getOrElse(math.max(System.currentTimeMillis(), lease.takenAtMillis)),
      draft.folders.asJava,
      Limits.partitionedCores(
        existing.filter(_ => request.append || request.syncs).fold(0)(new Snapshot(_).cores),
        pool.spec.nodes.asScala.groupMapReduce(_.pod)(_.cores)(_ + _).values.max
      ),
      draft.load,
      draft.inheritedFolders.asJava
    )

  /** An append whose commit got no answer may have taken effect, so it is not safe to repeat. */
  private def appending(commit: => Unit): Unit =
    try commit
    catch {
      case e: UnavailableException =>
        throw new UserError(
          s"it is not known whether the rows were appended: ${e.getMessage}. Before you repeat " +
            s"the append, look at `carpool tables ${request.table}`.",
          e
        )
    }

  /**
   * The layouts to store by now, and those of the pods that are to catch up. A node that is a member
   * but does not answer would only make a poor holder, so it is awaited only if the others won't do.
   */
  @tailrec private[load] def place(
      store: StoreClient,
      bytes: Long,
      window: RetryWindow = new RetryWindow
  ): (Seq[Layout], Seq[Layout]) = {
    turn.await()
    val members = pool.membership.live.asScala.toSeq.map(_.toInt).filter(pool.spec.takesWork).sorted
    val rooms = for {
      (id, answer) <- members.map(id => id -> store.stats(id))
      stats <- Try(answer.join()).toOption
    } yield Room(pool.spec.node(id), stats.freeBytes, stats.volume)
    Try(placeAmong(rooms, bytes)) match {
      case Failure(_: UserError) if rooms.size < members.size && window.awaitRetry() =>
        place(store, bytes, window)
      case outcome => outcome.get
    }
  }

  private def placeAmong(rooms: Seq[Room], bytes: Long): (Seq[Layout], Seq[Layout]) = {
    val staysMirrored = request.code.family.isEmpty &&
      request.coding.forall(_ == Layout.MIRRORED_COPIES) &&
      extended.flatMap(_.segments.asScala.lastOption).exists(_.layout.family == Family.MIRRORED)
    val mirrored = CodeRequest(Some(Family.MIRRORED))
    try placeAmong(rooms, bytes, if (staysMirrored) mirrored else request.code)
    catch { case _: UserError if staysMirrored => placeAmong(rooms, bytes, request.code) }
  }

  private def placeAmong(rooms: Seq[Room], bytes: Long, code: CodeRequest) = {
    val choice = new PodChoice(pool.spec, rooms, request.coding, bytes, code)
    def forNewTable = {
      val now = choice.forTable(None)
      (now, choice.catchingUpWith(now))
    }
    try
      if (request.pods.nonEmpty) (choice.forTable(request.pods), Nil)
      else extended.fold(forNewTable)(choice.forAppend)
    catch {
      case e: UserError => throw new UserError(s"can't load ${request.table}: ${e.getMessage}")
    }
  }

  /** @param encode hands each chunk to the function that it is given */
  private def upload(uploader: Uploader, layouts: Seq[Layout], onStored: Seq[Chunk] => Unit)(
      encode: (Chunk => CompletableFuture[StoredFile]) => Seq[CompletableFuture[StoredFile]]
  ): Seq[StoredFile] = {
    val receivers = receiversIn(layouts)
    Using.resource(
      new Uploads(chunks => receivers.upload(uploader, chunks).tap(_ => onStored(chunks)))
    )(
      _.all(encode.andThen(_.tap(_ => turn.isEncoded.complete(()))))
    )
  }

  private def receiversIn(layouts: Seq[Layout]): Receivers = {
    val needed = irreplaceableIn(layouts)
    Receivers(needed, down = needed -- pool.membership.live.asScala)
  }

  /**
   * The nodes that fetch their copies later if they are down. Only a partner can take a partner's
   * place in the code, and a layout with fewer nodes up than copies has none to spare.
   */
  private def irreplaceableIn(layouts: Seq[Layout]): Set[Integer] = {
    val live = pool.membership.live
    layouts.flatMap { layout =>
      val members = layout.members.asScala.map(member => Int.box(member.node))
      val isShort = members.count(live.contains) < layout.r
      layout.pairs.asScala.flatMap(_.nodes.asScala) ++
        members.filter(node => isShort && pool.spec.takesWork(node))
    }.toSet
  }

  private def showStored(survey: Survey): Seq[Chunk] => Unit = {
    val storedRows = new AtomicLong()
    chunks => {
      val percent = 100 * storedRows.addAndGet(chunks.map(_.rows).sum) / survey.rows.max(1)
      progress.show(s"${request.table}: stored $percent% of ${Units.counted(survey.rows, "row")}")
    }
  }

  /**
   * Tables that are joined should not all have their first rows on the same nodes. Nor should
   * appends that are too small for every batch all fill the same few, night after night.
   */
  private[load] def seed: Long =
    extended.flatMap(_.segments.asScala.lastOption).fold(request.table)(_.id).hashCode.toLong

  /** @param name tells this load from others that run at once, and so have the same seed */
  private[load] def cut(
      layout: Layout,
      rows: Long,
      bytes: Long,
      folderRows: Array[Long],
      seed: Long,
      name: String
  ): java.util.List[Cut] = {
    def mirrored = new MirroredChunking(layout, rows, bytes)
    request.chunkBytes match {
      case Some(size) => LargeTables.cut(layout, rows, bytes, size, (seed, name).hashCode)
      case _ if layout.family == Family.MIRRORED && extended.nonEmpty && !mirrored.isAmple =>
        val stored = extended.get.chunks.asScala.map(chunk => new Cut(chunk.rows, chunk.holders))
        mirrored.cutAppended(stored.asJava, (seed, name).hashCode)
      case _ if folderRows.isEmpty => Chunking.cut(layout, rows, bytes, seed)
      case _ if extended.isEmpty => Stripes.cut(layout, folderRows, bytes, seed)
      case _ => Stripes.cutAppended(layout, folderRows, bytes, seed)
    }
  }

  /** Gives the cuts for the first layout their holders in all of them. */
  private[load] def inAll(
      layouts: Seq[Layout],
      cuts: java.util.List[Cut],
      seed: Long
  ): IndexedSeq[Cut] = {
    val elsewhere = layouts.tail.map(Chunking.holdersIn(_, layouts.head, cuts, seed))
    cuts.asScala.toIndexedSeq.zipWithIndex.map { case (cut, i) =>
      new Cut(cut.rows, (cut.holders +: elsewhere.map(_.get(i))).flatMap(_.asScala).asJava)
    }
  }

  private[load] def summary(draft: Draft, segment: Segment, wireBytes: Long): String = {
    val (layouts, podsBehind, chunks) = (draft.layouts, draft.later.size, segment.chunks.asScala)
    val r = layouts.head.r
    val pods = pool.spec.pods.size
    val where = if (pods == 1) "" else s" in ${layouts.size} of $pods pods"
    val short = chunks.count(_.holders.size < layouts.map(_.r).sum)
    val down = irreplaceableIn(layouts) -- pool.membership.live.asScala
    val remarks = Seq(s"${layouts.head.family.toString.toLowerCase} code") ++
      request.coding.filter(_ > r).map(asked => s"too many nodes for r=$asked") ++
      Option.when(short > 0)(s"${Units.counted(short, "chunk")} missed a holder") ++
      Option.when(down.nonEmpty)(s"${Units.counted(down.size, "node")} will catch up") ++
      Option.when(podsBehind > 0)(s"${Units.counted(podsBehind, "pod")} will catch up")
    s"${Units.counted(chunks.map(_.rows).sum, "row")}, " +
      s"${Units.bytes(chunks.map(_.bytes).sum)} in ${Units.counted(chunks.size, "chunk")}, " +
      s"$r copies$where (${remarks.mkString("; ")}), ${Units.bytes(wireBytes)} on the link"
  }
}

object TableLoad {

  /** A segment that is uploaded but not committed. The pods of `later` are to catch up on it. */
  private[load] final case class Draft(
      layouts: Seq[Layout],
      later: Seq[Layout],
      uploaded: Seq[StoredFile],
      folders: Seq[PartitionFolder],
      load: LoadRecord = null,
      inheritedFolders: Seq[PartitionFolder] = Nil,
      loadedAtMillis: Option[Long] = None,
      history: LoadHistory = LoadHistory.EMPTY
  )

  private[load] def withRoots(history: LoadHistory, more: Seq[LoadHistory.Root]): LoadHistory =
    LoadHistory.of((history.roots.asScala ++ more).asJava, history.conventions)

  /**
   * The rows of a segment that an overwrite of some partitions leaves. They become a segment that is
   * as old as that one, so that `carpool drop --loaded-before` still finds them.
   */
  final case class Remainder(rows: Source, segment: Segment, folders: Seq[PartitionFolder])

  /** Partitions are known by their paths, so a drop or a sync could not find them under other ones. */
  private def requireSameFolderOrder(table: Table, source: Source): Unit = {
    val (own, other) =
      (PartitionRemover.columnsOf(table).names.toSeq, source.folderColumns.names.toSeq)
    val dropped = table.history.droppedPartitions.asScala.map(FolderPaths.columns)
    val hidesADrop = other.nonEmpty && !dropped.forall(other.startsWith(_))
    if (own != other && (own.sorted == other.sorted || hidesADrop))
      throw new UserError(
        s"${table.name} is partitioned by ${own.mkString(", ")}, but the source's folders by " +
          s"${other.mkString(", ")}, so their partitions cannot be compared. Nest the folders as " +
          "the table's are, or load without --append to replace the table"
      )
  }

  /** Files that were named without their folders would put every row in the partition of nulls. */
  private[load] def requirePartitionColumns(table: Table, source: Source): Unit =
    for {
      name <- table.definition.partitionColumns.asScala
      if !source.folderColumns.exists(_.name.equalsIgnoreCase(name))
      index = source.schema.indexWhere(_.name.equalsIgnoreCase(name)) if index >= 0
      if !source.files.exists(source.reader.read(_)(_.exists(!_.isNullAt(index))))
      file <- source.files.find(source.reader.read(_)(_.hasNext))
    } throw new UserError(
      s"table ${table.name} is partitioned by $name, but ${ReadErrors.shown(file.toPath.toString)} " +
        s"has no value for it; name a folder $name=VALUE that has the files, or the folder above it"
    )

  /** The loader neither checks a value's length nor pads it, so the files' writer must have. */
  private def requireSameLengthLimits(table: Table, incoming: StructType): Unit = {
    val written = CharVarcharUtils.getRawSchema(incoming)
    def isUnchecked(column: StructField) = CharVarcharUtils.hasCharVarchar(column.dataType) &&
      written.exists(c =>
        c.name.equalsIgnoreCase(column.name) && c.dataType.sql != column.dataType.sql
      )
    CharVarcharUtils.getRawSchema(columnsOf(table)).find(isUnchecked).foreach { column =>
      throw new UserError(
        s"column ${column.name} of ${table.name} is ${column.dataType.sql}, but these files were " +
          "not written with that type; add them with INSERT INTO in a program, which checks the lengths"
      )
    }
  }

  private def columnsOf(table: Table) = new Snapshot(table).schema

  /** The table's own schema, if new rows have its columns. The case of names may differ. */
  private[load] def schemaForAppend(table: Table, incoming: StructType): String = {
    val stored = columnsOf(table)
    if (!DataType.equalsIgnoreCaseAndNullability(stored, incoming))
      throw new UserError(
        s"table ${table.name} has the columns '${stored.toDDL}', but the files have " +
          s"'${incoming.toDDL}'; give the table's as --schema, or load without --append to replace it"
      )
    table.schemaJson
  }
}
