package carpool.spark.app

import java.io.{ByteArrayInputStream, ByteArrayOutputStream, NotSerializableException}

import scala.reflect.ClassTag

import carpool.spark.shipped.Records
import carpool.spark.task.BlockSource
import org.apache.spark.{Partition, Partitioner, SparkContext, SparkEnv, TaskContext}
import org.apache.spark.carpool.Internals
import org.apache.spark.rdd.RDD
import org.apache.spark.serializer.{KryoSerializer, Serializer}
import org.apache.spark.sql.catalyst.InternalRow

/**
 * What tasks see in place of an RDD that is persisted or checkpointed: a reader of the stage that
 * holds its records.
 */
private final class CachedRDD[T: ClassTag] private (
    sc: SparkContext,
    @transient val stage: Shipped,
    @transient val isUnpersisted: () => Boolean,
    sources: IndexedSeq[BlockSource],
    packing: CachedRDD.Packing,
    override val partitioner: Option[Partitioner]
) extends RDD[T](sc, Nil) {
  override protected def getPartitions: Array[Partition] =
    throw new IllegalStateException("its partitions are those of the RDD that it stands for")

  override def compute(split: Partition, task: TaskContext): Iterator[T] =
    Records.batches(sources(split.index), task).flatMap { case (how, batch) =>
      packing.unpack(how, batch).asInstanceOf[Iterator[T]]
    }
}

private object CachedRDD {
  private val BatchBytes = 1 << 20

  /** @param keep makes a stage of rows of `Records.Schema`, each in the partition that it came from */
  def of[T](rdd: RDD[T])(keep: RDD[InternalRow] => Shipped): CachedRDD[T] = {
    val sc = rdd.context
    val packing = new Packing(Vector(SparkEnv.get.serializer, new KryoSerializer(sc.getConf)))
    val stage = keep(rdd.mapPartitions(packing.pack))
    val sources = (0 until stage.partitions).map(Wanted.partition(stage, _))
    val isUnpersisted = Internals.watchForUnpersist(rdd)
    new CachedRDD(sc, stage, isUnpersisted, sources, packing, rdd.partitioner)(
      Internals.classTagOf(rdd)
    )
  }

  /**
   * Spark caches objects that the program's serialiser can't write, so Kryo stands by for those. Each
   * batch comes with the number of the serialiser that wrote it.
   */
  private final class Packing(serializers: Vector[Serializer]) extends Serializable {
    def pack(all: Iterator[Any]): Iterator[InternalRow] = {
      val records = all.buffered
      lazy val how = if (isSerialisable(records.head)) 0 else 1
      Iterator.continually(()).takeWhile(_ => records.hasNext).map { _ =>
        val bytes = new ByteArrayOutputStream
        val stream = serializers(how).newInstance().serializeStream(bytes)
        while (records.hasNext && bytes.size < BatchBytes) stream.writeObject(records.next())
        stream.close()
        InternalRow(how, bytes.toByteArray)
      }
    }

    def unpack(how: Int, batch: Array[Byte]): Iterator[Any] =
      serializers(how).newInstance().deserializeStream(new ByteArrayInputStream(batch)).asIterator

    private def isSerialisable(record: Any): Boolean =
      try serializers.head.newInstance().serialize(record).hasRemaining
      catch { case _: NotSerializableException => false }
  }
}
