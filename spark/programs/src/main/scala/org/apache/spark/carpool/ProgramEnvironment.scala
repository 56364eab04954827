package org.apache.spark.carpool

import java.nio.file.Path
import java.time.ZoneId
import java.util.TimeZone

import scala.collection.concurrent.TrieMap
import scala.jdk.OptionConverters._
import scala.util.matching.Regex

import carpool.metadata.jobs.SparkSettings
import carpool.node.process.Jvm
import carpool.spark.patch.{BytecodePatch, Interception}
import carpool.spark.process.OwnVariables
import carpool.spark.program.compat.ProgramClassLoader
import org.apache.spark.internal.config.SERIALIZER
import org.apache.spark.serializer.Serializer
import org.apache.spark.util.Utils
import org.apache.spark.{SparkConf, SparkEnv, TaskContext}

/**
 * What one program's code gets from `SparkEnv.get.conf` and `SparkEnv.get.serializer`, in an executor
 * that it shares with others. Spark's own operators ask there too, as `sortByKey` and `foldByKey` do.
 *
 * @param settings those of the program that prevail over the pool's
 * @param folder holds the program's files
 */
final class ProgramEnvironment(
    settings: Seq[(String, String)],
    val loader: ClassLoader,
    val folder: Path
) {
  import ProgramEnvironment._

  if (runsTasks) separatePrograms
  if (runsTasks && loader.getResource(ClassOfMllib) != null) deserialiseWithProgramsClasses

  private lazy val conf: SparkConf = choosing(None)(SparkEnv.get.conf).clone.setAll(settings)

  private lazy val serializer: Serializer = Utils.withContextClassLoader(loader) {
    Utils
      .instantiateSerializerFromConf[Serializer](SERIALIZER, conf, isDriver = false)
      .setDefaultClassLoader(loader)
  }

  /** Such a program shares an executor only with those that have the same zone. */
  private lazy val timeZoneIsSet: Unit = if (runsTasks) setTimeZone(settings)

  private val variables = settings.collect { case (s"spark.executorEnv.$name", value) =>
    name -> expanded(value)
  }.toMap

  /** The same holds for its variables, except in a resident executor, which runs no library. */
  private lazy val variablesAreSet: Unit =
    if (sys.props.contains(Jvm.PROGRAM_EXECUTOR_PROPERTY)) OwnVariables.add(variables)

  /** Gives them to a command that one of its tasks is about to start. */
  private[carpool] def addVariables(command: ProcessBuilder): Unit =
    for ((name, value) <- variables)
      command.environment.put(name, if (name == "PATH") s"$value:$folder" else value)

  def within[T](body: => T): T = choosing(Some(this))(Utils.withContextClassLoader(loader)(body))

  /** This thread, and any other that works for the task, is the program's until the task ends. */
  def enter(task: TaskContext): Unit = {
    val before = chosen.get
    task.addTaskCompletionListener[Unit](_ => chosen.set(before))
    chosen.set(Some(this))
    timeZoneIsSet
    variablesAreSet
    val id = task.taskAttemptId()
    if (ofTask.putIfAbsent(id, this).isEmpty)
      task.addTaskCompletionListener[Unit](_ => ofTask -= id)
  }
}

object ProgramEnvironment {

  /** None for the pool's own, and null if nobody has said whose work the thread is doing. */
  private val chosen = new ThreadLocal[Option[ProgramEnvironment]]

  /** By the attempt's id. `pipe` and `TRANSFORM` compute their input in threads of their own. */
  private val ofTask = TrieMap.empty[Long, ProgramEnvironment]
  @volatile private var hasHadProgram = false
  @volatile private var runsTasks = false

  /** A method reference leaves only a hidden frame. */
  private val Stack = StackWalker.getInstance(
    java.util.Set
      .of(StackWalker.Option.RETAIN_CLASS_REFERENCE, StackWalker.Option.SHOW_HIDDEN_FRAMES)
  )

  /** For a process that runs tasks. */
  def install(): Unit = {
    Interception.change(BytecodePatch.ProgramsSparkEnv) { method =>
      val own = s"${classOf[ProgramEnvironment].getName}.${method.getName}OrNull()"
      method.insertBefore(s"{ Object own = $own; if (own != null) return ($$r) own; }")
    }
    // Those of Spark's broadcasts that reach an executor were written by the pool's driver.
    Interception.around(BytecodePatch.PoolsBroadcasts) { call =>
      choosing(None)(call.proceed())
    }
    runsTasks = true
  }

  /** These patches wait for the first program, since plain SQL jobs need none of them. */
  private lazy val separatePrograms: Unit = {
    hasHadProgram = true
    Utils.withContextClassLoader(getClass.getClassLoader)(OwnFolder.install())
  }

  private val ClassOfMllib = "org/apache/spark/ml/Pipeline.class"

  private lazy val deserialiseWithProgramsClasses: Unit =
    Interception.change(BytecodePatch.PlainDeserialisation) { method =>
      val own = s"${classOf[ProgramEnvironment].getName}.loaderOrNull()"
      method.insertBefore(
        s"{ ClassLoader own = $own; if (own != null) return $$0.deserialize($$1, own); }"
      )
    }

  /** Read once, since a program's executor later takes the job's values. */
  private val NodesVariables = sys.env

  private val Reference = """\$(\w+)|\$\{(\w+)}|\{\{(\w+)}}""".r

  /** As on YARN, a value may name one of the node's variables, as in `/opt/bin:$PATH`. */
  private def expanded(value: String): String = Reference.replaceAllIn(
    value,
    it =>
      Regex.quoteReplacement(NodesVariables.getOrElse(it.subgroups.find(_ != null).get, it.matched))
  )

  /** Gives the calling program the default time zone that its settings name, if any. */
  def setTimeZone(settings: Seq[(String, String)]): Unit =
    for ((SparkSettings.JVM_TIME_ZONE, zone) <- settings)
      TimeZone.setDefault(TimeZone.getTimeZone(ZoneId.of(zone, ZoneId.SHORT_IDS)))

  /** For the intercepted methods. */
  def confOrNull(): AnyRef = current.map(_.conf).orNull
  def loaderOrNull(): ClassLoader = current.map(_.loader).orNull
  def serializerOrNull(): AnyRef = current.map(_.serializer).orNull

  /** A thread that is not a task's may serve several programs, so there the calling code decides. */
  def current: Option[ProgramEnvironment] = Option(chosen.get).getOrElse {
    if (!hasHadProgram) None
    else if (TaskContext.get() != null) ofTask.get(TaskContext.get().taskAttemptId())
    else ofCallingCode
  }

  private def ofCallingCode = Stack.walk[Option[ProgramEnvironment]] {
    _.map[ClassLoader](_.getDeclaringClass.getClassLoader)
      .filter(_.isInstanceOf[ProgramClassLoader])
      .findFirst()
      .toScala
      .map(_.asInstanceOf[ProgramClassLoader].environment)
  }

  private[carpool] def choosing[T](environment: Option[ProgramEnvironment])(body: => T): T = {
    val before = chosen.get
    chosen.set(environment)
    try body
    finally chosen.set(before)
  }
}
