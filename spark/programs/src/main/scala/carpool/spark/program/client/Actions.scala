package carpool.spark.program.client

import java.io.{ByteArrayInputStream, InputStream, SequenceInputStream}
import java.nio.file.Path
import java.util.concurrent.atomic.{AtomicInteger, AtomicLong}

import scala.jdk.CollectionConverters._
import scala.util.Using

import carpool.link.Digest
import carpool.metadata.common.Json
import carpool.metadata.metrics.ActionCost
import carpool.metadata.spec.StoredFile
import carpool.spark.plan.{Binder, RunOrder, Stage, ToHolders}
import carpool.spark.plan.jobs.PlanRules
import carpool.spark.plan.portable.PortableStage
import carpool.spark.plan.rules.UserFunctions
import carpool.spark.program.client.Actions.Query
import carpool.spark.program.client.FileTables.Changes
import carpool.spark.program.client.reads.{Locally, PartialReads}
import carpool.spark.program.compat.{LocalProperties, ProgramSettings, SideEffects}
import carpool.spark.program.protocol.{Done, Records, Request, StageNews, Update}
import carpool.spark.task.{BlockSource, Router, RowsBroadcast, Sampler}
import org.apache.spark.{SparkContext, TaskContext}
import org.apache.spark.carpool.AddedFiles
import org.apache.spark.carpool.core.Internals
import org.apache.spark.rdd.RDD
import org.apache.spark.scheduler.carpool.RunningAction
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.internal.SQLConf

/** Has the host run what the program asks for. Thread-safe. */
private final class Actions(application: Application) extends Internals.Elsewhere {
  import application.{holdingFiles, host, shipper, workspace}

  private val count = new AtomicLong
  private val partialReads = new PartialReads(() => new shipper.OneVersionOfFiles)

  /** The latest queries' shuffles, for later queries that have the same. */
  private val recent = java.util.Collections.synchronizedMap(
    new java.util.LinkedHashMap[Actions.Key, Shipped](16, 0.75f, true) {
      override def removeEldestEntry(eldest: java.util.Map.Entry[Actions.Key, Shipped]): Boolean =
        size > Actions.MaxRecentStages
    }
  )

  private val running = new AtomicInteger
  @volatile private var lastUseNanos = Option.empty[Long]

  /**
   * For a notebook's server, which may be idle for days. The nodes cannot evict a stage that it holds,
   * and it lets go of one only once that is garbage.
   */
  def forgetStagesIfIdle(): Unit = {
    val hasBecomeIdle = recent.synchronized {
      val isIdle =
        running.get == 0 && lastUseNanos.exists(System.nanoTime() - _ > Actions.IdleNanos)
      if (isIdle) {
        lastUseNanos = None
        recent.clear()
      }
      isIdle
    }
    if (hasBecomeIdle) {
      System.gc()
      application.fileTables.dropEarlierVersions()
    }
  }

  private def busy[T](body: => T): T = {
    recent.synchronized(running.incrementAndGet())
    try body
    finally {
      lastUseNanos = Some(System.nanoTime())
      running.decrementAndGet()
    }
  }

  private def asAction[T](context: SparkContext)(body: RunningAction => T): T =
    busy(RunningAction.in(context)(body))

  /** Every action ends here, on an RDD or a DataFrame. Its results are one more stage's rows. */
  override def run[T, U](
      rdd: RDD[T],
      function: (TaskContext, Iterator[T]) => U,
      partitions: Seq[Int],
      title: String,
      onStart: Int => Unit
  ): Option[Iterator[U]] =
    Option.when(partitions.nonEmpty && !Locally.isOn)(holdingFiles(asAction(rdd.context) { action =>
      onStart(action.jobId)
      requireIntactFiles()
      val bound = Stage.Bound(new ResultRDD(rdd, function, partitions), Router.InTurn(1))
      var isForeach = false // This is known only once the action's functions are packed.
      // It may be there for its side effects, so it runs even if the same action ran before.
      def ship() = shipper.ship(
        Actions.brief(title),
        bound,
        Records.Schema,
        salt = s"${count.incrementAndGet()}",
        reruns = { packer =>
          isForeach = SideEffects.isForeach(title, packer.holdsForeach)
          SideEffects.rerunsOfAction(isForeach)
        }
      )
      val stage =
        if (shipper.holdsAVersion || partitions.size == rdd.getNumPartitions) ship()
        else partialReads.versionFor(rdd, partitions)(ship())
      Using.resource(stage) { _ =>
        val mostBytes = Internals.mostResultBytes(rdd.context)
        if (isForeach && application.launch.isReplayOnPod) SideEffects.refuseInReplay(title)
        val bytes = SideEffects.recorded(isForeach, Actions.brief(title)) {
          perform(Request.Run(stage.number, mostBytes), stage, action)
        }
        ResultRDD.read[U](blocksOf(stage, bytes), mostBytes)
      }
    }))

