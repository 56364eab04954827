package carpool.spark.load

import java.io.{ByteArrayInputStream, FileNotFoundException}

import scala.jdk.CollectionConverters._

import org.apache.hadoop.fs.Path
import org.apache.spark.paths.SparkPath
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.types.DataTypeUtils
import org.apache.spark.sql.catalyst.util.CaseInsensitiveMap
import org.apache.spark.sql.execution.datasources._
import org.apache.spark.sql.types.{DataType, StructType}

import carpool.link.Digest
import carpool.metadata.common.UserError
import carpool.metadata.journal.RecordedPlan.{Blob, Load}
import carpool.spark.columnar.chunk.ChunkReader
import carpool.spark.hadoop.{FileSystems, LimitedCodec}
import carpool.spark.load.format.{SourceFormat, Units}
import carpool.spark.load.source.{CountedSlice, Source, Survey, Workers}
import carpool.spark.plan.FolderPaths

/**
 * Makes the chunks of a recorded load again, from its source files. Each must come out with the
 * digest that it had, so any change to a row is found, although the load took no digest of a file.
 *
 * @param session with [[LoadMain.ReaderSettings]]
 * @param locate gives the place where a recorded path now is
 */
final class ChunkRebuilder(
    session: SparkSession,
    table: String,
    load: Load,
    locate: String => String
) {
  private val recorded = load.source
  private val chunks = load.chunks.asScala.toIndexedSeq
  private val chunkStarts = chunks.scanLeft(0L)(_ + _.rows)
  private val schema = columnsOf(recorded.schemaJson)
  private val folderColumns = StructType(recorded.folderColumns.asScala.toSeq.map(schema(_)))
  private lazy val hadoopSettings = session.sessionState.newHadoopConf()

  /** Each file as one slice. */
  private val slices = {
    val files = recorded.files.asScala.toIndexedSeq
    files.lazyZip(files.scanLeft(0L)(_ + _.rows)).map { (file, firstRow) =>
      val values =
        if (folderColumns.isEmpty) Nil
        else FolderPaths.values(file.folder, DataTypeUtils.toAttributes(folderColumns))
      val path = SparkPath.fromPath(new Path(locate(file.path)))
      val whole =
        PartitionedFile(InternalRow.fromSeq(values), path, 0, file.bytes, fileSize = file.bytes)
      CountedSlice(whole, firstRow, firstRow + file.rows)
    }
  }

  if (slices.lastOption.fold(0L)(_.endRow) != chunkStarts.last)
    throw new UserError(s"the recorded plan is damaged: the chunks of $table do not fit its files")

  /** Throws a `UserError` unless the files of the wanted chunks are there, with the sizes they had. */
  def requireFiles(isWanted: Blob => Boolean): Unit = {
    val files = indicesOf(isWanted).flatMap(slicesOf).distinct.map(_.file)
    val sizes = files.map(file => file -> sizeOf(file.toPath))
    val missing = sizes.collect { case (file, None) => file }
    if (missing.nonEmpty)
      throw new UserError(
        s"table $table was loaded from ${named(missing)}, which cannot be found. " +
          "If the files have moved, say where with --moved OLD=NEW"
      )
    for ((file, Some(bytes)) <- sizes if bytes != file.fileSize)
      throw changed(s"${named(Seq(file))} has $bytes bytes, and had ${file.fileSize}")
  }

  /** Passes each wanted chunk to `store`, from several threads. */
  def rebuild(isWanted: Blob => Boolean, workers: Workers)(
      store: (Blob, Array[Byte]) => Unit
  ): Unit = {
    val wanted = indicesOf(isWanted)
    val byFirstRow = wanted.map(index => chunkStarts(index) -> index).toMap
    val cutter = new Cutter(source, Survey(slices, load.estimatedBytes, Nil), Int.MaxValue)
    try
      cutter.cutOnly(wanted.map(i => (chunkStarts(i), chunkStarts(i + 1))), workers) { chunk =>
        val index = byFirstRow(chunk.firstRow)
        // Releases up to 0.3.0 stored the blocks as they are, and not column by column.
        val bytes =
          if (chunk.bytes.length == chunks(index).bytes) chunk.bytes
          else ChunkReader.blocks(new ByteArrayInputStream(chunk.bytes)).readAllBytes()
        if (Digest.of(bytes) != chunks(index).digest)
          throw new UserError(
            s"its rows ${chunk.firstRow + 1} to ${chunk.firstRow + chunk.rows}, from " +
              s"${named(slicesOf(index).map(_.file))}, are not those that were loaded"
          )
        store(chunks(index), bytes)
      }
    catch {
      case e: Cutter.RowCountChanged =>
        throw changed(s"${named(Seq(e.file))} has another number of rows")
      case e: UserError => throw changed(e.getMessage)
    }
  }

  private def source: Source = {
    val format = SourceFormat.called(recorded.format).reader
    val noFiles = new InMemoryFileIndex(session, Nil, Map.empty, Some(schema))
    val unrecorded = Map(LimitedCodec.SkipsDamageKey -> "true")
    val options = CaseInsensitiveMap(unrecorded ++ recorded.options.asScala)
    val inFiles = columnsOf(recorded.fileSchemaJson)
    val relation = HadoopFsRelation(noFiles, folderColumns, inFiles, None, format, options)(session)
    new Source(relation, Nil, schema, Option(recorded.mode))
  }

  private def indicesOf(isWanted: Blob => Boolean) = chunks.indices.filter(i => isWanted(chunks(i)))

  private val sliceEnds = slices.map(_.endRow)

  private def slicesOf(chunk: Int): Seq[CountedSlice] = {
    def sliceOf(row: Long) = sliceEnds.search(row + 1).insertionPoint
    slices.slice(sliceOf(chunkStarts(chunk)), sliceOf(chunkStarts(chunk + 1) - 1) + 1)
  }

  private def sizeOf(path: Path): Option[Long] = FileSystems.explaining("open", path.toString) {
    try Some(path.getFileSystem(hadoopSettings).getFileStatus(path).getLen)
    catch { case _: FileNotFoundException => None }
  }

  private def named(files: Seq[PartitionedFile]): String = Units.listedPaths(files.map(_.toPath))

  private def changed(how: String) =
    new UserError(s"the source files of table $table have changed since it was loaded: $how")

  private def columnsOf(json: String) = DataType.fromJson(json).asInstanceOf[StructType]
}
