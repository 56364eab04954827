package carpool.spark.program.client

import carpool.metadata.login.TokenStore
import java.io.IOException
import java.lang.reflect.InvocationTargetException
import java.nio.file.Path

import scala.annotation.tailrec
import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._
import scala.util.Try

import carpool.link.RefusedException
import carpool.metadata.common.{UnavailableException, UserError}
import carpool.metadata.jobs.ApplicationSpec.Form
import carpool.metadata.jobs.{ApplicationSpec, Job, Redactor}
import carpool.metadata.journal.RetryClock
import carpool.node.process.{ExitStatus, ProcessTag}
import carpool.node.program.ProgramSupervisor
import carpool.spark.commit.{HadoopWrites, WriteRecorder}
import carpool.spark.clock.ProgramClock
import carpool.spark.common.{Settings, ZstdLibrary}
import carpool.spark.lake.{Metastore, MetastoreCalls, RealTime, Script, ScriptRunner, ScriptSandbox}
import carpool.spark.patch.Interception
import carpool.spark.program.client.reads.{InputFiles, ListedColumns, PartialReads}
import carpool.spark.program.compat.{
  AbsentInput,
  DeltaOptimizedWrites,
  ExpressionIds,
  LibrarySorts,
  MapReduceRefusal,
  PortableEnums,
  ProgramThreads,
  PythonCalls,
  TryLease
}
import carpool.spark.program.protocol.{
  JavaCalls,
  NodeFault,
  Rehearsal,
  SparkClock,
  Workspace,
  Transcript
}
import carpool.spark.program.sinks.Streams
import carpool.spark.scratch.DamagedFileException
import carpool.spark.security.{JobLogin, Kerberos, ProgramSecurity}
import org.apache.hadoop.fs.FileSystem
import org.apache.spark.SparkConf
import org.apache.spark.carpool.{AddedFiles, ProgramEnvironment}
import org.apache.spark.carpool.core.Internals
import org.apache.spark.carpool.rpc.{LocalHostName, TransportGuard}
import org.apache.spark.sql.classic.SparkSession

/**
 * Runs the application that its host names, and exits with its status. After an SQL or PySpark script that
 * has left nothing behind in this JVM, it may run another instead.
 */
object ApplicationMain {

  /** The warnings of the program and of Spark belong in the job's log. Ours would only be noise. */
  private[client] val LogLevels = Map(
    "carpool.log" -> "error",
    "carpool.log.noisy" -> "error",
    "carpool.log.reconnecting" -> "off"
  )

  /** With this system property, a PySpark script's log says why its process is not used again. */
  private val ExplainsProperty = "carpool.explain.process"

  /** As spark-submit's. */
  private val NoMainClassStatus = 101

  def main(args: Array[String]): Unit = {
    PortableEnums.install()
    sys.props ++= LogLevels
    Settings.neutraliseJvm()
    Kerberos.followVariable()
    TransportGuard.install()
    LocalHostName.replaceIfUnknown()
    val status =
      try {
        if (sys.props.get(ProgramSupervisor.SPARE_PROPERTY).contains("true")) rehearse()
        runInTurn(inherited = None)
      } catch {
        // What the program itself throws comes wrapped, so these are ours.
        case e @ (_: NodeFault | _: IOException | _: RefusedException | _: UnavailableException) =>
          blameTheNode(e.getMessage)
        case e: UserError => System.err.println(e.getMessage); 1
        case e: InvocationTargetException => e.getCause.printStackTrace(); 1
        case e: Throwable => e.printStackTrace(); 1
      }
    if (status != 0) JobLogin.whyExpired.foreach(System.err.println)
    sys.exit(status)
  }

  /** Gives the status to end with. A program may choose that too, so it does not tell by itself. */
  private def blameTheNode(reason: String): Int = {
    System.err.println(s"${Transcript.NodeWillNotDo}$reason")
    ExitStatus.TRY_ELSEWHERE
  }

  private def rehearse(): Unit = {
    ZstdLibrary.load()
    patches
    Rehearsal.run(Application.poolDir, ProgramSecurity.Fixed)
  }