  /**
   * Writes a query's rows as Parquet files of the job's output.
   *
   * @param countsRows whether the program's listeners should hear that they were written
   */
  def publish(last: Stage, name: String, countsRows: Boolean): Seq[StoredFile] =
    asAction(last.plan.session.sparkContext) { action =>
      requireIntactFiles()
      Using.resource(withSpareIds(last)(ship(last, queryOf(last)))) { stage =>
        val files =
          perform(Request.Publish(stage.number, name), stage, action, isOutput = countsRows)
        action.throwIfCancelled() // The write has yet to deliver them.
        files
      }
    }

  /** What the program has read from its own files must not be written if they are damaged. */
  private def requireIntactFiles(): Unit = workspace.verify()

  /**
   * Holds a query's rows, once something reads them.
   *
   * @param hasOwnSettings or else, as in Spark, its tasks get those of the action that first reads them
   */
  def keep(last: Stage, hasOwnSettings: Boolean, isWhole: () => Boolean): Cache = {
    val title = s"$last".replaceFirst("files$", "cache")
    def session =
      SparkSession.getActiveSession.filterNot(_ => hasOwnSettings).getOrElse(last.plan.session)
    // Generated code reads some settings as it is made.
    val rows =
      if (hasOwnSettings) bind(last).rows
      else SQLConf.withExistingConf(session.sessionState.conf)(bind(last).rows)
    val withOneVersion = new shipper.OneVersionOfFiles
    def ship(chosen: Seq[Int]) = session.withActive {
      val some = Cache.only(rows, chosen)
      withOneVersion {
        shipper.keep(title, some, last.schema, last.isDeterministic, UserFunctions.areIn(last))
      }
    }
    new Cache(s"cached frame ${rows.id}", rows.getNumPartitions, ship, isWhole)
  }

  /** For actions that each read some partitions of the same rows. */
  def withOneVersionOfFiles[T](actions: => T): T = new shipper.OneVersionOfFiles().apply(actions)

  /** Ships the stages that this one reads, and runs those whose rows its code must contain. */
  def bind(stage: Stage): Stage.Bound = busy(withSpareIds(stage)(bind(stage, queryOf(stage))))

  /** Runs a stage of one partition, and gives its blocks. */
  def fetch(from: Stage): Array[Byte] = fetch(from, queryOf(from))

  /** A plan takes none of the context's ids, whereas the code that the reference has for it does. */
  private def withSpareIds[T](last: Stage)(shipping: => T): T =
    Internals.withSpareIds(last.plan.session.sparkContext)(shipping)

  /** A stage's id says what its files held when its query was planned, which may be long ago. */
  private def queryOf(last: Stage): Query =
    Query(last, application.fileTables.changesTo(last.lineage.flatMap(_.scans).map(_.snapshot)))

  private def bind(stage: Stage, query: Query): Stage.Bound = stage.bind(new Binder {
    override def rules = PlanRules
    private val earlier = stage.inputs.map(input => input.id -> shipped(input, query)).toMap
    private val tables =
      stage.scans.flatMap(s => s.snapshot.chunks.map(_ -> s.snapshot)).toMap

    /** Only this process has the reader's plan, so it is the one to tell whether order matters. */
    private val sortedBy = stage.inputs.map { input =>
      val order = new RunOrder(input)
      val isSorted = earlier(input.id).isSorted && order.isHarmlessTo(stage)
      input.id -> (if (isSorted) order.columns else Nil)
    }.toMap

    reportEmptyScans(stage)

    override def chunk(file: StoredFile): BlockSource =
      new Wanted.Chunk(s"chunk ${file.digest}", tables(file), file)

    override def partition(from: Stage, partition: Int): BlockSource =
      Wanted.partition(earlier(from.id), partition, sortedBy(from.id))

    override def fetch(from: Stage): Array[Byte] = Actions.this.fetch(from, query)
  })

  /** The host knows of the other tables from their chunks. */
  private def reportEmptyScans(stage: Stage): Unit =
    for (snapshot <- stage.scans.map(_.snapshot) if snapshot.chunks.isEmpty)
      host(Request.ReadNothing(snapshot.table.name, snapshot.segmentIds.toList))

  private def fetch(from: Stage, query: Query): Array[Byte] = gathered(from, query) {
    (stage, bytes) =>
      RowsBroadcast.requireSmall(bytes)
      blocksOf(stage, bytes).readAllBytes()
  }

