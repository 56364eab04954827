package carpool.spark.program.client

import java.net.URI
import java.nio.file.Path

import scala.jdk.CollectionConverters._
import scala.util.Try

import carpool.metadata.common.UserError
import carpool.metadata.jobs.{ApplicationSpec, Job, Redactor, SparkSettings}
import carpool.shuffle.worker.storage.Folders
import carpool.spark.commit.WriteRecorder
import carpool.spark.common.{KnownLibraries, Settings}
import carpool.spark.hadoop.RecordLimit
import carpool.spark.program.compat.{PythonCalls, StagedCommitProtocol}
import carpool.spark.program.report.{ActionListener, EventLog}
import carpool.spark.security.{JobLogin, ProgramSecurity}
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.{FileSystem, Path => HadoopPath}
import org.apache.spark.api.plugin.{DriverPlugin, ExecutorPlugin, PluginContext, SparkPlugin}
import org.apache.spark.carpool.AddedFiles
import org.apache.spark.carpool.core.Internals
import org.apache.spark.sql.internal.SQLConf
import org.apache.spark.{SparkContext, SparkFiles}

/** Takes over each Spark context that the program makes, however it makes it. */
final class Plugin extends SparkPlugin {
  override def executorPlugin(): ExecutorPlugin = null

  override def driverPlugin(): DriverPlugin = new DriverPlugin {
    private var context: SparkContext = _

    /** Before the context has a scheduler: a master that the program names is overruled. */
    override def init(sc: SparkContext, plugins: PluginContext): java.util.Map[String, String] = {
      context = sc
      val settings = Internals.settingsOf(sc)
      Plugin.withoutStackTrace {
        Plugin.check(settings.getAll.toMap, Application.current)
        Application.current.catalogChoice.applyTo(settings)
      }
      settings.setAll(Plugin.fixedFor(Application.current.job))
      val theirs = settings.getOption(Plugin.ExtensionsKey)
      settings.set(Plugin.ExtensionsKey, (theirs ++ Seq(classOf[Extensions].getName)).mkString(","))
      RecordLimit.install(sc.hadoopConfiguration)
      // Hadoop's input formats refuse to use a token unless somebody is named who could renew it.
      for (login <- JobLogin.current)
        sc.hadoopConfiguration.setIfUnset("yarn.resourcemanager.principal", login.tokens.user)
      WriteRecorder.current.foreach(Plugin.settleEarlierTries(_, sc.hadoopConfiguration))
      Plugin.linkShippedFiles(Path.of(SparkFiles.getRootDirectory()))
      Plugin.prepareEventLog(sc, Application.current)
      java.util.Map.of()
    }

    /** The first call after the context has made its scheduler. */
    override def registerMetrics(id: String, plugins: PluginContext): Unit = {
      val application = Application.current
      Internals.divert(context, application.actions)
      EventLog.tidy(Internals.settingsOf(context))
      application.listener = application.actionLog.map(new ActionListener(context, _))
      application.listener.foreach(context.addSparkListener)
    }

    /** By now the context's listeners have had all its events. */
    override def shutdown(): Unit = {
      PythonCalls.checkAdditions(context)
      Application.current.actionLog.foreach(_.flush())
    }
  }
}

private object Plugin {
  private val ExtensionsKey = "spark.sql.extensions"

  def linkShippedFiles(folder: Path): Unit =
    AddedFiles.link(Folders.list(Application.current.workspace.folder).asScala.toSeq, folder)

  /** The settings that a program cannot change. Each session of a notebook has its own artifacts. */
  def fixedFor(job: Job): Map[String, String] =
    Fixed + (SQLConf.ARTIFACTS_SESSION_ISOLATION_ENABLED.key -> s"${ApplicationSpec.isServer(job)}")

  private val Fixed: Map[String, String] = Settings.Engine ++ ProgramSecurity.Fixed ++ Map(
    // For what runs in this process: see Locally.
    "spark.master" -> "local[4]",
    // Otherwise an executor keeps a scan's Hadoop settings under its RDD's id, which programs share.
    "spark.hadoop.cloneConf" -> "true",
    // Otherwise it keeps positions in an RCFile under the file's path, which may be written anew.
    "spark.hadoop.hive.exec.rcfile.use.sync.cache" -> "false",
    "spark.plugins" -> classOf[Plugin].getName,
    "spark.sql.catalog.carpool" -> classOf[PoolCatalog].getName,
    StagedCommitProtocol.Key -> classOf[StagedCommitProtocol].getName
  )

  /**
   * The program may read a folder before it writes again, and must not find half of a commit there.
   * A failure is left to its first write, which tries again.
   */
  private def settleEarlierTries(recorder: WriteRecorder, hadoop: Configuration): Unit =
    for (uri <- Seq(URI.create("file:///"), FileSystem.getDefaultUri(hadoop)).distinct) {
      Try(recorder.revokeEarlierTries(FileSystem.get(uri, hadoop), new HadoopPath(uri)))
    }

  private def prepareEventLog(sc: SparkContext, application: Application): Unit = {
    val settings = Internals.settingsOf(sc)
    if (application.launch.isReference) EventLog.turnOff(settings)
    val passwords = Redactor.of(application.job)
    EventLog.prepare(settings, sc.hadoopConfiguration, passwords, PoolExec.inside, application.tell)
  }

  /** A refusal reaches the user through the program's traceback, where Spark's frames would bury it. */
  private def withoutStackTrace(body: => Unit): Unit =
    try body
    catch {
      case refusal: UserError =>
        refusal.setStackTrace(Array.empty)
        throw refusal
    }

  private def check(settings: Map[String, String], application: Application): Unit =
    application.settings.checkContext(
      settings,
      initial = application.initialSettings,
      isPython = application.spec.form == ApplicationSpec.Form.PYTHON,
      shippedFiles = application.job.files.asScala.map(_.name).toSet
    )

  /** The system properties from which every `SparkConf` starts. */
  def settings(application: Application): Map[String, String] = {
    val isCountGiven = application.job.settings.containsKey(SparkSettings.PARTITIONS)
    val defaults = Map(
      Settings.DefaultPartitionsKey -> s"${if (isCountGiven) 0 else application.launch.partitions}",
      "spark.app.name" -> application.job.name,
      "spark.default.parallelism" -> s"${application.launch.partitions}",
      "spark.sql.shuffle.partitions" -> s"${application.launch.partitions}",
      "spark.sql.runSQLOnFiles" -> "true"
    )
    // A jar may set its JVM's zone, which Spark then takes: see JvmZone.
    val unset = Option.when(application.spec.form == ApplicationSpec.Form.JAR)(Settings.TimeZoneKey)
    Settings.Sql -- unset ++ defaults ++ application.job.settings.asScala ++
      KnownLibraries.NeededSettings ++ fixedFor(application.job)
  }
}
