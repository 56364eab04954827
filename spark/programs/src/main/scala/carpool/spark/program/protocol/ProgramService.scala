package carpool.spark.program.protocol

import java.io.{ByteArrayInputStream, FileInputStream}
import java.util.UUID
import java.util.concurrent.ConcurrentHashMap
import java.util.concurrent.atomic.AtomicLong

import scala.collection.concurrent.TrieMap
import scala.collection.immutable.BitSet
import scala.collection.mutable
import scala.concurrent.{Await, Future}
import scala.concurrent.duration.Duration
import scala.jdk.CollectionConverters._
import scala.reflect.ClassTag
import scala.util.{Try, Using}

import carpool.link.Digest
import carpool.metadata.catalog.Table
import carpool.metadata.common.{Json, Names}
import carpool.metadata.jobs.{
  ApplicationSpec,
  Job,
  Output,
  PlanRevisions,
  ProgramReads,
  Redactor,
  Save,
  SparkSettings
}
import carpool.metadata.spec.StoredFile
import carpool.spark.common.Failures
import carpool.spark.output.ParquetPart
import carpool.spark.plan.{BroadcastCost, Snapshot, Stage, ToHolders}
import carpool.spark.program.protocol.Handover._
import carpool.spark.program.protocol.Request._
import carpool.spark.stream.ShippedFiles
import carpool.spark.task.{BlockSource, ChunkSource}
import com.google.common.cache.CacheBuilder
import org.apache.spark.broadcast.Broadcast
import org.apache.spark.carpool.{AttachedBroadcast, PackedValue}
import org.apache.spark.carpool.core.Internals
import org.apache.spark.scheduler.carpool.{ExecutorCall, InputMetrics}
import org.apache.spark.sql.SparkSession
import org.apache.spark.util.CollectionAccumulator

/**
 * Answers one application's requests, and remembers what the job's record needs. Thread-safe.
 *
 * @param salt part of the name of every stage that comes as code
 * @param planSalt the same for the stages that come as plans. Programs with the same one share those.
 * @param mayRepeatFunctions whether the program's own functions may run more often than on Spark
 */
