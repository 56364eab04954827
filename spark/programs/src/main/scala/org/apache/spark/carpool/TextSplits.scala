package org.apache.spark.carpool

import java.io.IOException

import scala.jdk.CollectionConverters._

import carpool.spark.hadoop.FileContents.Content
import carpool.spark.load.Splits
import org.apache.commons.lang3.reflect.FieldUtils
import org.apache.hadoop.{mapred, mapreduce}
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.Path
import org.apache.hadoop.io.{LongWritable, Text}
import org.apache.hadoop.mapreduce.lib.input.{CombineFileSplit, FileSplit}
import org.apache.spark.{Partition, SparkContext, TaskContext}
import org.apache.spark.api.java.JavaSparkContext
import org.apache.spark.carpool.task.{EnterFile, InlineTask}
import org.apache.spark.input.WholeTextFileInputFormat
import org.apache.spark.rdd._
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.types.{BinaryType, LongType, StructType}

/**
 * The partitions of `textFile` and its kin, read on the caller's threads by the RDD itself. So their
 * records, and which partition has which, are Spark's own.
 */
final class TextSplits private (rdd: RDD[_], format: Class[_], val settings: Configuration) {
  import TextSplits._

  private val stretches: IndexedSeq[Seq[Stretch]] = rdd.partitions.toIndexedSeq.map(stretchesOf)

  def files: Seq[Path] = stretches.flatten.map(_.file).distinct

  /** All that decides its records, besides the contents of its files. */
  def reading: Seq[String] = {
    val chosen = settings.getValByRegex(ReadersSettings).asScala.toSeq.sorted
    Seq(format.getName, chosen.mkString) ++ stretches.map(_.mkString)
  }

  /** Its records. Reading them is refused if a file no longer has that content. */
  def heldTo(contents: Seq[Content]): Splits = new Splits {
    private val byPath = contents.map(content => content.path -> content).toMap

    override def schema: StructType = Schema

    override val bytes: IndexedSeq[Long] = stretches.map(_.map(_.length).sum)

    override def foreachRow(split: Int)(visit: InternalRow => Unit): Unit =
      try read(split)(visit)
      finally stretches(split).foreach(stretch => byPath(stretch.file).requireUnchanged(settings))
  }

  private def read(split: Int)(visit: InternalRow => Unit): Unit = InlineTask.run {
    val records = rdd.compute(rdd.partitions(split), TaskContext.get())
    if (!records.hasNext) visit(NoRecord)
    else
      records.foreach {
        case (offset: LongWritable, line: Text) =>
          visit(InternalRow(offset.get, null, line.copyBytes))
        case (key: Text, value: Text) => visit(InternalRow(null, key.copyBytes, value.copyBytes))
        case other => throw new IllegalStateException(s"$format gave $other")
      }
  }

  private def fitsATable: Boolean = stretches.size <= MaxSplits &&
    (format != classOf[WholeTextFileInputFormat] ||
      stretches.flatten.forall(_.length <= MaxRecordBytes))
}

object TextSplits {
  private val Schema =
    new StructType().add("offset", LongType).add("key", BinaryType).add("value", BinaryType)

  /**
   * The only row of an empty split. Without a chunk the split would have no holders, so it would be
   * mapped on one node only, and again if that node were lost.
   */
  private val NoRecord = InternalRow(null, null, null)

  private val Formats = Set[Class[_]](
    classOf[mapred.TextInputFormat],
    classOf[mapred.KeyValueTextInputFormat],
    classOf[mapreduce.lib.input.TextInputFormat],
    classOf[mapreduce.lib.input.KeyValueTextInputFormat],
    classOf[WholeTextFileInputFormat]
  )

  private val ReadersSettings = "^(textinputformat|mapreduce\\.input|io\\.compression)\\."

  /** Each is a chunk, and the table's list of them is one document. */
  val MaxSplits = 50000
  private val MaxRecordBytes = 32L << 20

