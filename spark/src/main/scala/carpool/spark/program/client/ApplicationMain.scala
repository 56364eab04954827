package carpool.spark.program.client

import java.io.IOException
import java.lang.reflect.InvocationTargetException

import scala.jdk.CollectionConverters._
import scala.util.Try

import carpool.link.RefusedException
import carpool.metadata.common.{UnavailableException, UserError}
import carpool.metadata.jobs.ApplicationSpec.Form
import carpool.metadata.jobs.Redactor
import carpool.node.process.ExitStatus
import carpool.spark.common.{Settings, ZstdLibrary}
import carpool.spark.lake.{Metastore, MetastoreCalls, Script, ScriptRunner}
import carpool.spark.program.compat.{
  DeltaOptimizedWrites,
  HadoopWrites,
  LibrarySorts,
  MapReduceRefusal,
  PortableEnums,
  ProgramThreads,
  TryLease,
  WriteRecorder
}
import carpool.spark.program.protocol.NodeFault
import carpool.spark.scratch.DamagedFileException
import carpool.spark.security.ProgramSecurity
import org.apache.spark.SparkConf
import org.apache.spark.carpool.{AddedFiles, TransportGuard}
import org.apache.spark.sql.classic.SparkSession

/** Runs one application, and exits with its status. Its host says which. */
object ApplicationMain {
  def main(args: Array[String]): Unit = {
    PortableEnums.install()
    // The warnings of the program and of Spark belong in the job's log. Ours would only be noise.
    sys.props ++= Seq("carpool.log" -> "error", "carpool.log.noisy" -> "error")
    Settings.neutraliseJvm()
    TransportGuard.install()
    val status =
      try run(Application.current)
      catch {
        // What the program itself throws comes wrapped, so these are ours.
        case e @ (_: NodeFault | _: IOException | _: RefusedException | _: UnavailableException) =>
          System.err.println(e.getMessage); ExitStatus.TRY_ELSEWHERE
        case e: UserError => System.err.println(e.getMessage); 1
        case e: InvocationTargetException => e.getCause.printStackTrace(); 1
        case e: Throwable => e.printStackTrace(); 1
      }
    sys.exit(status)
  }

  private def run(application: Application): Int = {
    import application.{spec, workspace}
    ZstdLibrary.load().foreach(why => throw new NodeFault(why))
    System.setOut(application.host.newStandardOutput())
    Thread.currentThread.setContextClassLoader(workspace.classLoader)
    ProgramSecurity.refuseOverrides(application.job.settings.asScala.toMap)
    application.settings.checkSubmitted(application.job.settings.asScala.toMap)
    sys.props ++= application.initialSettings
    application.catalogChoice.checkSubmitted(new SparkConf)
    MetastoreCalls.install()
    MapReduceRefusal.install()
    DeltaOptimizedWrites.leaveOutShuffle(workspace.classLoader)
    LibrarySorts.makeStable()
    PoolCatalog.install()
    SaveAsTable.install()
    AddedFiles.install()
    InputFiles.install()
    ListedColumns.install()
    PartialReads.install()
    ProgramSecurity.enforce()
    val lease = watchWrites(application)
    CachedFrames.install()
    ProgramThreads.setDefaultCatalog("carpool", classOf[PoolCatalog], () => !Metastore.isInUse)
    val arguments = spec.arguments.asScala.toSeq
    val script = new PythonProgram(workspace)
    // A jar may end with System.exit.
    val atExit = sys.addShutdownHook(haltIfDamaged(application))
    val status = spec.form match {
      case Form.PYTHON => script.run(spec.main, arguments, lease)
      case Form.JAR => runClass(workspace.classLoader, spec.main, arguments)
      case Form.SQL =>
        runScript(application); 0
      case Form.CONNECT => ConnectServer.serve(application); 0
    }
    Try(atExit.remove()) // It throws if another of the program's threads is exiting already.
    application.requireIntactFiles()
    if (status == 0) application.fileTables.dropUnused()
    status
  }

  private def runScript(application: Application): Unit = {
    import application.{job, launch, spec}
    val session = SparkSession.builder().getOrCreate()
    val basis = Metastore.current.fold("")(_.address) + launch.neededOutputs
    val script = new Script(session, spec.main, spec.sql, basis)
    new ScriptRunner(
      script,
      job.name,
      WriteRecorder.current.get,
      System.out.println,
      application.tell
    )
      .run(session)
  }

  private def haltIfDamaged(application: Application): Unit =
    try application.requireIntactFiles()
    catch {
      case damage: DamagedFileException =>
        System.err.println(damage.getMessage)
        application.host.halt(ExitStatus.TRY_ELSEWHERE)
    }

  private def watchWrites(application: Application): Option[TryLease] = {
    import application.{host, pool}
    val lease = application.launch.mandate.map { mandate =>
      val journal = pool.journal.under(mandate)
      val lease = new TryLease(journal, mandate.job)
      lease.watch { reason =>
        System.err.println(reason)
        host.halt(ExitStatus.TRY_ELSEWHERE)
      }
      val recorder = new WriteRecorder(
        mandate.tryId,
        Redactor.of(application.job),
        change => journal.update(change(_)),
        () => lease.requireFresh(),
        () => application.requireIntactFiles()
      )
      WriteRecorder.current = Some(recorder)
      lease
    }
    HadoopWrites.install()
    lease
  }

  private def runClass(loader: ClassLoader, name: String, arguments: Seq[String]): Int = {
    val main =
      try Class.forName(name, false, loader).getMethod("main", classOf[Array[String]])
      catch {
        case _: ClassNotFoundException | _: NoSuchMethodException =>
          throw new UserError(s"the job's jars have no class $name with a main method: see --class")
      }
    WriteRecorder.current.foreach(_.beginProgram())
    ProgramThreads.runToTheirEnd(main.invoke(null, arguments.toArray))
    0
  }
}