final class ProgramService(
    session: SparkSession,
    host: Host,
    job: Job,
    launch: Launch,
    salt: String,
    planSalt: String = "",
    indexes: IndexSource = IndexSource.Absent,
    mayRepeatFunctions: Boolean = false
) {
  private val sc = session.sparkContext
  private val stages = new ConcurrentHashMap[Long, Stage]

  /** The stages that came as plans, with their numbers, until the program has had their news. */
  private val untoldPlans = TrieMap.empty[Stage, Long]
  private val holds = new StageHolds
  private val localData = new LocalData(ProgramService.MaxHeldBytes)
  private val stowed = TrieMap.empty[Digest, BlockSource]
  private val stowedSizes = TrieMap.empty[Digest, Long]
  private val written = mutable.SortedMap.empty[String, Published]
  private val saves = mutable.SortedMap.empty[String, Save]
  private val taskFiles = mutable.Buffer.empty[StoredFile]
  private val said = mutable.LinkedHashSet.empty[String]
  private val read = mutable.Map.empty[String, Seq[String]]
  private val ownSegmentsRead = mutable.Set.empty[String]
  private var seen = Option(ProgramReads.NONE)
  private var seenBytes = 0L

  val handover = new Handover
  private val history = new StageHistory(host, handover, stages.asScala)
  private val keyPrefix = UUID.randomUUID
  private val tenure = keyPrefix.getLeastSignificantBits
  private val recordNumbers = new AtomicLong

  /** By digest, where earlier drivers have put the output's files when they repaired them. */
  private val laterHolders = mutable.Map.empty[Digest, Seq[Int]]

  /** Every request brings all that it needs. What several stages share is kept, and sent, once. */
  private val shared = CacheBuilder.newBuilder.weakValues.build[Digest, AnyRef]()

  private val redactor = Redactor.of(job)

  private val workspaces = new SentWorkspaces(
    job.files.asScala.map(_.name).toSet,
    ExecutorChoice.keepsState(job),
    spec => send(newWorkspace(spec)),
    files => send(sourcesOf(files))
  )

  /** Its id names this run in the executors. An executor is in it once for each of its inputs. */
  val executorsWithHooks: CollectionAccumulator[String] = sc.collectionAccumulator[String]

  private val executors = new ExecutorChoice(job, executorsWithHooks.id)

  val transcript = new Transcript(host.log, redactor, keepsOutput = !ApplicationSpec.isServer(job))

  def answer(request: Request[_], call: ProgramService.Call): Answer = request match {
    case Begin => Answer(launch)
    case Define(number, spec) =>
      val stage = define(number, spec)
      stages.put(number, stage)
      holds.add(number, spec.earlier)
      Answer(host.claim(stage), Some(KeysOf(number).definition))
    case plan: DefinePlan =>
      val defined = definePlan(plan)
      Answer(defined, defined.map(_ => KeysOf(plan.number).definition))
    case AskForIndexes(demands) => Answer(indexes.serving(demands))
    case MayFoundAnIndex(demand) => Answer(indexes.mayFound(demand))
    case MayCodeWithoutFunctions(bytes) => Answer(!mayRepeatFunctions && host.mayCode(bytes))
    case Run(number, mostBytes) =>
      history.guardSideEffects(stages.get(number), call)
      action(stages.get(number))(host.run(_, mostBytes, call.cancelled))(_ => Nil)
    case Stretch(number, from) =>
      history.requireReadable(number)
      Answer(host.stretch(stages.get(number), from))
    case Stow(bytes) =>
      val (digest, source) = (Digest.of(bytes), host.stow(bytes))
      stowedSizes(digest) = bytes.length
      stowed(digest) = source
      val record = Some(source).collect { case ChunkSource(file) => Stowed(digest, file) }
      Answer((), records = record.map(s"stowed $digest" -> _).toSeq)
    case Publish(number, name) =>
      val stage = stages.get(number)
      action(stage)(host.publish(_, call.cancelled)) { files =>
        val record = Option.unless(ApplicationSpec.isServer(job)) {
          Published(name, ParquetPart.withDistinctNames(stage.schema).json, files.toList)
        }
        record.foreach(it => synchronized(written(name) = it))
        record.map(s"output $name" -> _).toSeq
      }
    case KeepTaskFiles(zip) =>
      synchronized(taskFiles += zip)
      Answer((), Some(nextKey()))
    case ReadTaskFile(executor, path, from) =>
      val stretch = ExecutorCall.to(sc, executor).run(ProgramService.stretchOf(path, from))
      Answer(Await.result(stretch, Duration.Inf))
    case MissingChunks => Answer(host.missingChunks)
    case Cancel(_) | Finish => Answer(())
    case ListSave(json) =>
      val save = Json.fromBytes(json, classOf[Save])
      synchronized(saves(save.name) = save)
      Answer((), Option.unless(ApplicationSpec.isServer(job))(s"save ${save.name}"))
    case SavesSent(totalBytes) => Answer(host.savesSent(totalBytes))
    case Withdraw(name) =>
      synchronized(Seq(written, saves).foreach(_ -= name))
      Answer(Seq(s"output $name", s"save $name").foreach(handover.drop))
    case Demote(number) =>
      Answer(demote(number), Option.when(stages.containsKey(number))(KeysOf(number).demoted))
    case Forget(number) =>
      forget(number).foreach(release)
      Answer(demote(number), Option.when(stages.containsKey(number))(KeysOf(number).forgotten))
    case ReadNothing(table, Seq()) =>
      synchronized(if (!read.contains(table)) read(table) = Nil)
      Answer((), Option.unless(ApplicationSpec.isServer(job))(s"read $table"))
    case ReadNothing(table, segmentIds) => Answer(noteRead(table, segmentIds))
    case Saw(json) =>
      synchronized {
        val key = seen.map(_ => nextKey())
        seenBytes += json.length
        seen = seen
          .filter(_ => seenBytes <= ProgramService.MaxSeenBytes)
          .map(_.plus(Json.fromBytes(json, classOf[ProgramReads])))
        Answer((), key)
      }
    case Note(text) =>
      val isNew = synchronized(said.size < ProgramService.MaxNotes && said.add(text))
      Answer((), Option.when(isNew)(nextKey()))
    case Print(bytes) =>
      Answer(transcript.printed(bytes), Option.unless(ApplicationSpec.isServer(job))(nextKey()))
  }

  /** A driver that has been replaced sees failures that the next will not, and must not pass them on. */
  def refuse(failure: Throwable): Refusal = {
    host.requireInCharge()
    noteHooks()
    Refusal.of(failure)
  }

  /** Takes one of an earlier driver's records. Give it all, in order, before any request. */
  def restore(record: AnyRef): Unit = {
    record match {
      case Print(bytes) => transcript.recallOutput(bytes)
      case plan: DefinePlan =>
        if (definePlan(plan).isEmpty) throw new NodeFault("the next driver cannot use its plans")
      case request: Request[_] =>
        answer(request, ProgramService.Call(Future.never, false, () => ()))
      case Stowed(digest, file) =>
        stowedSizes(digest) = file.bytes
        stowed(digest) = host.source(file)
      case published: Published => synchronized(written(published.name) = published)
      case Repaired(digest, holders) => synchronized(laterHolders(digest) = holders)
      case HadHooks => executorsWithHooks.add(ShippedStage.EarlierExecutors)
      case other => history.restore(other)
    }
    handover.take() // The daemon has those already.
  }

  /** Tells the next driver where these files of the output are now. */
  def noteRepaired(files: Seq[StoredFile]): Unit = for (file <- files) {
    val holders = file.holders.asScala.map(_.toInt).toList
    handover.put(s"holders ${file.digest}", Repaired(file.digest, holders))
  }

  /** Whether one of its stages was not deterministic under an earlier driver. */
  def variedEarlier: Boolean = history.variedEarlier

  /** The keys of different drivers never meet. */
  private def nextKey() = s"$keyPrefix ${recordNumbers.incrementAndGet()}"

  private def noteHooks(): Unit = if (!executorsWithHooks.isZero) handover.put("hooks", HadHooks)

  /** A stage's records go before those of the stages that it reads, whichever thread frees them. */
  private def forget(number: Long): Seq[Long] = holds.synchronized {
    val free = holds.forget(number)
    free.foreach(history.forget)
    free
  }

  def isForReference: Boolean = launch.isReference

  def notes: Seq[String] = synchronized(said.toSeq)

  /** The segments of each table, as it was last read, but for those that it saved itself. */
  def tableSegments: java.util.Map[String, java.util.List[String]] =
    synchronized {
      // Spark looks for each table that the program is about to create.
      val wasCreated = (table: String) => seen.exists(_.tables.containsKey(table))
      read
        .collect { case (table, ids) if ids.nonEmpty || !wasCreated(table) => table -> ids.asJava }
        .toMap
        .asJava
    }

  /** None if they are too large for the job's record. */
  def programReads: Option[ProgramReads] = synchronized {
    seen
      .map(_.withSegmentsThat(segment => segment.chunks.isEmpty || ownSegmentsRead(segment.id)))
      .map(_.compacted)
      .filter(Json.toBytes(_).length <= ProgramService.MaxRecordedBytes)
  }

  /** Its files have their final names: if it wrote more than once, each write has a folder. */
  def output: Output = synchronized {
    val hasFolders = written.size + saves.size > 1
    def named(name: String, file: StoredFile) = {
      val holders = laterHolders.get(file.digest).fold(file.holders)(_.map(Int.box).asJava)
      new StoredFile(name, file.digest, file.bytes, file.rows, holders)
    }
    val files = written.values.toSeq.flatMap { case Published(name, _, parts) =>
      parts.map(part => named((if (hasFolders) s"$name/" else "") + part.name, part))
    } ++ taskFiles.zipWithIndex.map { case (zip, at) =>
      named(s"${ApplicationSpec.TASK_FILES}${at + 1}.zip", zip)
    }
    val schema = written.values.headOption.filterNot(_ => hasFolders).map(_.schemaJson)
    new Output(launch.run, files.asJava, schema.orNull, java.util.Map.of())
      .withSaves(saves.values.map(it => if (hasFolders) it.inItsOwnFolder else it).toSeq.asJava)
      .withProgramRevision(PlanRevisions.OF_PROGRAMS)
  }

  /** Call it once the application has ended. */
  def close(): Unit = {
    localData.close()
    // Otherwise executors keep the program's broadcasts until the driver next collects its garbage.
    if (!sc.isStopped) shared.asMap.values.forEach {
      case sent: Broadcast[_] => sent.unpersist(false)
      case _ =>
    }
    workspaces.clear()
  }

  private def demote(number: Long): Unit = Option(stages.get(number)).foreach(host.demote)

  private def release(number: Long): Unit =
    for (stage <- Option(stages.remove(number))) {
      untoldPlans -= stage
      host.release(stage)
      Some(stage).collect { case code: ShippedStage => localData.release(code.shippedId) }
    }

  /** @param recordsOf gives those that go with the action's result */
  private def action[A](stage: Stage)(run: Stage => A)(
      recordsOf: A => Seq[(String, AnyRef)]
  ): Answer = {
    history.requireStatics(stage)
    val outcome = Try(run(stage))
    history.requireStatics(stage)
    outcome.fold(
      failedAction(stage, _),
      { value =>
        val news = takeNews(stage.lineage)
        val done = Done(value, news, Json.toBytes(host.takeCost(stage)))
        noteHooks()
        Answer(done, records = recordsOf(value) ++ told(news))
      }
    )
  }

  /** As in Spark, what the tasks that had finished have added to accumulators counts. */
  private def failedAction(last: Stage, failure: Throwable): Answer = {
    val refusal = refuse(failure)
    // A host whose job has ended answers nothing more, and that must not hide the failure.
    Try {
      val (finished, others) = last.lineage.partition(host.finishedRows(last.lineage).contains)
      val partial = others.collect {
        case code: ShippedStage if !history.wasTold(code.number) => code
      }
      val news = takeNews(finished)
      noteHooks()
      val updates = partial.map(it => it.number -> it.takeUpdatesSoFar()).filter(_._2.nonEmpty)
      val counted = partial.filter(_.countedInputs.nonEmpty).map { it =>
        KeysOf(it.number).counted -> Counted(it.number, it.countedInputs.toList)
      }
      Answer(refusal.copy(news = news, updates = updates), records = told(news) ++ counted)
    }.getOrElse(Answer(refusal))
  }

  /** Of stages that have finished, as far as the program has not had them. */
  private def takeNews(finished: Seq[Stage]): Seq[StageNews] = {
    val news = finished.flatMap {
      case code: ShippedStage => code.takeNews(host.memos(code))
      case plan => untoldPlans.remove(plan).map(StageNews(_, metricsOf(plan), updates = Nil))
    }
    history.noteFinished(finished)
    news.filterNot(it => history.wasTold(it.number))
  }

  private def told(news: Seq[StageNews]) = news.map(it => KeysOf(it.number).told -> Told(it.number))

  /**
   * Another job or an earlier night may have run the tasks of a plan. So each input is said to have
   * read its chunks, and to have taken an equal part of the stage's time.
   */
  private def metricsOf(plan: Stage): Seq[(Int, Array[Byte])] = {
    val inputs = plan.chunksRead
    val cpuNanos = (host.cpuSeconds(plan) * 1e9 / inputs.size.max(1)).round
    inputs.zipWithIndex.map { case (chunks, index) =>
      index -> InputMetrics
        .ofScan(chunks.map(_.rows).sum, chunks.map(_.bytes).sum, cpuNanos)
        .encoded
    }
  }

  private def tableOf(json: Array[Byte]): Snapshot = {
    val snapshot =
      once("table", json)(new Snapshot(host.view(Json.fromBytes(json, classOf[Table]))))
    noteRead(snapshot.table.name, snapshot.segmentIds)
    snapshot
  }

  private def definePlan(request: DefinePlan): Option[DefinedPlan] = {
    val DefinePlan(number, portable, tables, earlier) = request
    val opened = Try {
      val own = once(s"session ${portable.settings}")(portable.newSession(session))
      portable.open(own, tables.map(tableOf), earlier.map(stages.get), planSalt)
    }
    for (failure <- opened.failed)
      host.log(redactor.redact(s"a stage is neither shared nor kept: ${Failures.explain(failure)}"))
    opened.toOption.map { stage =>
      holds.add(number, earlier)
      stages.put(number, stage)
      untoldPlans(stage) = number
      val isSorted =
        if (portable.wantsSortedRuns) host.claimSorted(stage) else { host.claim(stage); false }
      DefinedPlan(stage.id, stage.chunksRead.size, isSorted)
    }
  }

  private def define(number: Long, spec: StageSpec): ShippedStage = {
    val tables = spec.tables.map(tableOf)
    val values = spec.broadcasts.map {
      case Value.Enclosed(bytes) => once("value", bytes)(sc.broadcast(PackedValue.enclosing(bytes)))
      case Value.Stowed(all) => once(s"$all")(sc.broadcast(new PackedValue(all.map(stowed))))
    }
    val costs = spec.broadcasts.zip(values).map { case (value, broadcast) =>
      val stowedBytes = value match {
        case Value.Stowed(all) => all.map(stowedSizes).sum
        case _ => 0L
      }
      once(s"cost ${broadcast.id}")(new BroadcastCost(Internals.sentBytes(broadcast) + stowedBytes))
    }
    val sent = workspaces.of(spec)
    val need =
      executors.of(ExecutorChoice.factsOf(spec), sent.workspace.id).filterNot(_ => isForReference)
    val earlier = spec.earlier.map(number => number -> stages.get(number)).toMap
    val keys = spec.broadcasts.map(value => AttachedBroadcast.keyOf(value.digests))
    val inherited =
      earlier.values.collect { case code: ShippedStage => code.heldValues }.flatten.toMap
    val held = localData.hold(spec.id, Vector(spec.code, spec.router) ++ spec.inputs.map(_.split))
    val packed = ShippedStage.Packed(held(0), held(1), held.drop(2))
    val rest = spec.copy(
      code = Array.emptyByteArray,
      router = Array.emptyByteArray,
      inputs = spec.inputs.map(_.copy(split = Array.emptyByteArray)),
      tables = Nil,
      reply = None,
      broadcasts = Nil,
      addedFiles = Map.empty,
      settings = Nil
    )
    session.withActive(
      new ShippedStage(
        sc,
        number,
        rest,
        packed,
        tables,
        earlier,
        Cargo(
          sent.workspace,
          sent.additions,
          inherited ++ keys.zip(values),
          executorsWithHooks,
          Cargo.Place.of(need),
          spec.login
        ),
        need,
        costs,
        saltOf(spec),
        Option.when(spec.mayReadTheDate)(Digest.of(launch.functionSalt.getBytes).low),
        tenure,
        spec.reply.map { reply =>
          val tables = reply.tables.map { case (json, places) =>
            tableOf(json).only(places.to(BitSet))
          }
          ToHolders.shipped(tables, reply.isLast)
        },
        ShippedStage.Repeats(
          mayRepeatFunctions,
          spec.settings.exists { case (key, value) =>
            key == SparkSettings.SPECULATION && value.trim.equalsIgnoreCase("true")
          },
          spec.settings.collectFirst { case (SparkSettings.MAX_TASK_FAILURES, value) =>
            value.trim.toIntOption.filter(_ > 0).getOrElse {
              throw SparkSettings.refusal(SparkSettings.MAX_TASK_FAILURES, "it must be 1 or more")
            }
          }
        )
      )
    )
  }

  private def newWorkspace(spec: StageSpec): Workspace = new Workspace(
    ShippedFiles(
      job.files.asScala.toSeq,
      file =>
        if (isForReference) host.source(file) else ProgramService.cached(file, host.source(file))
    ),
    spec.nodeJars,
    sourcesOf(spec.addedFiles),
    spec.settings,
    ApplicationSpec.of(job).python,
    redactor
  )

  private def sourcesOf(files: Map[String, Value]): Workspace.Added = files.transform {
    case (_, Value.Enclosed(bytes)) => Seq(ProgramService.sourceOf(bytes))
    case (_, Value.Stowed(all)) => all.map(stowed)
  }

  private def send[T: ClassTag](value: T): Broadcast[T] = {
    val sent = sc.broadcast(value)
    once(s"files ${sent.id}")(sent)
  }

  private def noteRead(table: String, segmentIds: Seq[String]): Unit = synchronized {
    val (own, others) = segmentIds.partition(launch.owns)
    if (!ApplicationSpec.isServer(job)) ownSegmentsRead ++= own
    // A job on a lake has no reference, and may read thousands of its cached partitions.
    if (others.nonEmpty && !table.startsWith(Names.LAKE_CACHE_PREFIX)) read(table) = others
    if (!ApplicationSpec.isServer(job) && !table.startsWith(Names.LAKE_CACHE_PREFIX)) {
      val version = Digest.of(segmentIds.mkString(" ").getBytes)
      if (segmentIds.nonEmpty)
        handover.put(s"read $table $version", ReadNothing(table, segmentIds.toList))
    }
  }

  /**
   * An action's tasks may write, and each try of the program needs all of those writes. A stage that
   * writes files has no memos to tell whether it has read the date.
   */
  private def saltOf(spec: StageSpec): String =
    if (spec.isAction) s"$salt ${launch.run}"
    else if (spec.holdsFunctions || spec.mayReadTheDate && spec.partitions == 0)
      s"$salt ${launch.functionSalt}"
    else salt

  private def once[T <: AnyRef](kind: String, parts: Array[Byte]*)(make: => T): T = {
    val key = Digest.hasher().putString(kind)
    parts.foreach(part => key.putDigest(Digest.of(part)))
    shared.get(key.finish(), () => make).asInstanceOf[T]
  }
}

object ProgramService {

  /**
   * @param hadBegun whether an earlier driver had called `markBegun` for this very request
   * @param markBegun blocks until every later driver will know of it
   */
  final case class Call(cancelled: Future[Unit], hadBegun: Boolean, markBegun: () => Unit)

  private val MaxNotes = 20
  private val MaxSeenBytes = 16 << 20
  private val MaxRecordedBytes = 256 << 10
  private val MaxHeldBytes = Runtime.getRuntime.maxMemory / 8

  /** In the cache of the node that opens it. */
  private def cached(file: StoredFile, origin: BlockSource): BlockSource =
    () => ShippedFileCache.ofThisNode.source(file, origin).open()

  private def stretchOf(path: String, from: Long): () => Array[Byte] = () =>
    Using.resource(new FileInputStream(path)) { in =>
      in.skipNBytes(from)
      in.readNBytes(StretchBytes)
    }

  private def sourceOf(bytes: Array[Byte]): BlockSource = () => new ByteArrayInputStream(bytes)
}
