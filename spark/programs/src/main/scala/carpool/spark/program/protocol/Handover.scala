package carpool.spark.program.protocol

import scala.collection.mutable

import carpool.link.Digest
import carpool.metadata.spec.StoredFile

/**
 * Collects the records from which the next driver rebuilds a [[ProgramService]]. The program's
 * daemon keeps them, each under a key. A record is one of the program's own requests, or else a
 * [[Handover.Record]]. See journal/programs-outlive-their-driver.md. Thread-safe.
 *
 * Most records go with the answer to their request, since the next driver answers every request
 * again that has no answer. Those in this object do no harm if that happens, so they go with
 * whichever answer comes next, in the order in which they were made.
 */
final class Handover {
  private val changes = mutable.LinkedHashMap.empty[String, Option[AnyRef]]

  def put(key: String, record: AnyRef): Unit = change(key, Some(record))
  def drop(key: String): Unit = change(key, None)

  private def change(key: String, record: Option[AnyRef]): Unit = synchronized {
    changes -= key
    changes(key) = record
  }

  /** By key, the records since the last call. None stands for one that is dropped. */
  def take(): Seq[(String, Option[AnyRef])] = synchronized {
    try changes.toSeq
    finally changes.clear()
  }
}

object Handover {
  sealed trait Record extends Serializable

  final case class Stowed(digest: Digest, file: StoredFile) extends Record
  final case class Published(name: String, schemaJson: String, files: Seq[StoredFile])
      extends Record

  /** The holders of the output's files with that digest have changed. */
  final case class Repaired(digest: Digest, holders: Seq[Int]) extends Record

  /** The program has had the stage's news, and so has added them to its accumulators. */
  final case class Told(number: Long) extends Record

  /** The same for some inputs of a stage that has not finished. */
  final case class Counted(number: Long, inputs: Seq[Int]) extends Record

  /** The program has had results that were made from these rows of the stage. */
  final case class Finished(number: Long, rows: FinishedRows) extends Record

  /** Its tasks have added shutdown hooks, in executors that end with their driver. */
  case object HadHooks extends Record

  /** Its tasks may have set static fields, in such executors. */
  case object HadStatics extends Record

  /** One of its stages was not deterministic. */
  case object Varied extends Record

  /** The keys of the records about one stage. */
  final case class KeysOf(number: Long) {
    val definition = s"stage $number"
    val demoted = s"demoted $number"
    val forgotten = s"forgotten $number"
    val told = s"told $number"
    val counted = s"counted $number"
    val finished = s"finished $number"

    def all: Seq[String] = Seq(definition, demoted, forgotten, told, counted, finished)
  }
}

/**
 * What a finished stage has left on the nodes.
 *
 * @param contents a digest of its accepted checksums
 * @param names those of its data
 */
final case class FinishedRows(contents: Digest, names: Seq[Digest])

/**
 * What a request has led to.
 *
 * @param value a [[Refusal]] if it has failed, and has left records all the same
 * @param keepAs the key under which the request itself becomes a record
 * @param records by key, those that must be kept if and only if the program gets this answer
 */
final case class Answer(
    value: Any,
    keepAs: Option[String] = None,
    records: Seq[(String, AnyRef)] = Nil
)
