package carpool.spark.program.client

import java.nio.charset.StandardCharsets.UTF_8
import java.nio.file.{Files, Path}
import java.nio.file.StandardCopyOption.ATOMIC_MOVE
import java.util.{List => JList}

import scala.collection.mutable
import scala.jdk.CollectionConverters._

import carpool.link.Digest
import carpool.metadata.catalog.{Segment, Table}
import carpool.metadata.common.UserError
import carpool.metadata.jobs.ProgramReads
import carpool.metadata.spec.StoredFile
import carpool.spark.load.Cutter
import carpool.spark.load.source.{Source, Survey, Workers}
import carpool.spark.plan.Snapshot

/**
 * Shows the reference each table that the job changed, as the job saw it after as many changes. Rows
 * that the job saved, read and removed again are made anew from the reference's own writes. Thread-safe.
 *
 * @param folder where the host looks for a chunk, under its digest, before it asks the pool.
 *   Without one, such rows stay gone.
 * @param stored gives the tables that the pool has now
 * @param replaced have the segments that programs have replaced, as far as the pool still keeps them
 */
private final class Replay(
    reads: ProgramReads,
    folder: Option[Path],
    stored: () => Seq[Table],
    replaced: Seq[Table]
) {
  private val recorded = reads.segments.asScala.map(segment => segment.id -> segment).toMap
  private val remade = mutable.Map.from(recorded.filter(_._2.chunks.isEmpty))
  private val changes = mutable.Map.empty[String, Int].withDefaultValue(0)
  private val readings = mutable.Map.empty[String, Int].withDefaultValue(0)

  def covers(name: String): Boolean = reads.tables.containsKey(name)

  /** Throws unless the job made this very change more often than its replay has so far. */
  def requireMade(name: String, change: String): Unit = synchronized {
    val (question, answer) = Replay.changing(name, change)
    val made = reads.copies.getOrDefault(question, JList.of()).asScala.count(_ == answer)
    readings(question + answer) += 1
    if (readings(question + answer) > made) throw Replay.newWrite(name)
  }

  /** Those that it covers, and that exist at this point of the program. */
  def tables(now: Seq[Table]): Seq[Table] = synchronized {
    val known = segmentsIn(now)
    reads.tables.keySet.asScala.toSeq.map(versionOf(_, 0)).filter(_.outline != null).map {
      version =>
        val segments = version.segmentIds.asScala.map(id => known.getOrElse(id, Replay.gone(id)))
        version.outline.withSegments(segments.asJava)
    }
  }

  /** Whether the table's next change spares rows that must be made anew, and those can be read. */
  def needsSparedRows(name: String): Boolean = synchronized {
    folder.nonEmpty && covers(name) && {
      val known = segmentsIn(stored())
      missingAfterChange(name).exists(it => it.id != versionOf(name, 1).segmentIds.asScala.last) &&
      versionOf(name, 0).segmentIds.asScala.forall(known.contains)
    }
  }

  /** @param sources the rows of the segments that the change adds. Called only if any is missing. */
  def change(name: String, sources: => Seq[Source], workers: Workers): Unit = synchronized {
    lazy val surveyed = sources.map(source => source -> Survey.of(source, workers))
    for (into <- folder; segment <- missingAfterChange(name))
      if (
        surveyed.exists { case (source, survey) => remake(segment, source, survey, workers, into) }
      )
        remade(segment.id) = segment
    changes(name) += 1
  }

  /** The table that the job had for its next reading of files in that way, if it had one. */
  def nextCopy(reading: String): Option[String] = synchronized {
    readings(reading) += 1
    Option(reads.copies.get(reading))
      .map(names => names.get(readings(reading).min(names.size) - 1))
      .filter(_.nonEmpty)
  }

  /** Whether the job's next save to that path found that it existed. */
  def wasTaken(path: String): Boolean = nextCopy(Replay.lookingAt(path)).nonEmpty

  private def versionOf(name: String, furtherChanges: Int): ProgramReads.Version = {
    val versions = reads.tables.get(name)
    versions.get((changes(name) + furtherChanges).min(versions.size - 1))
  }

  private def segmentsIn(tables: Seq[Table]): Map[String, Segment] =
    (replaced ++ tables)
      .flatMap(_.segments.asScala)
      .map(segment => segment.id -> segment)
      .toMap ++ remade

  private def missingAfterChange(name: String): Seq[Segment] = {
    val (known, before) = (segmentsIn(stored()), versionOf(name, 0).segmentIds)
    val added = versionOf(name, 1).segmentIds.asScala.toSeq.filterNot(before.contains)
    added.filterNot(known.contains).flatMap(recorded.get)
  }

  /** False unless the rows give the very chunks that the job had. */
  private def remake(
      segment: Segment,
      source: Source,
      survey: Survey,
      workers: Workers,
      folder: Path
  ) = {
    val chunks = segment.chunks.asScala.toSeq
    val starts = chunks.scanLeft(0L)(_ + _.rows)
    survey.rows == starts.last && chunks.map(_.digest) ==
      new Cutter(source, survey, Int.MaxValue).cutOnly(starts.zip(starts.tail), workers) { chunk =>
        val (digest, draft) = (Digest.of(chunk.bytes), Files.createTempFile(folder, "chunk", ""))
        Files.move(Files.write(draft, chunk.bytes), folder.resolve(digest.hex), ATOMIC_MOVE)
        digest
      }
  }
}

private object Replay {
  private val GoneChunk = new StoredFile("gone", new Digest(0, 0), 1, 1, JList.of())

  /** A program may well use a table whose rows are gone, as long as it does not read them. */
  private def gone(id: String) = new Segment(id, JList.of(), JList.of(GoneChunk), 0, JList.of(), 0)

  /** A digest, since a path may hold a password. */
  def lookingAt(path: String): String = Digest.of(s"save to $path".getBytes).hex

  /** How [[ProgramReads.copies]] has a change. Its digest is short, since there may be thousands. */
  def changing(name: String, change: String): (String, String) =
    s"changes to $name" -> Digest.of(change.getBytes(UTF_8)).hex.take(16)

  /** A program that took such a write for done might go on to archive or delete its input. */
  def newWrite(target: String): UserError = new UserError(
    s"nothing was written to $target, because this run only makes the job's lost output again, " +
      "and the complete run made no such write"
  )

  def requireRowsOf(snapshot: Snapshot): Unit = if (snapshot.chunks.contains(GoneChunk))
    throw new UserError(
      s"the job has no reference, because rows that it read from table ${snapshot.table.name} are " +
        "gone and cannot be made again. The job itself, or a later change, has removed them"
    )
}