  @tailrec private def runInTurn(inherited: Option[(Job, Workspace)]): Int = {
    val application = new Application(inherited)
    Application.current = application
    val properties = sys.props.toMap
    val lease =
      prepare(application, hasNewClasses = !inherited.exists(_._2 eq application.workspace))
    val (status, isClean) = run(application, lease)
    if (status != 0 || !isClean || !application.launch.mayStay || !stopsCleanly(application)) status
    else {
      Metastore.disconnect()
      FileSystem.closeAll() // They may hold the credentials that a script has set.
      WriteRecorder.current = None
      SparkClock.stopWatching()
      lease.foreach(_.close())
      sys.props --= sys.props.keySet.filter(_.startsWith("spark.")).toSeq
      sys.props ++= properties
      application.close()
      application.host.finish()
      runInTurn(Some(application.job -> application.workspace))
    }
  }

  /** Stops the script's Spark context. A PySpark script is judged only then, when all is known. */
  private def stopsCleanly(application: Application): Boolean =
    if (application.spec.form == Form.SQL) {
      SparkSession.getDefaultSession.foreach(_.stop())
      true
    } else {
      if (PythonCalls.doubts.isEmpty) Internals.stopActiveContext()
      val doubts = PythonCalls.doubts ++
        Option.when(JavaCalls.wereMade)("called a Java method from SQL") ++
        Option.when(SparkClock.isSet)("had the clock of its first attempt") ++
        Option.unless(Try(ProcessTag.isOnlyOurs).getOrElse(false))("left a process running")
      if (doubts.nonEmpty && sys.props.contains(ExplainsProperty))
        System.err.println(
          s"The next program needs a new JVM, as this one ${doubts.mkString(", ")}"
        )
      doubts.isEmpty
    }

  private def prepare(application: Application, hasNewClasses: Boolean): Option[TryLease] = {
    import application.workspace
    ZstdLibrary.load().foreach(why => throw new NodeFault(why))
    System.setOut(application.host.newStandardOutput())
    Thread.currentThread.setContextClassLoader(workspace.classLoader)
    ProgramSecurity.refuseOverrides(application.job.settings.asScala.toMap)
    application.settings.checkSubmitted(application.job.settings.asScala.toMap)
    sys.props ++= application.initialSettings
    ProgramEnvironment.setTimeZone(application.job.settings.asScala.toSeq)
    if (application.spec.folder == ApplicationSpec.TEMPORARY_FOLDER)
      Plugin.linkShippedFiles(Path.of("").toAbsolutePath)
    logIn(application)
    application.catalogChoice.checkSubmitted(new SparkConf)
    patches
    ExpressionIds.startAfresh()
    if (hasNewClasses) DeltaOptimizedWrites.leaveOutShuffle(workspace.classLoader)
    if (hasNewClasses && application.spec.form != Form.CONNECT)
      SparkClock.installInDelta(workspace.classLoader)
    watchWrites(application)
  }

  private def logIn(application: Application): Unit = {
    import application.{job, launch, pool}
    if (launch.isReference && !launch.isReplayOnPod && TokenStore.loginOf(job).isPresent)
      throw new UserError("a job that runs as a Kerberos principal has no reference")
    require(
      JobLogin.current.forall(it => TokenStore.loginOf(job).orElse("") == it.id),
      "this process has another job's tokens"
    )
    JobLogin
      .of(job, Internals.hadoopSettingsOf(new SparkConf), new TokenStore(pool.documents))
      .foreach(JobLogin.enter(_, Application.poolDir))
  }

  /** Hadoop reads its security settings here, so only a plain job's process may do this in advance. */
  private lazy val patches: Unit = Interception.together {
    MetastoreCalls.install()
    MapReduceRefusal.install()
    ExpressionIds.install()
    LibrarySorts.makeStable()
    PoolCatalog.install()
    SaveAsTable.install()
    AddedFiles.install()
    JavaCalls.watch()
    PythonCalls.install()
    InputFiles.install()
    ListedColumns.install()
    PartialReads.install()
    ProgramSecurity.enforce()
    HadoopWrites.install()
    CachedFrames.install()
    Streams.install(() => Application.current.tables.followLatest())
    ProgramThreads.setDefaultCatalog("carpool", classOf[PoolCatalog], () => !Metastore.isInUse)
  }

