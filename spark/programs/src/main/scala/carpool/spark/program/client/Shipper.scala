package carpool.spark.program.client

import carpool.spark.security.JobLogin
import java.lang.ref.Cleaner
import java.nio.file.{Files, Path}
import java.util.UUID
import java.util.concurrent.atomic.AtomicLong

import scala.collection.mutable
import scala.jdk.CollectionConverters._

import carpool.link.Digest
import carpool.metadata.common.{Json, UserError}
import carpool.metadata.jobs.{ApplicationSpec, Job, SparkSettings}
import carpool.shuffle.tasks.Reruns
import carpool.spark.plan.{Snapshot, Stage, ToHolders}
import carpool.spark.plan.portable.PortableStage
import carpool.spark.plan.rules.TodaysDate
import carpool.spark.program.client.reads.OutsideFiles
import carpool.spark.program.compat.{LocalProperties, ProgramSettings}
import carpool.spark.program.protocol.{
  Code,
  DefinedPlan,
  InputSpec,
  Read,
  Records,
  ReplySpec,
  Request,
  ShippedStage,
  SplitWithFiles,
  StageSpec,
  Value
}
import carpool.spark.program.sinks.KeptFiles
import carpool.spark.task.Router
import org.apache.spark.{ShuffleDependency, SparkContext}
import org.apache.spark.carpool.{AddedFiles, LocalInputs, Packer, PythonZone}
import org.apache.spark.carpool.core.Internals
import org.apache.spark.rdd.RDD
import org.apache.spark.scheduler.carpool.ShownStage
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.SparkPartitionID
import org.apache.spark.sql.internal.SQLConf
import org.apache.spark.sql.types.StructType

/**
 * A stage that the host knows. It keeps the data until this is closed, or is garbage. Until then it
 * may have to compute some again, from `earlier` and `tables`.
 *
 * @param isSorted whether code that cannot tell the order should read its partitions sorted
 */
private final class Shipped(
    val number: Long,
    val id: Digest,
    val partitions: Int,
    @volatile private var earlier: Seq[Shipped],
    @volatile private var tables: Seq[Snapshot],
    val shown: ShownStage,
    host: HostLine,
    val isSorted: Boolean = false
) extends AutoCloseable {
  private val forgetting = Shipped.forgetAfter(this, number, host)

  override def close(): Unit = forgetting.clean()

  /** For a checkpoint that has been computed. The host can still compute it again, from the tables. */
  def forgetEarlierStages(): Unit = if (shown.hasEnded && earlier.nonEmpty) {
    tables = lineageWhile(_ => true).flatMap(_.tables).distinct
    earlier = Nil
  }

  /** See [[Request.Demote]]. */
  lazy val demote: Unit = host(Request.Demote(number))

  /** Those of this stage and all before it whose tasks the program's listeners have yet to hear of. */
  def pending: Seq[Shipped] = lineageWhile(!_.shown.hasEnded)

  private def lineageWhile(isWanted: Shipped => Boolean): Seq[Shipped] = {
    val (found, todo) = (mutable.LinkedHashSet.empty[Shipped], mutable.Queue(this))
    while (todo.nonEmpty) {
      val stage = todo.dequeue()
      if (isWanted(stage) && found.add(stage)) todo ++= stage.earlier
    }
    found.toSeq.sortBy(_.number)
  }
}

private object Shipped {
  private val cleaner = Cleaner.create()

  private def forgetAfter(owner: AnyRef, number: Long, host: HostLine) =
    cleaner.register(owner, () => host(Request.Forget(number)))
}

/** Packs stages and hands them to the host, after all those that they read. Thread-safe. */
private final class Shipper(host: HostLine, job: Job, standIns: () => RDD[_] => Option[StandIn]) {
  private val numbers = new AtomicLong
  private val shuffles = new java.util.WeakHashMap[ShuffleDependency[_, _, _], Shipped]
  private val stowed = mutable.Set.empty[Digest]
  private val caches = new java.util.WeakHashMap[RDD[_], CachedRDD[_]]

  private val contexts = mutable.Map.empty[String, Int]

  /** Those whose own stage is being shipped, and must compute them. */
  private val filling = mutable.Set.empty[Int]

  private val heldStandIns = ThreadLocal.withInitial(() => Option.empty[RDD[_] => Option[StandIn]])

  /**
   * For rows that several stages read, each some partitions. [[ChangedFiles]] have their rows in other
   * partitions than their table has, so those stages must agree on which of the two they read.
   */
  final class OneVersionOfFiles {
    private val standIn = standIns()

