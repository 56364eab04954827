package carpool.spark.program.compat

import java.io.{ByteArrayInputStream, ByteArrayOutputStream, File, IOException}
import java.nio.ByteBuffer

import scala.util.Using

import carpool.spark.scratch.DamagedFileException
import org.apache.commons.io.FileUtils
import org.rocksdb.{Options, RocksDB, RocksDBException, RocksIterator, Status, WriteOptions}

/**
 * An aggregation's keys with their totals, by the keys' hash codes. They are kept as [[WholeObjects]] in
 * RocksDB, which comes with Spark, frees the space of replaced values and has a checksum for each block.
 *
 * @param folder must not exist yet, and is deleted by [[close]]
 */
final class TotalsOnDisk(folder: File) extends AutoCloseable {
  RocksDB.loadLibrary()

  /** Its buffers are outside the heap, so they are kept small. */
  private val options = new Options().setCreateIfMissing(true).setWriteBufferSize(16L << 20)
  private val withoutLog = new WriteOptions().setDisableWAL(true)
  private val store = reporting(RocksDB.open(options, folder.getPath))
  private var cursors = List.empty[RocksIterator]

  /** Replaces all that it had for this hash code, and returns the number of bytes. */
  def put(hash: Int, totals: Seq[(Any, Any)]): Long = {
    val bytes = new ByteArrayOutputStream
    val parts = totals.flatMap(_.productIterator).toArray
    Using.resource(WholeObjects.writer(bytes))(_.writeObject(parts))
    reporting(store.put(withoutLog, keyOf(hash), bytes.toByteArray))
    bytes.size.toLong
  }

  def get(hash: Int): Seq[(Any, Any)] =
    Option(reporting(store.get(keyOf(hash)))).toSeq.flatMap(read)

  /** By hash code, and then as they were put. */
  def inOrder: Iterator[(Any, Any)] = {
    val cursor = store.newIterator()
    cursors ::= cursor
    cursor.seekToFirst()
    Iterator.unfold(cursor)(it => nextOf(it).map(_ -> it)).flatMap(read)
  }

  /** The thread of `pipe` may ask after the task has ended, and a closed cursor would crash the JVM. */
  private def nextOf(cursor: RocksIterator): Option[Array[Byte]] = synchronized {
    if (!cursor.isOwningHandle) throw new IOException("the task has ended")
    // A cursor that meets damage only becomes invalid, as it does at the end.
    reporting(cursor.status())
    Option.when(cursor.isValid) {
      try cursor.value
      finally cursor.next()
    }
  }

  override def close(): Unit = synchronized {
    (cursors ++ Seq[AutoCloseable](store, withoutLog, options)).foreach(_.close())
    FileUtils.deleteQuietly(folder): Unit
  }

  /** RocksDB compares keys as unsigned bytes. */
  private def keyOf(hash: Int) =
    ByteBuffer.allocate(Integer.BYTES).putInt(hash ^ Int.MinValue).array

  private def read(bytes: Array[Byte]): Seq[(Any, Any)] = {
    val parts = WholeObjects.reader(new ByteArrayInputStream(bytes)).readObject[Array[Any]]()
    parts.grouped(2).map(pair => (pair(0), pair(1))).toSeq
  }

  private def reporting[T](step: => T): T =
    try step
    catch {
      case e: RocksDBException if Option(e.getStatus).exists(_.getCode == Status.Code.Corruption) =>
        throw new DamagedFileException(e.getMessage)
      case e: RocksDBException => throw new IOException(s"Cannot spill to $folder: $e", e)
    }
}
