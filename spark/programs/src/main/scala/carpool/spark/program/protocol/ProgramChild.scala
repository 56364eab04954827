package carpool.spark.program.protocol

import java.io.{InputStream, OutputStream}

import scala.concurrent.duration.FiniteDuration
import scala.jdk.CollectionConverters._

import carpool.metadata.jobs.{ApplicationSpec, Job}
import org.apache.spark.network.util.JavaUtils

/**
 * A program's JVM, on this machine or another. It learns which program to run through its
 * [[Channel]], so it can be started before that is known. It and all that it has started end when
 * the process that holds this object does, however that happens.
 */
trait ProgramChild {
  def requests: InputStream
  def replies: OutputStream
  def errors: InputStream

  /** None if it is still running. Throws a [[NodeFault]] if its machine no longer answers. */
  def awaitEnd(limit: FiniteDuration): Option[ProgramChild.Ending]

  /** From any thread. */
  def kill(): Unit

  /** Returns once it cannot be running any more. It may be called again. */
  def close(): Unit
}

object ProgramChild {
  val HeapKey = "spark.driver.memory"

  /**
   * All that is fixed when the JVM starts.
   *
   * @param folder its working folder, if its machine has that
   * @param variables besides the pool's. Only a jar has them here: a script's Python starts later.
   */
  final case class Shape(
      heapBytes: Long,
      folder: String,
      variables: Map[String, String] = Map.empty
  )

  object Shape {
    val DefaultHeapBytes: Long = 1L << 30

    def of(job: Job): Shape = {
      val spec = ApplicationSpec.of(job)
      Shape(
        Option(job.settings.get(HeapKey)).fold(DefaultHeapBytes)(JavaUtils.byteStringAsBytes),
        spec.folder,
        if (spec.form == ApplicationSpec.Form.JAR) spec.environment.asScala.toMap else Map.empty
      )
    }
  }

  /** @param unsaved the error for files that it has left in a working folder that is not kept */
  final case class Ending(
      status: Int,
      wasKilledForAStall: Boolean,
      diskWasFull: Boolean,
      unsaved: Option[String],
      site: String
  )
}
