package org.apache.spark.carpool

import java.io.{
  ByteArrayInputStream,
  ByteArrayOutputStream,
  ObjectOutputStream,
  SequenceInputStream
}
import java.lang.invoke.SerializedLambda
import java.nio.ByteBuffer
import java.nio.file.{Files, Path}
import java.util.zip.{CRC32, CheckedInputStream}

import scala.collection.mutable
import scala.jdk.CollectionConverters._
import scala.reflect.ClassTag
import scala.util.matching.Regex

import carpool.link.Digest
import carpool.spark.program.compat.ForeachFunctions
import carpool.spark.scratch.DamagedFileException
import org.apache.commons.lang3.reflect.FieldUtils
import org.apache.hadoop.conf.Configuration
import org.apache.spark.{QueryContext, SparkEnv}
import org.apache.spark.api.python._
import org.apache.spark.broadcast.TorrentBroadcast
import org.apache.spark.rdd.{ParallelCollectionPartition, PipedRDD, RDD}
import org.apache.spark.sql.catalyst.expressions.{ExprId, Literal}
import org.apache.spark.sql.catalyst.expressions.codegen.CodeAndComment
import org.apache.spark.sql.execution.{BaseScriptTransformationExec, SparkPlan, SQLExecutionRDD}
import org.apache.spark.sql.execution.metric.SQLMetric
import org.apache.spark.sql.types.Metadata
import org.apache.spark.storage.StorageLevel
import org.apache.spark.util.{AccumulatorMetadata, SerializableConfiguration}

/**
 * Serialises the objects of one stage for executors of another Spark context, where this one's
 * broadcasts and cached blocks mean nothing. [[Unpacker]] is its other half. For one thread.
 *
 * @param standIn may give another RDD to pack in place of one
 * @param pythonZone the `TZ` of its Python functions, unless the program has given them one
 */
final class Packer(standIn: RDD[_] => Option[RDD[_]] = _ => None, pythonZone: String = "UTC") {
  private val values = mutable.LinkedHashMap.empty[Long, Seq[Array[Byte]]]
  private val hadoopSettings = mutable.Map.empty[Long, Digest]
  private val keys = mutable.Map.empty[Long, String]
  private val hasher = Digest.hasher()
  private var metOwnAccumulator = false
  private val places = mutable.LinkedHashMap.empty[Long, Long]

  private lazy val codec = new ValueCodec

  private val jvmStateFinder = new JvmState.Finder(Packer.OwnClassLoaders)
  private var hasMetUserCode = false
  private var hasMetForeach = false
  private var hasMetAProcess = false

  /** Whether it has packed a Python function, or an object or a lambda from a user's classes. */
  def holdsUserCode: Boolean = hasMetUserCode

  /** Whether it has packed code that is neither Spark's nor a known library's. */
  def holdsOwnFunctions: Boolean = hasMetAProcess || jvmState.mayBeAnything

  /** Whether it has packed the function of a `foreach` or a `foreachPartition`. */
  def holdsForeach: Boolean = hasMetForeach

  def jvmState: JvmState = jvmStateFinder.found

  /** The values of the broadcasts that it met, each in stretches. */
  def broadcasts: Seq[Seq[Array[Byte]]] = values.values.toSeq

  /**
   * The ids of the accumulators that it met. They differ from one attempt to the next, so what is
   * packed has each one's place here for its id.
   */
  def accumulators: IndexedSeq[Long] = places.keys.toVector

  /** Whether any of them is more than one of Spark's SQL metrics. */
  def hasOwnAccumulators: Boolean = metOwnAccumulator

  /** Of all that was packed, but for what differs between two runs and changes no row. */
  def digest: Digest = {
    values.foreach { case (id, stretches) =>
      hadoopSettings.get(id).fold(stretches.map(Digest.of(_)))(Seq(_)).foreach(hasher.putDigest)
    }
    hasher.putString(pythonZone).finish()
  }

  def apply(value: AnyRef): Array[Byte] = {
    val met = mutable.LinkedHashSet.empty[String]
    AttachedBroadcast.watching(met) {
      val packed = packAndHash(value)
      // Records that the program has collected hold stand-ins, which need their values too.
      val done = mutable.Set.empty[String]
      while (done.size < met.size) for (key <- met.toVector if done.add(key)) {
        if (!keys.valuesIterator.contains(key)) AttachedBroadcast.original(key).foreach(indexOf)
      }
      packed
    }
  }

