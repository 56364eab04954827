package carpool.spark.program.client

import java.io.{ByteArrayInputStream, ByteArrayOutputStream}
import java.lang.ref.WeakReference

import scala.reflect.ClassTag

import carpool.spark.program.compat.WholeObjects
import carpool.spark.program.protocol.Records
import carpool.spark.task.RowSource
import org.apache.spark.{Partition, Partitioner, SparkContext, SparkEnv, TaskContext}
import org.apache.spark.carpool.core.Internals
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow

/**
 * What tasks see in place of an RDD that is persisted or checkpointed: a reader of the stages that
 * hold its records.
 */
private final class CachedRDD[T: ClassTag] private (
    sc: SparkContext,
    @transient val kept: Cache,
    @transient val isUnpersisted: () => Boolean,
    sources: IndexedSeq[RowSource],
    packing: CachedRDD.Packing,
    override val partitioner: Option[Partitioner]
) extends RDD[T](sc, Nil) {
  override protected def getPartitions: Array[Partition] =
    throw new IllegalStateException("its partitions are those of the RDD that it stands for")

  override def compute(split: Partition, task: TaskContext): Iterator[T] =
    Records.batches(sources(split.index), task).flatMap { case (_, batch) =>
      packing.unpack(batch).asInstanceOf[Iterator[T]]
    }
}

private object CachedRDD {
  private val BatchBytes = 1 << 20

  /**
   * The result does not keep `rdd` from becoming garbage.
   *
   * @param keep makes a stage of rows of `Records.Schema`, each in the partition that it came from
   */
  def of[T](rdd: RDD[T])(keep: RDD[InternalRow] => Shipped): CachedRDD[T] = {
    val sc = rdd.context
    val packing = new Packing(rdd.getStorageLevel.deserialized)
    val original = new WeakReference(rdd)
    val cache = new Cache(
      s"cached RDD ${rdd.id}",
      rdd.getNumPartitions,
      chosen => keep(Cache.only(original.get.mapPartitions(packing.pack), chosen))
    )
    val sources = rdd.partitions.indices.map(cache.source)
    val isUnpersisted = Internals.watchForUnpersist(rdd)
    new CachedRDD(sc, cache, isUnpersisted, sources, packing, rdd.partitioner)(
      Internals.classTagOf(rdd)
    )
  }

  /** @param keepsObjects whether Spark would keep the very objects, and never serialise them */
  private final class Packing(keepsObjects: Boolean) extends Serializable {
    def pack(records: Iterator[Any]): Iterator[InternalRow] =
      Iterator.continually(()).takeWhile(_ => records.hasNext).map { _ =>
        val bytes = new ByteArrayOutputStream
        val stream =
          if (keepsObjects) WholeObjects.writer(bytes)
          else SparkEnv.get.serializer.newInstance().serializeStream(bytes)
        while (records.hasNext && bytes.size < BatchBytes) stream.writeObject(records.next())
        stream.close()
        InternalRow(0, bytes.toByteArray)
      }

    def unpack(batch: Array[Byte]): Iterator[Any] = {
      val bytes = new ByteArrayInputStream(batch)
      val stream =
        if (keepsObjects) WholeObjects.reader(bytes)
        else SparkEnv.get.serializer.newInstance().deserializeStream(bytes)
      stream.asIterator
    }
  }
}
