package carpool.spark.program.protocol

import java.util.UUID

import scala.jdk.CollectionConverters._
import scala.reflect.{ClassTag, classTag}

import carpool.metadata.Pool
import carpool.metadata.common.Json
import carpool.metadata.jobs.{ApplicationSpec, FencingToken, Job}
import carpool.metadata.login.ShellVariables
import carpool.node.program.ProgramCall
import carpool.node.program.ProgramCall._
import org.apache.spark.network.util.JavaUtils

/**
 * A program's JVM, which is a child of a node's daemon. It learns which program to run through its
 * requests, so it can be started before that is known. See the [[ProgramCall]]s of the same names.
 * Every method blocks, and throws as [[ProgramDaemon.ask]] does. Thread-safe.
 */
final class ProgramChild(val daemon: ProgramDaemon, id: String) {
  def isFresh: Boolean = ask[java.lang.Boolean](new IsFresh)
  def assign(token: FencingToken): Unit = daemon.ask(id, new Assign(token))
  def poll(order: Poll): News = ask[News](order)
  def markBegun(request: Long): Unit = daemon.ask(id, new MarkBegun(request))
  def release(): Unit = daemon.ask(id, new Release)
  def kill(): Unit = daemon.ask(id, new Kill)

  /** Returns once it cannot be running any more. It may be called again. */
  def close(): Unit =
    try daemon.ask(id, new Close)
    catch { case _: ProgramDaemon.UnknownProcess => () }

  /** Those that earlier drivers have left, oldest first. */
  def records: Iterator[AnyRef] = Iterator
    .unfold(0L) { after =>
      val listed = ask[Array[Listed]](new ListRecords(after))
      listed.lastOption.map(listed -> _.sequence)
    }
    .flatten
    .map(read)

  def read(message: Listed): AnyRef = Channel.decode(
    Array.concat(
      (0 until message.slices).map(it =>
        daemon.ask(id, new ProgramCall.Read(message.sequence, it))
      ): _*
    )
  )

  def write(request: Long, key: String, message: Array[Byte]): Unit =
    for ((from, index) <- (0 until message.length by SLICE_BYTES).zipWithIndex)
      daemon.ask(id, new Write(request, key, index), message.slice(from, from + SLICE_BYTES))

  def commit(order: Commit): Unit = daemon.ask(id, order)

  private def ask[T: ClassTag](order: Order): T =
    Json.fromBytes(daemon.ask(id, order), classTag[T].runtimeClass).asInstanceOf[T]
}

object ProgramChild {
  val HeapKey = "spark.driver.memory"
  val DefaultHeapBytes: Long = 1L << 30

  def start(
      daemon: ProgramDaemon,
      shape: Shape,
      isSpare: Boolean = false,
      id: String = s"${UUID.randomUUID}"
  ): ProgramChild = {
    daemon.ask(id, new Start(shape, isSpare))
    new ProgramChild(daemon, id)
  }

  /** Blocks until the job's command has handed over its shell's variables, if it has any. */
  def inheritedBy(job: Job, pool: Pool, requireWanted: Runnable): Map[String, String] =
    if (ApplicationSpec.of(job).inherited.isEmpty) Map.empty
    else {
      val night = pool.journal.job(job.name).flatMap(it => pool.journal.night(it.night)).get
      new ShellVariables(pool.documents).ask(job.name, night.runId, requireWanted).asScala.toMap
    }

  /** @param inherited only a jar's is asked for, since a script's Python starts later */
  def shapeOf(job: Job, inherited: => Map[String, String] = Map.empty): Shape = {
    val spec = ApplicationSpec.of(job)
    new Shape(
      Option(job.settings.get(HeapKey)).fold(DefaultHeapBytes)(JavaUtils.byteStringAsBytes),
      spec.folder,
      if (spec.form == ApplicationSpec.Form.JAR) (inherited ++ spec.environment.asScala).asJava
      else Map.empty[String, String].asJava,
      spec.missesInput
    )
  }
}
