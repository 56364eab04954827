package carpool.spark.load

import java.util.Arrays

import scala.jdk.CollectionConverters._
import scala.util.Using

import org.apache.hadoop.fs.Path
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.execution.datasources.PartitionedFile
import org.apache.spark.sql.types.DataType

import carpool.metadata.Pool
import carpool.metadata.catalog.{OutsideRows, Segment, Table, Trust}
import carpool.metadata.common.UserError
import carpool.node.store.StoreClient
import carpool.spark.load.format.Units
import carpool.spark.load.source.{Source, Survey, Workers}
import carpool.spark.plan.Snapshot

/**
 * Refuses to append files whose rows a program may have saved in the table by a way that names no
 * folder, such as a checkpoint, an RDD, pandas or another table.
 *
 * @param fresh the files to store
 * @param trustsNewRows see [[Trust.NEW_ROWS]]
 */
private[load] final class ProgramRows(
    table: Table,
    fresh: Source,
    survey: Survey,
    pool: Pool,
    workers: Workers,
    trustsNewRows: Boolean
) {
  import ProgramRows._

  private val schema = new Snapshot(table).schema
  private val columns = PartitionRemover.columnsOf(table)
  private val isInPartitionFolders =
    fresh.folderColumns.corresponds(columns)(_.name equalsIgnoreCase _.name)

  /** Throws a `UserError` if these segments of the table may have rows of the files. */
  def requireNoneIn(segments: Seq[Segment]): Unit = {
    val neighbours = segments.map(it => it -> filesBeside(it)).filter(_._2.nonEmpty)
    // The program may have changed every row, so rows that differ do not clear such a file.
    val older = neighbours.flatMap { case (segment, files) =>
      val savedAtMillis = OutsideRows.in(segment).untracedAtMillis
      files.filter(savedAtMillis > 0 && _.modificationTime <= savedAtMillis).map(_.toPath)
    }
    if (older.nonEmpty) throw refusal("that it may have read from", older.distinct)
    // Files with other columns are refused for that.
    if (neighbours.nonEmpty && DataType.equalsIgnoreCaseAndNullability(schema, fresh.schema))
      for (file <- findRepeated(neighbours.map(_._1), neighbours.flatMap(_._2).map(_.toPath).toSet))
        throw refusal("that are also in", Seq(file))
    // Such a file may have been written again since the program read it.
    for (
      (segment, files) <- neighbours if OutsideRows.in(segment).cameThroughMemory && !trustsNewRows
    )
      throw refusal(
        "that it may have read from an earlier version of",
        files.map(_.toPath).distinct,
        MovedRows.advice(Trust.NEW_ROWS)
      )
  }

  /** The files of the partitions in which the segment may have rows from outside the table. */
  private def filesBeside(segment: Segment): Seq[PartitionedFile] = {
    def files = survey.slices.map(_.file)
    Option(OutsideRows.in(segment).partitions).map(_.asScala.toSet) match {
      case Some(partitions) if partitions.isEmpty => Nil
      case Some(partitions) if isInPartitionFolders =>
        val hash = RowSampler.hasherOf(fresh.folderColumns)
        files.filter(file => partitions(hash(file.partitionValues)))
      case _ => files
    }
  }

  /** One of the files that has a row of the segments. It compares the hashes of all rows. */
  private def findRepeated(segments: Seq[Segment], files: Set[Path]): Option[Path] =
    Using.resource(pool.newCalls(null)) { calls =>
      val stored = new StoredRows(schema, pool, new StoreClient(calls))
      val saved =
        for (segment <- segments.toIndexedSeq; chunk <- segment.chunks.asScala)
          yield Piece(None, chunk.rows, stored.foreachIn(chunk))
      val added =
        for (slice <- survey.slices.toIndexedSeq if files(slice.file.toPath))
          yield Piece(
            Some(slice.file.toPath),
            slice.rows,
            visit =>
              fresh.whileUnchanged(slice.file)(fresh.reader.read(slice.file)(_.foreach(visit)))
          )
      val sides = Seq(saved, added).sortBy(_.map(_.rows).sum)
      val passes = (sides.head.map(_.rows).sum / MaxHashesInMemory).toInt + 1
      (0 until passes).iterator
        .flatMap(pass => findCommon(sides.head, sides.last, Math.floorMod(_, passes) == pass))
        .nextOption()
    }

  private def findCommon(
      smaller: IndexedSeq[Piece],
      larger: IndexedSeq[Piece],
      isInPass: Long => Boolean
  ): Option[Path] = {
    def foreachHash(piece: Piece)(visit: Long => Unit) =
      piece.foreachRow(RowSampler.hasherOf(schema).andThen(visit))
    def find(pieces: IndexedSeq[Piece])(isWanted: Long => Boolean) = workers
      .map(pieces) { piece =>
        var found = Option.empty[(Piece, Long)]
        foreachHash(piece)(hash => if (found.isEmpty && isWanted(hash)) found = Some(piece -> hash))
        found
      }
      .flatten
      .headOption
    val hashes = Array.concat(workers.map(smaller) { piece =>
      val own = Array.newBuilder[Long]
      foreachHash(piece)(hash => if (isInPass(hash)) own += hash)
      own.result()
    }: _*)
    Arrays.sort(hashes)
    find(larger)(Arrays.binarySearch(hashes, _) >= 0).flatMap { case (piece, hash) =>
      piece.file.orElse(find(smaller)(_ == hash).flatMap(_._1.file))
    }
  }

  private def refusal(relation: String, files: Seq[Path], advice: String = "") = new UserError(
    s"nothing was appended, because a program has saved rows in ${table.name} $relation " +
      s"${Units.listedPaths(files)}. Name only the new files, or give --sync --delete in place of " +
      "--append to replace the program's rows. If the files hold only new rows, give --confirm-new" + advice
  )
}

private object ProgramRows {
  private val MaxHashesInMemory = (Runtime.getRuntime.maxMemory / 64).min(1L << 30)

  /** A slice of a file, or else a chunk. */
  private final case class Piece(
      file: Option[Path],
      rows: Long,
      foreachRow: (InternalRow => Unit) => Unit
  )
}