  /** Runs a stage of one partition. `use` is given the size of its blocks. */
  private def gathered[T](from: Stage, query: Query)(use: (Shipped, Long) => T): T =
    asAction(from.plan.session.sparkContext) { action =>
      val stage = shipped(from, query)
      // A sample's rows are all computed again by the stage that is sampled.
      val isSample = from.plan.isInstanceOf[Sampler]
      use(
        stage,
        holdingFiles(perform(Request.Run(stage.number), stage, action, isRehearsal = isSample))
      )
    }

  private def shipped(stage: Stage, query: Query): Shipped = {
    val sc = stage.plan.session.sparkContext
    val session =
      AddedFiles.isolatedSession(sc).filter(_ => stage.lineage.exists(UserFunctions.areIn))
    val key = (stage.id, LocalProperties.of(sc).own, AddedFiles.of(sc), query.changes, session)
    // A long query outlasts `recent`, and a second run of the stage could give it other rows.
    stage.runFor(key) {
      Option(recent.get(key)).getOrElse {
        val fresh = asPlan(stage, query).getOrElse(ship(stage, query))
        recent.put(key, fresh)
        fresh
      }
    }
  }

  /**
   * Hands the host the stage's plan, which it can share, sample and keep. None if it needs code, as it
   * does to read changed files in place.
   */
  private def asPlan(stage: Stage, query: Query): Option[Shipped] =
    if (!application.launch.takesPlans || query.changes.nonEmpty) None
    else
      PortableStage.pack(stage, query.last).filter(_ => hostHoldsJoins(stage, query)).flatMap {
        packed =>
          reportEmptyScans(stage)
          shipper.shipPlan(stage, packed, packed.earlier.map(shipped(_, query)))
      }

  /** Whoever compiles a join builds its table, and a program may have a larger heap than the host. */
  private def hostHoldsJoins(stage: Stage, query: Query): Boolean =
    !application.job.settings.containsKey(ProgramSettings.HeapKey) ||
      stage.joined.forall(
        gathered(_, query)((_, bytes) => bytes <= Actions.MaxHostedBroadcastBytes)
      )

  private def ship(stage: Stage, query: Query): Shipped = shipper.ship(
    s"$stage",
    bind(stage, query),
    stage.schema,
    stage.isDeterministic,
    holdsFunctions = UserFunctions.areIn(stage),
    isSpreadOnPurpose = stage.isSpreadOnPurpose,
    reply = stage.partitioning.collect { case to: ToHolders => to }
  )

  /** The host holds only a stretch of them at a time. */
  private def blocksOf(stage: Shipped, bytes: Long): InputStream = new SequenceInputStream(
    (0L until bytes by Request.StretchBytes).iterator
      .map(from => new ByteArrayInputStream(host(Request.Stretch(stage.number, from))))
      .asJavaEnumeration
  )

  /** Has the host run a stage, and passes on to accumulators and listeners what its tasks have done. */
  private def perform[A](
      request: Request[Done[A]],
      last: Shipped,
      action: RunningAction,
      isRehearsal: Boolean = false,
      isOutput: Boolean = false
  ): A = {
    val pending = last.pending
    action.announce(pending.map(_.shown))
    val byNumber = pending.map(stage => stage.number -> stage.shown).toMap
    def accumulate(number: Long, updates: Seq[Update]): Unit =
      if (!(number == last.number && isRehearsal))
        updates.foreach(added => Internals.accumulate(added.ids, added.values))
    def passOn(news: StageNews): Unit = {
      accumulate(news.number, news.updates)
      val isWritten = news.number == last.number && isOutput
      byNumber.get(news.number).foreach(action.stageEnded(_, news.metrics, isWritten))
    }
    val done = application.fileTables.refills.during(host.cancellable(request, action) { refusal =>
      refusal.news.foreach(passOn)
      refusal.updates.foreach((accumulate _).tupled)
    })
    application.listener.foreach(
      _.noteCost(action.jobId, Json.fromBytes(done.cost, classOf[ActionCost]))
    )
    done.news.foreach(passOn)
    done.value
  }
}

private object Actions {

  /**
   * A stage's id, the local properties, added files and changed files that its tasks are given, and
   * the notebook's session in whose working folder its functions run.
   */
  private type Key = (Digest, Seq[(String, String)], Seq[(String, Path)], Changes, Option[String])

  /** A query's last stage, and those of its tables whose files have changed since it was planned. */
  private final case class Query(last: Stage, changes: Changes)

  /** The host's heap surely holds a join's table whose blocks are no larger. */
  private val MaxHostedBroadcastBytes = 4 << 20

  private val MaxRecentStages = 32
  private val IdleNanos = 5000000000L

  /** Spark Connect calls an action by its whole request. */
  private def brief(title: String): String = title.replaceFirst("(?s)( - |\n).*", "").take(100)
}
