package carpool.spark.load

import scala.collection.mutable
import scala.jdk.CollectionConverters._
import scala.util.Using

import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.types.StructType

import carpool.metadata.Pool
import carpool.metadata.catalog.{Segment, SegmentTrim, Table}
import carpool.metadata.common.UserError
import carpool.metadata.spec.StoredFile
import carpool.node.client.Uploader
import carpool.node.client.Uploader.Upload
import carpool.spark.load.format.Columns
import carpool.spark.load.source.{ChunkBuffer, Workers}
import carpool.spark.plan.{FolderPaths, Snapshot}

/**
 * Prepares the removal of partitions from a table. A loaded segment records which rows each folder
 * has, so only a chunk that straddles a removed and a remaining partition is fetched and stored
 * again. A segment that a program wrote does not, so all its chunks are fetched.
 */
private[load] final class PartitionRemover(
    table: Table,
    pool: Pool,
    uploader: Uploader,
    workers: Workers
) {
  import PartitionRemover._

  private val schema = new Snapshot(table).schema
  private val columns = columnsOf(table)

  /** Returns `None` if the segment has none of those partitions. */
  def trim(segment: Segment, isRemoved: String => Boolean): Option[SegmentTrim] = {
    for (folder <- segment.folders.asScala.headOption)
      if (FolderPaths.columns(folder.path) != columns.names.toSeq)
        throw new UserError(
          s"${table.name} is partitioned by ${columns.names.mkString(", ")}, but some of its rows " +
            s"came from folders such as ${folder.path}. Load the whole table again"
        )
    val chunks = segment.chunks.asScala.toIndexedSeq
    val trimmed =
      if (segment.folders.isEmpty) workers.map(chunks)(filter(_, partitionByValues(), isRemoved))
      else
        workers.map(chunks.zip(runsByChunk(segment))) { case (chunk, runs) =>
          val paths = runs.map(_._1).toSet
          if (!paths.exists(isRemoved)) None
          else if (paths.forall(isRemoved)) Some(TrimmedChunk(paths, chunk.rows, None))
          else {
            val pathOfEachRow = runs.iterator.flatMap { case (path, n) =>
              Iterator.fill(n.toInt)(path)
            }
            filter(chunk, _ => pathOfEachRow.next(), isRemoved)
          }
        }
    val byIndex = trimmed.zipWithIndex.collect { case (Some(it), index) => Int.box(index) -> it }
    val partitions = segment.loadedFolders.asScala.map(_.path).filter(isRemoved).toSet ++
      byIndex.flatMap(_._2.partitions)
    val remainders = byIndex.flatMap { case (index, it) => it.remainder.map(index -> _) }
    Option.when(partitions.nonEmpty) {
      val (rows, indexes) = (byIndex.map(_._2.rows).sum, byIndex.map(_._1).toSet)
      new SegmentTrim(segment.id, partitions.asJava, rows, indexes.asJava, remainders.toMap.asJava)
    }
  }

  /** @param partitionOf is called once for each row, in order */
  private def filter(
      chunk: StoredFile,
      partitionOf: InternalRow => String,
      isRemoved: String => Boolean
  ): Option[TrimmedChunk] = Using.resource(new ChunkBuffer(schema)) { kept =>
    val verdicts = mutable.Map.empty[String, Boolean]
    new StoredRows(schema, pool, uploader.stores).foreachIn(chunk) { row =>
      val partition = partitionOf(row)
      if (!verdicts.getOrElseUpdate(partition, isRemoved(partition))) kept.add(row)
    }
    val keptRows = kept.rows
    Option.when(keptRows < chunk.rows) {
      val remainder = Option.when(keptRows > 0)(storeBeside(chunk, kept.take(), keptRows))
      TrimmedChunk(verdicts.filter(_._2).keySet.toSet, chunk.rows - keptRows, remainder)
    }
  }

  /** The function that it returns is for one thread. */
  private def partitionByValues(): InternalRow => String = {
    val indexes = columns.names.toSeq.map(schema.fieldIndex)
    val paths = mutable.Map.empty[Seq[Any], String]
    row => {
      val values = indexes.map { index =>
        if (row.isNullAt(index)) null
        else InternalRow.copyValue(row.get(index, schema(index).dataType))
      }
      paths.getOrElseUpdate(values, FolderPaths.of(columns, InternalRow.fromSeq(values)))
    }
  }

  /** The same holders keep the segment's layout true. One that is down fetches its copy later. */
  private def storeBeside(chunk: StoredFile, bytes: Array[Byte], rows: Long): StoredFile = {
    val holders = chunk.holders.asScala.filter(pool.spec.takesWork(_))
    val live = holders.filter(pool.membership.live.contains)
    val upload = new Upload(chunk.name, bytes, rows, live.asJava, holders.asJava)
    uploader.uploadAll(java.util.List.of(upload)).get(0)
  }
}

private[load] object PartitionRemover {

  /** @param rows how many the removed partitions had in it */
  private final case class TrimmedChunk(
      partitions: Set[String],
      rows: Long,
      remainder: Option[StoredFile]
  )

  /** The table's partition columns, the outermost first. */
  def columnsOf(table: Table): StructType = {
    val schema = new Snapshot(table).schema
    StructType(table.definition.partitionColumns.asScala.toSeq.flatMap(Columns.named(schema, _)))
  }

  def whole(segment: Segment): SegmentTrim = new SegmentTrim(
    segment.id,
    segment.loadedFolders.asScala.map(_.path).toSet.asJava,
    segment.rows,
    (0 until segment.chunks.size).map(Int.box).toSet.asJava,
    java.util.Map.of()
  )

  /**
   * Refuses the commit unless the partitions that a sync or a drop changes are in the same segments
   * as when it read the table. Others may change other partitions meanwhile.
   */
  def requireUnchanged(seen: Table, latest: Table, isChanged: String => Boolean): Unit = {
    def concerned(table: Table) = table.segments.asScala.collect {
      case it if it.folders.isEmpty && !it.chunks.isEmpty => it.id
      case it if it.loadedFolders.asScala.exists(folder => isChanged(folder.path)) => it.id
    }
    def expired(table: Table) =
      table.history.expiredFolders.asScala.filter(it => isChanged(it.path))
    if (concerned(seen) != concerned(latest) || expired(seen) != expired(latest))
      throw new UserError(
        s"another command has just changed the same rows of ${seen.name}, so this one changed " +
          "nothing: run it again"
      )
  }

  /** For each chunk, the folders that it has rows of, in order, each with the number of those rows. */
  private def runsByChunk(segment: Segment): IndexedSeq[Seq[(String, Long)]] = {
    val folders = segment.folders.asScala.toIndexedSeq
    val folderStarts = folders.scanLeft(0L)(_ + _.rows)
    val chunkStarts = segment.chunks.asScala.toIndexedSeq.scanLeft(0L)(_ + _.rows)
    require(folderStarts.last == chunkStarts.last, s"the folders of ${segment.id} lack some rows")
    chunkStarts.zip(chunkStarts.tail).map { case (start, end) =>
      Iterator
        .from(folderStarts.search(start + 1).insertionPoint - 1)
        .takeWhile(folderStarts(_) < end)
        .map(i => folders(i).path -> (folderStarts(i + 1).min(end) - folderStarts(i).max(start)))
        .toSeq
    }
  }
}