  /** Gives its status, and false if its user's own code may have run in this process. */
  private def run(application: Application, lease: Option[TryLease]): (Int, Boolean) = {
    import application.{spec, workspace}
    val arguments = spec.arguments.asScala.toSeq
    // A jar may end with System.exit.
    val atExit = sys.addShutdownHook(haltIfDamaged(application))
    if (spec.form == Form.PYTHON || spec.form == Form.JAR) setClock(application)
    if (spec.missesInput) System.setIn(new AbsentInput(application.host.halt(_)))
    val (status, isClean) = spec.form match {
      case Form.PYTHON =>
        new PythonProgram(workspace, application.variables())
          .run(spec.main, arguments, lease) -> true
      case Form.JAR => runClass(workspace.classLoader, spec.main, arguments) -> false
      case Form.SQL => 0 -> runScript(application)
      case Form.CONNECT => ConnectServer.serve(application); 0 -> false
    }
    Try(atExit.remove()) // It throws if another of the program's threads is exiting already.
    application.requireIntactFiles()
    if (status == 0) {
      application.pathSaves.unlistRemoved()
      application.fileTables.dropUnused()
      SparkSession.getDefaultSession.foreach(it => Try(application.lakeCache.noteMissingTables(it)))
    }
    status -> isClean
  }

  private def setClock(application: Application): Unit = for (recorder <- WriteRecorder.current)
    ProgramClock.set(RetryClock.of(application.pool.journal, application.job.name), recorder)

  private def runScript(application: Application): Boolean = {
    import application.{job, launch, spec, tell}
    SparkClock.install()
    val session = SparkSession.builder().getOrCreate()
    val basis = Metastore.current.fold("")(_.address) + launch.neededOutputs
    val clock = RetryClock.of(application.pool.journal, job.name)
    ProgramClock.noteForScript(clock, WriteRecorder.current.get)
    ScriptSandbox.around(job, Metastore.isInUse) { sandbox =>
      val script = new Script(session, spec.main, spec.sql, basis, Redactor.of(job), sandbox)
      val runner =
        new ScriptRunner(
          script,
          job.name,
          WriteRecorder.current.get,
          System.out.println,
          tell,
          clock.start.toScala,
          Option.when(clock.isReal)(RealTime(clock.dateToKeep.toScala)),
          clock.beginning.toScala
        )
      runner.run(session)
      !runner.mayHaveRunUsersCode && !JavaCalls.wereMade
    }
  }

  private def haltIfDamaged(application: Application): Unit =
    try application.requireIntactFiles()
    catch {
      case damage: DamagedFileException =>
        application.host.halt(blameTheNode(damage.getMessage))
    }

  private def watchWrites(application: Application): Option[TryLease] = {
    import application.{host, pool}
    application.launch.mandate.map { mandate =>
      val journal = pool.journal.under(mandate)
      val lease = new TryLease(journal, mandate.job)
      lease.watch(reason => host.halt(blameTheNode(reason)))
      val recorder = new WriteRecorder(
        mandate.tryId,
        Redactor.of(application.job),
        change => journal.update(change(_)),
        () => lease.requireFresh(),
        () => application.requireIntactFiles(),
        () => pool.journal.jobs.asScala.toSeq
      )
      WriteRecorder.current = Some(recorder)
      lease
    }
  }

  private def runClass(loader: ClassLoader, name: String, arguments: Seq[String]): Int = {
    val main =
      try Class.forName(name, false, loader).getMethod("main", classOf[Array[String]])
      catch {
        case _: ClassNotFoundException | _: NoSuchMethodException =>
          System.err.println(s"the job's jars have no class $name with a main method: see --class")
          return NoMainClassStatus
      }
    WriteRecorder.current.foreach(_.beginProgram())
    ProgramThreads.runToTheirEnd(main.invoke(null, arguments.toArray))
    0
  }
}
