package carpool.spark.program.client

import java.util.{List => JList, Map => JMap}

import scala.collection.mutable
import scala.jdk.CollectionConverters._
import scala.util.Try

import carpool.metadata.catalog.{LoadHistory, Table}
import carpool.metadata.common.Json
import carpool.metadata.jobs.ProgramReads
import carpool.spark.program.protocol.{Launch, Request}

/** Tells the host the job's [[ProgramReads]], one by one, for [[Replay]]. Thread-safe. */
private final class ReadsRecorder(host: HostLine, launch: Launch) {
  private val names = mutable.Set.empty[String]
  private val segmentIds = mutable.Set.empty[String]

  def beforeChange(name: String, table: => Option[Table]): Unit =
    synchronized(if (!names(name)) note(name, table))

  /** It never throws, since the change has been made. */
  def afterChange(name: String, table: => Option[Table]): Unit = synchronized(
    Try(note(name, table))
  )

  def noteCopy(reading: String, table: Option[String]): Unit =
    send(new ProgramReads(JMap.of(), JList.of(), JMap.of(reading, JList.of(table.getOrElse("")))))

  /** It never throws either. */
  def noteChange(name: String, change: String): Unit = Try {
    val (question, answer) = Replay.changing(name, change)
    noteCopy(question, Some(answer))
  }

  /** For a save that needs its path to be new. */
  def noteTaken(path: String, isTaken: Boolean): Unit =
    noteCopy(Replay.lookingAt(path), Option.when(isTaken)("taken"))

  private def note(name: String, table: Option[Table]): Unit = {
    val all = table.toSeq.flatMap(_.segments.asScala)
    val outline = table.map(_.withSegments(JList.of()).withHistory(LoadHistory.EMPTY))
    val version = new ProgramReads.Version(outline.orNull, all.map(_.id).asJava)
    val fresh = all.filter(it => (launch.owns(it.id) || it.chunks.isEmpty) && segmentIds.add(it.id))
    send(new ProgramReads(JMap.of(name, JList.of(version)), fresh.asJava, JMap.of()))
    names += name
  }

  private def send(reads: ProgramReads): Unit = host(Request.Saw(Json.toBytes(reads)))
}