  private val MinSplitBytes = 4L << 20
  private val SplitsPerPartition = 12

  private final case class Stretch(file: Path, start: Long, length: Long)

  /** None if the RDD is of another kind, or can't be a table. */
  def of(rdd: RDD[_]): Option[TextSplits] = {
    val input = Some(rdd).collect {
      case old: HadoopRDD[_, _] => formatOf(old) -> old.getConf
      case newer: NewHadoopRDD[_, _] => formatOf(newer) -> newer.getConf
    }
    input
      .collect {
        case (format, settings) if Formats(format) => new TextSplits(rdd, format, settings)
      }
      .filter(_.fitsATable)
  }

  /**
   * For `run_script.py`: the `minPartitions` of a script that names none. A split is coded whole, and
   * Spark's default of two would leave most of the code's batches empty.
   */
  def enough(context: JavaSparkContext, paths: String): Int = {
    val (sc, job) = (context.sc, new mapred.JobConf(context.hadoopConfiguration()))
    mapred.FileInputFormat.setInputPaths(job, paths)
    val format = new mapred.TextInputFormat
    format.configure(job)
    val bytes =
      try format.getSplits(job, 1).map(_.getLength).sum
      catch {
        case _: IOException => 0L
      } // The RDD says so, if they are still missing when it runs.
    val most = SplitsPerPartition.toLong * sc.defaultParallelism
    (bytes / MinSplitBytes).min(most).toInt.max(sc.defaultMinPartitions)
  }

  private def formatOf(rdd: RDD[_]): Class[_] = {
    val field = FieldUtils.getAllFields(rdd.getClass).find(_.getName.endsWith("inputFormatClass"))
    FieldUtils.readField(field.get, rdd, true).asInstanceOf[Class[_]]
  }

  private def splitOf(partition: Partition): AnyRef = partition match {
    case old: HadoopPartition => old.inputSplit.value
    case newer => newer.asInstanceOf[NewHadoopPartition].serializableHadoopSplit.value
  }

  private def stretchesOf(partition: Partition): Seq[Stretch] = splitOf(partition) match {
    case one: mapred.FileSplit => Seq(Stretch(one.getPath, one.getStart, one.getLength))
    case one: FileSplit => Seq(Stretch(one.getPath, one.getStart, one.getLength))
    case other =>
      val many = other.asInstanceOf[CombineFileSplit]
      (0 until many.getNumPaths).map(i =>
        Stretch(many.getPath(i), many.getOffset(i), many.getLength(i))
      )
  }

  /** Stands in for the RDD whose splits are `table`, and computes that RDD's partitions. */
  final class Reader(sc: SparkContext, table: String) extends RDD[(Any, Text)](sc, Nil) {
    private val sources = new InputsSources(Map.empty)

    /** What a task calls a split's nth chunk among its sources. */
    def key(split: Int, n: Int): String = s"$table $split $n"

    override protected def getPartitions: Array[Partition] = Array.empty

    override def compute(split: Partition, task: TaskContext): Iterator[(Any, Text)] = {
      // For `input_file_name()` and its kin. Spark names no file for a split that may have several.
      if (splitOf(split).isInstanceOf[CombineFileSplit]) EnterFile.reset()
      else
        stretchesOf(split).foreach(s => InputFileBlockHolder.set(s"${s.file}", s.start, s.length))
      EnterFile.leavingAtTheEnd(records(split, task))
    }

    private def records(split: Partition, task: TaskContext): Iterator[(Any, Text)] = Iterator
      .unfold(0)(n => sources.byKey.get(key(split.index, n)).map(_ -> (n + 1)))
      .flatMap(_.rows(Schema, task))
      .filterNot(_.isNullAt(2))
      .map { row =>
        task.taskMetrics().inputMetrics.incRecordsRead(1)
        val key =
          if (row.isNullAt(0)) new Text(row.getBinary(1)) else new LongWritable(row.getLong(0))
        key -> new Text(row.getBinary(2))
      }
  }
}