  private def packAndHash(value: AnyRef): Array[Byte] = {
    val ids = mutable.Map.empty[ExprId, Int]
    hasher.putDigest(Digest.of(serialise(value) {
      case id: ExprId => Int.box(ids.getOrElseUpdate(id, ids.size))
      // Its other field is a memory address. The function itself is in the pickled command.
      case python: PythonPartitioner => new PythonPartitioner(python.numPartitions, 0)
      // The number is an expression's id, for Python's profiler.
      case (functions: ChainedPythonFunctions, _: java.lang.Long) => functions
      // It adds only a copy of every setting, ports and start times among them.
      case query: SQLExecutionRDD => query.sqlRDD
      case plan: SparkPlan =>
        // It counts all plans so far, which a restart changes. Only EXPLAIN reads it.
        FieldUtils.writeField(plan, "id", 0, true)
        plan
      case code: CodeAndComment => Packer.withSortedArguments(code.body)
      // They are cached weakly, so the garbage collector decides whether two are one object.
      case tag: ClassTag[_] => tag.runtimeClass
      // All of a JVM's plans share some of these, whose lazy fields tell what it has planned before.
      case metadata: Metadata => metadata.json
      case Literal(truth: java.lang.Boolean, _) => truth
      // It holds the port on which the script listens for updates.
      case python: PythonAccumulatorV2 => Long.box(placeOfOwn(python.id))
      case accumulator: AccumulatorMetadata => Long.box(placeOfOwn(accumulator.id))
      case metric: SQLMetric => Long.box(placeOf(metric.id))
      case _: QueryContext | _: StorageLevel => null
      case slice: ParallelCollectionPartition[_] if PackedSlice.isNeeded =>
        PackedSlice.of(slice, codec)
      case broadcast: TorrentBroadcast[_] => Int.box(indexOf(broadcast))
    }))
    serialise(value) {
      case _: StorageLevel => StorageLevel.NONE
      case broadcast: TorrentBroadcast[_] => new AttachedBroadcast(broadcast.id, keyOf(broadcast))
      case accumulator: AccumulatorMetadata if places.contains(accumulator.id) =>
        accumulator.copy(id = places(accumulator.id))
      case StableOperators.Replacement(stable) => stable
      case slice: ParallelCollectionPartition[_] if PackedSlice.isNeeded =>
        PackedSlice.of(slice, codec)
      case function: SimplePythonFunction =>
        val environment = new java.util.HashMap(function.envVars)
        environment.putIfAbsent("TZ", pythonZone)
        function.copy(envVars = environment)
    }
  }

  private def placeOfOwn(id: Long): Long = {
    metOwnAccumulator = true
    placeOf(id)
  }

  private def placeOf(id: Long): Long = places.getOrElseUpdate(id, places.size.toLong)

  private def indexOf(broadcast: TorrentBroadcast[_]): Int = {
    keyOf(broadcast)
    Option(broadcast.value).foreach(value => jvmStateFinder.meet(value.asInstanceOf[AnyRef]))
    Some(broadcast.value).collect { case settings: SerializableConfiguration =>
      hadoopSettings.getOrElseUpdate(broadcast.id, Packer.digestOf(settings))
    }
    values.keysIterator.indexOf(broadcast.id)
  }

  private def keyOf(broadcast: TorrentBroadcast[_]): String = {
    if (!keys.contains(broadcast.id)) {
      values(broadcast.id) = pack(Packer.keptApart(broadcast))
      keys(broadcast.id) = AttachedBroadcast.keyOf(values(broadcast.id).map(Digest.of(_)))
      AttachedBroadcast.noteSent(broadcast, keys(broadcast.id))
    }
    keys(broadcast.id)
  }

  /** Spark would file a Python broadcast under its id, which other applications use too. */
  private def pack(value: Any): Seq[Array[Byte]] = value match {
    case python: PythonBroadcast =>
      val file = Path.of(python.path)
      val stretches = PackedValue.cut(PackedValue.Pickle, Files.newInputStream(file))
      Packer.requireIntact(stretches)
      // PySpark sends a function of over 1 MB as a broadcast.
      hasMetForeach ||= ForeachFunctions.isInPickle(stretches.head)
      stretches
    case other =>
      PackedValue.cut(PackedValue.Serialised, new ByteArrayInputStream(codec.writeLocal(other)))
  }