    /** Holds for the stages that this thread ships meanwhile. */
    def apply[T](body: => T): T = {
      val outer = heldStandIns.get
      heldStandIns.set(Some(standIn))
      try body
      finally heldStandIns.set(outer)
    }
  }

  /** Whether this thread is within a [[OneVersionOfFiles]]. */
  def holdsAVersion: Boolean = heldStandIns.get.nonEmpty

  /**
   * Its id is a digest of all that its tasks will see, so a later attempt finds its map outputs.
   *
   * @param salt keeps it apart from stages that are otherwise the same
   * @param reruns decides, once the code is packed, when a task may be repeated
   * @param holdsFunctions see [[carpool.spark.plan.rules.UserFunctions]]. Any RDD of the program's does.
   */
  def ship(
      title: String,
      bound: Stage.Bound,
      schema: StructType,
      isDeterministic: Boolean = true,
      salt: String = "",
      reruns: Packer => Reruns = _ => Reruns.FREELY,
      holdsFunctions: Boolean = true,
      isSpreadOnPurpose: Boolean = true,
      reply: Option[ToHolders] = None
  ): Shipped = {
    if (Internals.isBarrier(bound.rows))
      throw new UserError(
        "Carpool does not run barrier stages, since it does not start a stage's tasks together"
      )
    tidyCaches()
    val standIn = heldStandIns.get.getOrElse(standIns())
    val lineage = new Lineage(bound.rows, shuffle, cache, locate, standIn)
    val wanted = lineage.reads.flatten
    val tables = wanted.collect { case chunk: Wanted.Chunk => chunk.table }.distinct
    val earlier = wanted.collect { case partition: Wanted.Partition => partition.stage }.distinct
    val pack = new Packer(
      rdd => cache(rdd).orElse(standIn(rdd).map(_.reader)),
      PythonZone.current(bound.rows.context)
    )
    val (files, ownFiles) = localInputs(lineage, standIn)
    val splits = bound.rows.partitions.toIndexedSeq.lazyZip(ownFiles).map(SplitWithFiles)
    val inputs = splits.lazyZip(lineage.reads).map { (split, reads) =>
      val named = reads.map {
        case c: Wanted.Chunk =>
          c.key -> Read.Chunk(tables.indexOf(c.table), c.file.name, c.file.digest)
        case p: Wanted.Partition =>
          p.key -> Read.Partition(p.stage.number, p.partition, p.sortedBy.toList)
      }
      InputSpec(pack(split), named.toMap)
    }
    val settings = SparkSession.getActiveSession.orElse(SparkSession.getDefaultSession)
    val properties = LocalProperties.of(bound.rows.context)
    val taskSettings = settings.toSeq.flatMap(Shipper.settingsOf) ++ properties.own
    val isAction = bound.rows.isInstanceOf[ResultRDD[_, _]]
    val code = pack(Code(bound.rows, taskSettings, files, KeptFiles.request.filter(_ => isAction)))
    val router = pack(bound.router)
    val contextSettings = ProgramSettings.forTasks(bound.rows.context.getConf.getAll.toSeq)
    val added = handFiles(AddedFiles.of(bound.rows.context))
    val session = AddedFiles.isolatedSession(bound.rows.context)

    val id = Digest.hasher().putDigest(pack.digest).putString(salt).putString(schema.json)
    // Only their RDDs' ids tell two shuffles of the same code apart, and each context counts anew.
    id.putLong(numberOf(bound.rows.context).toLong)
    id.putLong(
      ShippedStage.MemoHeaderBytes.toLong
    ) // Each map output begins its memo with that many.
    earlier.foreach(stage => id.putDigest(stage.id))
    JobLogin.current.foreach(login => id.putString(login.tokens.principal))
    job.files.forEach(file => id.putString(file.name).putDigest(file.digest))
    val nodeJars = Application.current.workspace.nodeJars
    nodeJars.jars.foreach(jar => id.putString(jar.name).putDigest(jar.digest))
    added.foreach { case (name, value) => value.digests.foreach(id.putString(name).putDigest) }
    if (holdsFunctions || pack.holdsUserCode) {
      for ((key, value) <- contextSettings if !ProgramSettings.Labels(key))
        id.putString(key).putString(value)
      session.foreach(id.putString)
    }
    if (pack.holdsOwnFunctions) {
      id.putString(bound.rows.context.appName)
      for ((key, value) <- properties.chosenLabels) id.putString(key).putString(value)
    }
    // Outside data may have changed, unless its versions say otherwise.
    lineage.outsideRdds.foreach { rdd =>
      val mayBeReused =
        Application.current.launch.mandate.nonEmpty && !isAction && !ApplicationSpec.isServer(job)
      val version = Option.when(mayBeReused)(OutsideFiles.versionOf(rdd)).flatten
      id.putString(version.fold(s"${UUID.randomUUID}")(_.hex))
    }
    lineage.outsideSources.foreach { kind =>
      host(Request.Note(s"the nodes read its $kind from outside the pool, so that was not coded"))
    }

    val shown = new ShownStage(bound.rows.context, title, inputs.size, earlier.map(_.shown))
    val shipped =
      new Shipped(
        numbers.incrementAndGet(),
        id.finish(),
        bound.router.partitions,
        earlier,
        tables,
        shown,
        host
      )
    val spec = StageSpec(
      shipped.id,
      title,
      schema.json,
      bound.router.partitions,
      isDeterministic,
      isAction,
      holdsFunctions || lineage.outsideRdds.nonEmpty,
      pack.holdsUserCode,
      pack.jvmState,
      TodaysDate.mayBeInAStage,
      reruns(pack),
      code,
      router,
      inputs,
      tables.map(jsonOf),
      earlier.map(_.number),
      pack.broadcasts.map(hand),
      pack.accumulators,
      added.toMap,
      nodeJars,
      contextSettings,
      bound.rows.context.applicationId + session.mkString,
      properties.labels,
      isSpreadOnPurpose,
      keepsPartitions = bound.router == Router.ByExpression(inputs.size, SparkPartitionID()),
      reply.map { case ToHolders(_, ToHolders.Chunks(tables), isLast) =>
        ReplySpec(tables.map(table => jsonOf(table) -> table.places.toList).toList, isLast)
      },
      pack.hasOwnAccumulators,
      JobLogin.current,
      pack.holdsOwnFunctions
    )
    host(Request.Define(shipped.number, spec))
    shipped
  }

