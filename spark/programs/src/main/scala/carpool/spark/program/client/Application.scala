package carpool.spark.program.client

import java.nio.file.{Files, Path}
import java.nio.file.StandardOpenOption.DELETE_ON_CLOSE
import java.util.concurrent.CompletableFuture

import scala.jdk.CollectionConverters._
import scala.util.{Try, Using}

import carpool.link.Threads
import carpool.metadata.Pool
import carpool.metadata.common.Json
import carpool.metadata.jobs.ApplicationSpec.Form
import carpool.metadata.jobs.{ApplicationSpec, Job, Redactor}
import carpool.metadata.spec.{LocalMetastore, StoredFile}
import carpool.node.process.Jvm
import carpool.node.store.{SharedFolders, StoreClient}
import carpool.spark.commit.LocalSaves
import carpool.spark.lake.CatalogChoice
import carpool.spark.lake.cache.LakeCache
import carpool.spark.plan.rules.TodaysDate
import carpool.spark.program.compat.{ProgramSettings, StagedCommitProtocol}
import carpool.spark.program.report.{ActionListener, ActionLog}
import carpool.spark.program.sinks.KeptFiles
import carpool.spark.program.protocol.{
  ExecutorChoice,
  Launch,
  NodeJars,
  ProgramChild,
  Request,
  ShippedFileCache,
  Workspace
}
import carpool.spark.stream.ShippedFiles
import carpool.spark.task.BlockSource
import org.apache.spark.carpool.AddedFiles

/**
 * The parts of the application that this process runs. Making it waits until the host has one.
 *
 * @param inherited the files of the script that ran here before, with their classes
 */
private final class Application(inherited: Option[(Job, Workspace)]) {
  val host = new HostLine
  val launch: Launch = host(Request.Begin)
  val job: Job = Json.fromBytes(launch.job, classOf[Job])
  val spec: ApplicationSpec = ApplicationSpec.of(job)
  val pool: Pool = Pool.connect(Application.poolDir)
  private val calls = pool.newCalls(null)
  val store = new StoreClient(calls)

  private val cache = ShippedFileCache.ofThisNode

  val workspace: Workspace = inherited
    .collect { case (earlier, its) if spec.form == Form.SQL && hasFilesOf(earlier) => its }
    .getOrElse {
      val own = newWorkspace
      val hasJars = own.nodeJars.jars.nonEmpty || job.files.asScala.exists(_.name.endsWith(".jar"))
      val mayTakeTurns = spec.form == Form.PYTHON && spec.folder != ApplicationSpec.TEMPORARY_FOLDER
      if (hasJars && mayTakeTurns && !ExecutorChoice.bringsCode(job))
        own.onLibrariesOf(inherited.map(_._2))
      else own
    }

  def close(): Unit = {
    actionLog.foreach(_.close())
    calls.close()
    pool.close()
  }

  /** Blocks. A reference runs in its own command's shell, and so has that one's variables. */
  def variables(): Map[String, String] =
    spec.environment.asScala.toMap ++
      (if (launch.isReference) Map.empty else ProgramChild.inheritedBy(job, pool, () => ()))

  private def hasFilesOf(other: Job) =
    Seq(job, other).map(_.files.asScala.map(file => file.name -> file.digest)).distinct.size == 1

  private def newWorkspace =
    new Workspace(
      ShippedFiles(job.files.asScala.toSeq, file => cache.source(file, download(file))),
      NodeJars.ofThisNode(),
      added = Map.empty,
      settings = Nil,
      spec.python,
      Redactor.of(job)
    )

  /** Only a job has a reference, for which this records what it needs. */
  val reads: Option[ReadsRecorder] =
    Option.unless(launch.isReference || ApplicationSpec.isServer(job))(
      new ReadsRecorder(host, launch)
    )

  val tables = new Tables(pool, job, launch, reads, () => requireIntactFiles())
  val fileTables = new FileTables(this)
  val lakeCache: LakeCache = new CacheUser(this).newCache()
  val shipper = new Shipper(host, job, () => fileTables.standIns())
  val actions = new Actions(this)