  private def serialise(value: AnyRef)(replace: PartialFunction[AnyRef, AnyRef]): Array[Byte] = {
    val bytes = new ByteArrayOutputStream
    val out = new ObjectOutputStream(bytes) {
      enableReplaceObject(true)
      override def replaceObject(part: AnyRef): AnyRef = {
        hasMetUserCode ||= Packer.isUserCode(part)
        hasMetForeach ||= Packer.isForeach(part)
        hasMetAProcess ||= Packer.runsInAProcess(part)
        jvmStateFinder.meet(part)
        val other = Some(part).collect { case rdd: RDD[_] => rdd }.flatMap(standIn)
        other.getOrElse(replace.applyOrElse(part, identity[AnyRef]))
      }
    }
    out.writeObject(value)
    out.flush()
    bytes.toByteArray
  }
}

private object Packer {
  private val TrailerBytes = java.lang.Long.BYTES + Integer.BYTES

  /**
   * A pickle ends with its length and CRC-32: see carpool_checks.py. Workers verify it too, but they
   * would blame their own nodes for damage that was done here.
   */
  private def requireIntact(pickle: Seq[Array[Byte]]): Unit = {
    val in = new SequenceInputStream(
      pickle.iterator.map(new ByteArrayInputStream(_)).asJavaEnumeration
    )
    in.skipNBytes(1) // The kind of value.
    val length = pickle.map(_.length.toLong).sum - 1 - TrailerBytes
    val checksum = new CRC32
    new CheckedInputStream(in, checksum).skipNBytes(length)
    val trailer = ByteBuffer.allocate(TrailerBytes).putLong(length).putInt(checksum.getValue.toInt)
    if (!in.readAllBytes().sameElements(trailer.array))
      throw new DamagedFileException("the value of a broadcast has changed")
  }

  /**
   * An executor holds one object for all broadcasts with the same bytes. But Spark's ORC reader writes
   * its scan's filter and columns into the Hadoop settings that it was sent, so no two scans may
   * share those.
   */
  private def keptApart(broadcast: TorrentBroadcast[_]): Any = broadcast.value match {
    case settings: SerializableConfiguration =>
      val own = new Configuration(settings.value)
      own.set("carpool.broadcast", s"${SparkEnv.get.conf.getAppId} ${broadcast.id}")
      new SerializableConfiguration(own)
    case other => other
  }

  /** Spark copies its context's settings into Hadoop's, ports and start times among them. It adds the try's own warehouse folder. */
  private def digestOf(settings: SerializableConfiguration): Digest = {
    val ofTheContext = SparkEnv.get.conf.getAll.toSet
    val own = settings.value.asScala
      .map(entry => entry.getKey -> entry.getValue)
      .filterNot(ofTheContext)
      .filterNot(_._1 == "hive.metastore.warehouse.dir")
    own.toSeq.sorted
      .foldLeft(Digest.hasher()) { case (hasher, (key, value)) =>
        hasher.putString(key).putString(value)
      }
      .finish()
  }

  private val OwnClassLoaders = Iterator
    .iterate(getClass.getClassLoader)(_.getParent)
    .takeWhile(_ != null)
    .toSet

  private def isUserCode(part: AnyRef): Boolean = part match {
    case _: PythonFunction => true
    case lambda: SerializedLambda =>
      !Seq("org/apache/spark/", "scala/", "carpool/").exists(lambda.getCapturingClass.startsWith)
    case _ => Option(part.getClass.getClassLoader).exists(!OwnClassLoaders(_))
  }

  private def runsInAProcess(part: AnyRef): Boolean = part match {
    case _: PythonFunction | _: PipedRDD[_] | _: BaseScriptTransformationExec => true
    case _ => false
  }

  private def isForeach(part: AnyRef): Boolean = part match {
    case function: PythonFunction => ForeachFunctions.isInPickle(function.command.toArray)
    case lambda: SerializedLambda => ForeachFunctions.isOne(lambda)
    case _ => false
  }

  private val SplitMethod = """(_(?:doAggregate|subExpr|switchCaseCode)_\w+)\(([^()]*)\)""".r

  /**
   * Spark takes the parameters of these generated methods from a set, whose order differs between
   * processes. Their callers pass variables of the same names, so the order means nothing.
   */
  private def withSortedArguments(code: String): String = SplitMethod.replaceAllIn(
    code,
    call =>
      Regex.quoteReplacement(
        call.group(2).split(", ").sorted.mkString(call.group(1) + "(", ", ", ")")
      )
  )
}