  /** None if the host cannot use the plan. See [[Request.DefinePlan]]. */
  def shipPlan(
      stage: Stage,
      packed: PortableStage.Packed,
      earlier: Seq[Shipped]
  ): Option[Shipped] = {
    val number = numbers.incrementAndGet()
    val tables = packed.tables.map(jsonOf)
    host(Request.DefinePlan(number, packed.stage, tables, earlier.map(_.number))).map {
      case DefinedPlan(id, inputs, isSorted) =>
        val context = stage.plan.session.sparkContext
        val shown = new ShownStage(context, s"$stage", inputs, earlier.map(_.shown))
        new Shipped(number, id, stage.partitions, earlier, packed.tables, shown, host, isSorted)
    }
  }

  private def jsonOf(table: Snapshot) = Json.toBytes(Application.current.tables.located(table))

  /** A stage whose partitions are those of `rows`. */
  def keep(
      title: String,
      rows: RDD[InternalRow],
      schema: StructType,
      isDeterministic: Boolean = true,
      holdsFunctions: Boolean = true
  ): Shipped = {
    val all = Stage.withAnInput(rows)
    val router = Router.ByExpression(all.getNumPartitions, SparkPartitionID())
    ship(title, Stage.Bound(all, router), schema, isDeterministic, holdsFunctions = holdsFunctions)
  }

  private def localInputs(lineage: Lineage, standIn: RDD[_] => Option[StandIn]) = {
    def hosts = Application.current.pool.spec.nodes.asScala.map(_.host).distinct
    if (lineage.outsideRdds.isEmpty || hosts.size < 2)
      (LocalInputs(Nil), lineage.reads.map(_ => Nil))
    else {
      val changed = lineage.outsideRdds
        .flatMap(rdd => standIn(rdd).collect { case files: ChangedFiles => rdd.id -> files })
        .toMap
      val rdds = lineage.outsideRdds.map(rdd => changed.get(rdd.id).fold[RDD[_]](rdd)(_.files))
      val reads = lineage.outsideReads.map(_.flatMap { case read @ (rdd, index) =>
        changed.get(rdd.id).fold(Seq(read))(it => it.groupOf(index).map(it.files -> _))
      })
      LocalInputs.of(rdds, reads)
    }
  }

