package carpool.spark.app

import java.io.ByteArrayInputStream
import java.util.concurrent.atomic.AtomicLong

import scala.util.Using

import carpool.link.Digest
import carpool.pool.StoredFile
import carpool.spark.plan.{Binder, Stage}
import carpool.spark.shipped.{Done, Records, Request}
import carpool.spark.task.{BlockSource, KeySampleExec, Router}
import org.apache.spark.TaskContext
import org.apache.spark.carpool.Internals
import org.apache.spark.rdd.RDD

/** Has the host run what the program asks for. Thread-safe. */
private final class Actions(host: HostLine, shipper: Shipper) extends Internals.Elsewhere {
  private val count = new AtomicLong

  /** The latest queries' shuffles, for later queries that have the same. */
  private val recent = java.util.Collections.synchronizedMap(
    new java.util.LinkedHashMap[Digest, Shipped](16, 0.75f, true) {
      override def removeEldestEntry(eldest: java.util.Map.Entry[Digest, Shipped]): Boolean =
        size > Actions.MostRecentStages
    }
  )

  /** Every action ends here, on an RDD or a DataFrame. Its results are one more stage's rows. */
  override def run[T, U](
      rdd: RDD[T],
      function: (TaskContext, Iterator[T]) => U,
      partitions: Seq[Int],
      title: String
  ): Option[Iterator[U]] = Option.when(partitions.nonEmpty && !Locally.isOn) {
    val bound = Stage.Bound(new ResultRDD(rdd, function, partitions), Router.InTurn(1))
    // It may be there for its side effects, so it runs even if the same action ran before.
    val stage = shipper.ship(
      Actions.brief(title),
      bound,
      Records.Schema,
      salt = s"${count.incrementAndGet()}"
    )
    val blocks = Using.resource(stage)(_ => counted(host(Request.Collect(stage.number))))
    val results = Using.resource(Records.newDecoder()) {
      Records.batches(new ByteArrayInputStream(blocks), _).map(_._2).toList
    }
    results.iterator.map(Internals.deserialise[U])
  }

  /** Writes a query's rows as Parquet files of the job's output. */
  def publish(last: Stage, name: String): Seq[StoredFile] =
    Using.resource(shipper.ship(s"$last", bind(last), last.schema, last.isDeterministic)) { stage =>
      counted(host(Request.Publish(stage.number, name)))
    }

  /** Ships the stages that this one reads, and runs those whose rows its code must contain. */
  def bind(stage: Stage): Stage.Bound = stage.bind(new Binder {
    private val earlier = stage.inputs.map(input => input.id -> shipped(input)).toMap
    private val tables =
      stage.scans.flatMap(s => s.snapshot.chunks.map(_ -> s.snapshot)).toMap

    override def chunk(file: StoredFile): BlockSource = new Wanted.Chunk(tables(file), file)

    override def partition(from: Stage, partition: Int): BlockSource =
      new Wanted.Partition(s"stage ${earlier(from.id).id} $partition", earlier(from.id), partition)

    override def fetch(from: Stage): Array[Byte] = {
      val done = host(Request.Collect(shipped(from).number))
      // A sample's rows are all computed again by the stage that is sampled.
      counted(done, isRehearsal = from.plan.isInstanceOf[KeySampleExec])
    }
  })

  private def shipped(stage: Stage): Shipped = Option(recent.get(stage.id)).getOrElse {
    val fresh = shipper.ship(s"$stage", bind(stage), stage.schema, stage.isDeterministic)
    recent.put(stage.id, fresh)
    fresh
  }

  private def counted[A](done: Done[A], isRehearsal: Boolean = false): A = {
    (done.earlierUpdates ++ done.updates.filter(_ => !isRehearsal)).foreach(Internals.accumulate)
    done.value
  }
}

private object Actions {
  private val MostRecentStages = 32

  /** Spark Connect calls an action by its whole request. */
  private def brief(title: String): String = title.replaceFirst("(?s)( - |\n).*", "").take(100)
}
