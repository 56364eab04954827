package carpool.spark.program.compat

import scala.collection.mutable

import carpool.metadata.jobs.SparkSettings
import carpool.metadata.jobs.SparkSettings.{refusal, Scope}
import carpool.spark.common.Settings
import org.apache.spark.launcher.JavaModuleOptions

/**
 * Checks a program's Spark settings against [[SparkSettings]]. Thread-safe.
 *
 * A setting that cannot take effect is refused. The exception is one in the program's own code that
 * only sizes or tunes a cluster, such as its master: so that the program runs unchanged, the pool's
 * choice prevails and the user is told.
 *
 * @param fixed the settings that Carpool needs in every program's process
 * @param tell gives the user a note
 */
final class ProgramSettings(fixed: Map[String, String], tell: String => Unit) {
  import ProgramSettings._

  private val told = mutable.Set.empty[String]

  /** Checks those of `--conf` and the night file. The command line has checked their scopes. */
  def checkSubmitted(settings: Map[String, String]): Unit =
    for ((key, value) <- settings.toSeq.sorted; reason <- reasonIfFixed(key, value))
      throw refusal(key, reason)

  /**
   * Checks those that the program's code has given to a new Spark context.
   *
   * @param initial what the context would have had without them
   */
  def checkContext(
      settings: Map[String, String],
      initial: Map[String, String],
      isPython: Boolean,
      shippedFiles: Set[String]
  ): Unit = {
    val own = settings.toSeq.sorted.filterNot { case (key, value) =>
      initial.get(key).contains(value) || isSetBySpark(key, value) ||
      ShippedByName(key) && value.split(',').forall(path => shippedFiles(path.split('/').last))
    }
    if (isPython) PythonCalls.checkSettings(own.map(_._1))
    overrule(own.flatMap { case (key, value) =>
      val rule = SparkSettings.ruleFor(key)
      rule.scope match {
        // Spark takes any name here, and the program can read it back.
        case _ if !key.startsWith("spark.") => None
        case _ if key == HeapKey => Some(key -> "the process has started, so give it with --conf")
        case _ if JavaOptionKeys(key) && ownFlags(value).forall(TuningFlag.matches) =>
          Some(key -> "the pool starts the processes, with flags of its own")
        case Scope.CLUSTER => Some(key -> rule.reason)
        case Scope.UNSUPPORTED => throw refusal(key, rule.reason)
        case Scope.PYTHON_SCRIPTS if !isPython => throw refusal(key, rule.reason)
        case _ if key == PoolCatalogKey => throw refusal(key, NeededByCarpool)
        case _ => reasonIfFixed(key, value).map(key -> _)
      }
    })
  }

  /** Checks the settings of a session, as a query is about to be planned. */
  def checkSession(valueOf: String => String): Unit = overrule(
    SessionKeys.flatMap(key => reasonIfFixed(key, valueOf(key)).map(key -> _))
  )

  private def reasonIfFixed(key: String, value: String): Option[String] =
    if (SessionKeys.contains(key)) Settings.reasonIfFixed(key, value)
    else if (fixed.get(key).forall(_.equalsIgnoreCase(value))) None
    else Some(NeededByCarpool)

  private def overrule(reasons: Seq[(String, String)]): Unit = {
    val fresh = told.synchronized(reasons.filter { case (key, _) => told.add(key) })
    for ((reason, keys) <- fresh.groupMap(_._2)(_._1).toSeq.sortBy(_._2.head))
      tell(s"its code sets ${keys.mkString(", ")}, to no effect: $reason")
  }
}

object ProgramSettings {
  val HeapKey = "spark.driver.memory"
  private val NeededByCarpool = "Carpool needs its own value to run the program on the pool"

  /** The SQL settings that keep the pool's values in a program. It may query files by their paths. */
  val SessionKeys: Seq[String] =
    (Settings.Sql.keySet -- Settings.Free - "spark.sql.runSQLOnFiles").toSeq.sorted

  /** Tasks see these, but neither Spark's code nor a library's makes rows from them. */
  val Labels: Set[String] = Set("spark.app.name", "spark.sql.warehouse.dir")

  /** Of a context's settings, those that take effect. For the others its tasks see the pool's. */
  def forTasks(settings: Seq[(String, String)]): Seq[(String, String)] = settings.sorted.filter {
    case (key, _) if !key.startsWith("spark.") => true
    case (key, _) if key.startsWith("spark.connect.") => false
    case (key, _) if key.startsWith(SparkSettings.EVENT_LOG) => false
    case (key, _) => !Set(Scope.CLUSTER, Scope.UNSUPPORTED)(SparkSettings.ruleFor(key).scope)
  }

  /** With another value of this, the program would mean other tables than the pool's. */
  private val PoolCatalogKey = "spark.sql.catalog.carpool"

  /** These take effect if the files that they name were shipped with the job. */
  private val ShippedByName = Set("spark.jars", "spark.submit.pyFiles")

  private val JavaOptionKeys =
    Set("spark.driver.extraJavaOptions", "spark.executor.extraJavaOptions")

  /** JVM flags that tune memory, garbage collection or logging, and so change no row. */
  private val TuningFlag = "-(XX:|Xm[nsx]|Xss|Xlog|verbose:|Dlog4j).*".r

  /** The flags besides those that Spark adds itself. */
  private def ownFlags(options: String): Seq[String] = options
    .split("\\s+")
    .toSeq
    .filterNot(JavaModuleOptions.defaultModuleOptions.split(" ").contains)
    .filterNot(flag => flag.isEmpty || flag.startsWith("-Djava.net.preferIPv6Addresses="))

  /** Spark and PySpark add these to the settings of every context. */
  private def isSetBySpark(key: String, value: String): Boolean = key match {
    case "spark.app.startTime" | "spark.app.submitTime" | "spark.executor.id" => true
    case "spark.driver.port" | "spark.authenticate.secret" => true
    case "spark.rdd.compress" => value == "True"
    // These repeat spark.files, spark.jars and spark.archives, which are checked themselves.
    case _ if key.startsWith("spark.app.initial.") => true
    case _ if JavaOptionKeys(key) => ownFlags(value).isEmpty
    case _ => value.isEmpty
  }
}
