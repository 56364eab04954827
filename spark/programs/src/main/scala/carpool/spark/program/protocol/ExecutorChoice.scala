package carpool.spark.program.protocol

import carpool.metadata.login.TokenStore
import scala.collection.mutable
import scala.jdk.CollectionConverters._

import carpool.link.Digest
import carpool.metadata.common.Json
import carpool.metadata.jobs.{ApplicationSpec, Job, SparkSettings}
import carpool.spark.common.KnownLibraries
import carpool.spark.program.compat.ProgramSettings
import org.apache.spark.carpool.JvmState
import org.apache.spark.scheduler.carpool.ExecutorNeed
import org.apache.spark.sql.internal.SQLConf
import scala.jdk.OptionConverters._

/**
 * Chooses the executors for each of a program's stages. Code can change anything in its JVM, so a
 * stage shares one with other jobs only if all its JVM code is known to be Spark's or a library's.
 * See journal/program-executors.md. Thread-safe.
 *
 * @param run names this try of the program
 */
private final class ExecutorChoice(job: Job, run: Long) {
  import ExecutorChoice._

  private val classPath = job.files.asScala.toSeq.filter(file => Workspace.isOnClassPath(file.name))

  /** Hadoop keeps a user in static fields, so an executor serves only one. A resident has no tokens. */
  private val login = TokenStore.loginOf(job).toScala

  /** A workspace keeps its own executors once it has them, so that it needs room for only one set. */
  private val withOwnExecutors = mutable.Set.empty[Long]

  /**
   * None for the resident executors.
   *
   * @param workspace its id. Each has its own classes, and so needs its own JVMs.
   */
  def of(stage: Facts, workspace: Long): Option[ExecutorNeed] = synchronized {
    val isServer = ApplicationSpec.isServer(job)
    val session = if (isServer) stage.context else ""
    if (bringsCode(job) || stage.jvmState.mayBeAnything || stage.addedFiles.exists(holdsClasses))
      withOwnExecutors += workspace
    val hasLibraries = classPath.map(_.name).exists(holdsClasses) || stage.nodeJars.jars.nonEmpty
    if (withOwnExecutors(workspace)) {
      val kind = if (keepsState(job)) ExecutorNeed.Jar else ExecutorNeed.Script
      Some(ExecutorNeed(s"job ${job.name} ($run.$workspace)", kind, run, session))
    } else
      Option.when(
        hasLibraries || stage.jvmState.settings.nonEmpty || zoneOf(stage).nonEmpty || login.nonEmpty
      ) {
        ExecutorNeed(s"libraries ${digestOf(stage).hex}", ExecutorNeed.Libraries, run, session)
      }
  }

  /** Of all that a library may go on remembering. */
  private def digestOf(stage: Facts): Digest = {
    val sql = new SQLConf
    val lasting = stage.settings.filterNot { case (key, _) =>
      sql.isModifiable(key) || ProgramSettings.Labels(key) || OfOneJob.matches(key)
    }
    val parts = Seq(
      classPath.map(file => file.name -> file.digest.hex),
      stage.nodeJars.jars.map(jar => jar.name -> jar.digest.hex),
      lasting.sorted,
      stage.jvmState.settings.toSeq.sorted,
      zoneOf(stage) ++ login.map("login" -> _)
    )
    Digest.of(Json.toBytes(parts.map(_.map(pair => Array(pair._1, pair._2)).toArray).toArray))
  }
}

private[spark] object ExecutorChoice {

  /** Whether it has JVM code that is neither Spark's nor a known library's. */
  def bringsCode(job: Job): Boolean = ApplicationSpec.of(job).form == ApplicationSpec.Form.JAR ||
    job.files.asScala
      .map(_.name)
      .exists(name => holdsClasses(name) && !KnownLibraries.haveJar(name))

  /** Whether its tasks may count on static fields from one action to the next. */
  def keepsState(job: Job): Boolean = bringsCode(job) && !ApplicationSpec.isServer(job) &&
    ApplicationSpec.of(job).form != ApplicationSpec.Form.SQL

  /** What the choice needs of a [[StageSpec]]. */
  final case class Facts(
      jvmState: JvmState,
      addedFiles: Set[String],
      nodeJars: NodeJars,
      settings: Seq[(String, String)],
      context: String
  )

  def factsOf(spec: StageSpec): Facts =
    Facts(spec.jvmState, spec.addedFiles.keySet, spec.nodeJars, spec.settings, spec.context)

  private val OfOneJob = """spark\.(app|carpool|python)\..*""".r

  /** It becomes the default of the tasks' JVM. */
  private def zoneOf(stage: Facts) = stage.settings.filter(_._1 == SparkSettings.JVM_TIME_ZONE)

  private def holdsClasses(name: String): Boolean =
    name.matches("""(?i)META-INF/.*|.*\.(jar|class)""")
}
