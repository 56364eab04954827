package carpool.spark.app

import java.nio.file.{Files, Path}

import scala.jdk.CollectionConverters._

import carpool.pool.ApplicationSpec
import carpool.shuffle.worker.Folders
import carpool.spark.Settings
import carpool.spark.hadoop.RecordLimit
import carpool.spark.programs.StagedCommitProtocol
import carpool.spark.security.ProgramSecurity
import org.apache.spark.api.plugin.{DriverPlugin, ExecutorPlugin, PluginContext, SparkPlugin}
import org.apache.spark.carpool.Internals
import org.apache.spark.{SparkContext, SparkFiles}

/** Takes over each Spark context that the program makes, however it makes it. */
final class Plugin extends SparkPlugin {
  override def executorPlugin(): ExecutorPlugin = null

  override def driverPlugin(): DriverPlugin = new DriverPlugin {
    private var context: SparkContext = _

    /** Before the context has a scheduler: a master that the program names is overruled. */
    override def init(sc: SparkContext, plugins: PluginContext): java.util.Map[String, String] = {
      context = sc
      Plugin.check(Internals.settingsOf(sc).getAll.toMap, Application.current)
      val settings = Internals.settingsOf(sc).setAll(Plugin.Fixed)
      val theirs = settings.getOption(Plugin.ExtensionsKey)
      settings.set(Plugin.ExtensionsKey, (theirs ++ Seq(classOf[Extensions].getName)).mkString(","))
      RecordLimit.install(sc.hadoopConfiguration)
      val root = Path.of(SparkFiles.getRootDirectory())
      Folders.list(Application.current.workspace.folder).forEach { file =>
        // Spark has already copied those that spark.files names.
        val link = root.resolve(file.getFileName)
        if (!Files.exists(link)) Files.createSymbolicLink(link, file)
      }
      java.util.Map.of()
    }

    /** The first call after the context has made its scheduler. */
    override def registerMetrics(id: String, plugins: PluginContext): Unit =
      Internals.divert(context, Application.current.actions)
  }
}

private object Plugin {
  private val ExtensionsKey = "spark.sql.extensions"

  val Fixed: Map[String, String] = Settings.Engine ++ ProgramSecurity.Fixed ++ Map(
    // For what runs in this process: see Locally.
    "spark.master" -> "local[4]",
    "spark.plugins" -> classOf[Plugin].getName,
    "spark.sql.catalogImplementation" -> "in-memory",
    "spark.sql.catalog.carpool" -> classOf[PoolCatalog].getName,
    "spark.sql.defaultCatalog" -> "carpool",
    StagedCommitProtocol.Key -> classOf[StagedCommitProtocol].getName
  )

  private def check(settings: Map[String, String], application: Application): Unit =
    application.settings.checkContext(
      settings,
      initial = application.initialSettings,
      isPython = application.spec.form == ApplicationSpec.Form.PYTHON,
      shippedFiles = application.job.files.asScala.map(_.name).toSet
    )

  /** The system properties from which every `SparkConf` starts. */
  def settings(application: Application): Map[String, String] = {
    val defaults = Map(
      "spark.app.name" -> application.job.name,
      "spark.default.parallelism" -> s"${application.launch.partitions}",
      "spark.sql.shuffle.partitions" -> s"${application.launch.partitions}",
      "spark.sql.runSQLOnFiles" -> "true",
      "spark.sql.warehouse.dir" -> Files.createTempDirectory("warehouse").toUri.toString
    )
    Settings.Sql ++ defaults ++ application.job.settings.asScala ++ Fixed
  }
}