  /** Its place among the program's contexts, which is the same in every try. */
  private def numberOf(context: SparkContext): Int =
    contexts.synchronized(contexts.getOrElseUpdate(context.applicationId, contexts.size))

  /** As in Spark, a shuffle runs once however many actions read it. */
  private def shuffle(dependency: ShuffleDependency[_, _, _]): Shipped = shuffles.synchronized {
    Option(shuffles.get(dependency)).getOrElse {
      val partitions = dependency.partitioner.numPartitions
      val rows = Records.of(dependency.asInstanceOf[ShuffleDependency[Any, Any, Any]])
      val bound = Stage.Bound(Stage.withAnInput(rows), Records.router(partitions))
      val shipped = ship(s"RDD shuffle ${dependency.shuffleId}", bound, Records.Schema)
      shuffles.put(dependency, shipped)
      shipped
    }
  }

  /** Under the same lock as the shuffles, since each may ship the other. */
  private def cache(rdd: RDD[_]): Option[CachedRDD[_]] = shuffles.synchronized {
    val id = rdd.id
    if (filling(id)) None
    else {
      if (Internals.isKept(rdd) && !caches.containsKey(rdd)) {
        val withOneVersion = new OneVersionOfFiles
        val reader = CachedRDD.of(rdd) { rows =>
          filling += id
          try withOneVersion(keep(s"cached RDD $id", rows, Records.Schema))
          finally filling -= id
        }
        caches.put(rdd, reader)
        PythonZone.noteComputed(rdd)
      }
      val reader = Option[CachedRDD[_]](caches.get(rdd))
      // Spark is about to forget how a checkpoint's partitions are computed.
      for (it <- reader if Internals.isCheckpoint(rdd) && !it.kept.isFull)
        it.kept.locate(rdd.partitions.indices)
      reader
    }
  }

  private def locate(cache: Cache, partitions: Seq[Int]): Seq[Wanted.Partition] =
    shuffles.synchronized(cache.locate(partitions))

  /** A checkpoint outlasts `unpersist`. Spark would delete a local one, so the nodes may evict that. */
  private def tidyCaches(): Unit = shuffles.synchronized {
    for (
      (rdd, reader) <- caches.asScala if Internals.isCheckpoint(rdd); stage <- reader.kept.stages
    ) {
      stage.forgetEarlierStages()
      if (Internals.isUnpersistedLocalCheckpoint(rdd)) stage.demote
    }
    caches.asScala.filterInPlace((rdd, kept) =>
      Internals.isCheckpoint(rdd) || !kept.isUnpersisted()
    )
  }

  /** A large value goes to the nodes' stores, so that the host need not hold it. */
  private def hand(value: Seq[Array[Byte]]): Value =
    if (value.head.length <= Shipper.MaxEnclosedBytes) Value.Enclosed(value.head)
    else Value.Stowed(value.map(stow))

  /** The smallest go with the request, and those for which it has no room to the nodes' stores. */
  private def handFiles(files: Seq[(String, Path)]): Seq[(String, Value)] = {
    var room = Shipper.MaxEnclosedFileBytes
    files.sortBy(file => if (file._1.endsWith("/")) 0 else Files.size(file._2)).map {
      case (folder, _) if folder.endsWith("/") => folder -> Value.Enclosed(Array.emptyByteArray)
      case (name, file) =>
        room -= Files.size(file)
        name -> AddedFiles.read(file) { in =>
          val stretches = Iterator.continually(in.readNBytes(Request.StretchBytes))
          if (room >= 0) Value.Enclosed(in.readAllBytes())
          else Value.Stowed(stretches.takeWhile(_.nonEmpty).map(stow).toVector)
        }
    }
  }

  private def stow(stretch: Array[Byte]): Digest = stowed.synchronized {
    val digest = Digest.of(stretch)
    if (!stowed(digest)) host(Request.Stow(stretch))
    // The nodes keep it for a server only while the query lasts.
    if (!ApplicationSpec.isServer(job)) stowed += digest
    digest
  }
}

private object Shipper {
  private val MaxEnclosedBytes = 16 << 20
  private val MaxEnclosedFileBytes = 64L << 20

  /** Those that could change a task's rows. */
  def settingsOf(session: SparkSession): Seq[(String, String)] =
    session.conf.getAll.toSeq.sorted.filter { case (key, _) =>
      key.startsWith("spark.sql.") && !SQLConf.isStaticConfigKey(key) ||
      key == SparkSettings.JVM_TIME_ZONE
    }
}