  /** A replay has none, and leaves that of the run that it repeats. */
  val actionLog: Option[ActionLog] = launch.mandate.map { mandate =>
    new ActionLog(mandate.tryId, Redactor.of(job), pool.journal.actions.put(job.name, _))
  }

  /** That of its latest Spark context. */
  @volatile var listener = Option.empty[ActionListener]

  private val outputs = new Outputs(this)
  val writes = new Writes(this, outputs)
  val pathSaves = new PathSaves(this, outputs)
  val settings = new ProgramSettings(Plugin.fixedFor(job), tell)
  val catalogChoice =
    new CatalogChoice(new LocalMetastore(Application.poolDir), launch.isReference)

  TodaysDate.setRun(launch.functionSalt, job.name, ApplicationSpec.isServer(job))

  KeptFiles.note = text => host(Request.Note(text))
  KeptFiles.fetch = (executor, path, from) => host(Request.ReadTaskFile(executor, path, from))
  KeptFiles.addToOutput = zip => host(Request.KeepTaskFiles(KeptFiles.store(zip, pool)))
  KeptFiles.countNodes = () => pool.spec.nodes.size
  StagedCommitProtocol.onSent = countSent
  LocalSaves.current = Some(
    new LocalSaves(Path.of(sys.props("java.io.tmpdir")), Path.of("").toAbsolutePath, isShared)
  )

  /** What each of its Spark contexts starts from, the operator's system properties included. */
  lazy val initialSettings: Map[String, String] =
    sys.props.toMap.filter { case (key, _) => key.startsWith("spark.") } ++ Plugin.settings(this)

  /**
   * Meanwhile the nodes keep what it reads and stores. For any but a server they do so anyway. The lease
   * is the try's, since a server outlives both its own session with ZooKeeper and its driver.
   */
  def holdingFiles[T](body: => T): T =
    if (!ApplicationSpec.isServer(job)) body
    else {
      val catalog = pool.catalog.under(launch.mandate.get)
      // On another thread, or an interruption could leave a lease that nobody ends.
      val lease =
        CompletableFuture.supplyAsync(() => catalog.leaseOfTry(), Threads.start("lease", _))
      Using.resource(lease.join())(_ => body)
    }

  /** What the program has read from its own files must change nothing if they are damaged. */
  def requireIntactFiles(): Unit = {
    workspace.verify()
    AddedFiles.verifyAll()
  }

  /** Copies one of the part files that it has published. */
  def downloadPart(file: StoredFile, copy: Path): Unit =
    launch.replay.flatMap(_.writtenFile(file.digest)) match {
      case Some(written) => Files.copy(written, copy)
      case None =>
        store.downloadForJob(file, copy, () => pool.membership.live)
        countSent(file.bytes)
    }

  private var sentBytes = 0L

  /** For the report: what a save has put on the link, beside the copies of the job's output. */
  def countSent(bytes: Long): Unit = if (bytes > 0 && !launch.isReference) {
    val total = synchronized { sentBytes += bytes; sentBytes }
    Try(host.uninterruptibly(Request.SavesSent(total))) // The save may have been committed.
  }

  /** In its log at once, and in its report when it is complete. */
  def tell(note: String): Unit = {
    System.err.println(note)
    host(Request.Note(note))
  }

  /** A server outlives changes to the pool, so the nodes are looked up anew. */
  private def isShared(folder: Path): Boolean =
    SharedFolders.isShared(
      folder,
      pool.spec,
      () => pool.membership.live,
      store.seesFolder(_, folder),
      java.time.Duration.ofMinutes(2)
    )

  private def download(file: StoredFile): BlockSource = () => {
    val copy = Files.createTempFile("shipped", "")
    store.downloadForJob(file, copy, () => pool.membership.live)
    Files.newInputStream(copy, DELETE_ON_CLOSE)
  }
}

private object Application {

  /** Spark makes plug-ins, rules and catalogs from their class names, and they start from here. */
  @volatile var current: Application = _

  def poolDir: Path = Path.of(sys.props(Jvm.POOL_DIR_PROPERTY))
}
