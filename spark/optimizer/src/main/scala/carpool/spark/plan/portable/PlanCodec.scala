package carpool.spark.plan.portable

import java.io._

import scala.collection.immutable.BitSet
import scala.collection.mutable

import carpool.spark.plan.{Snapshot, Stage}
import org.apache.spark.sql.execution.SparkPlan
import org.apache.spark.util.AccumulatorV2

/**
 * Takes physical plans from one JVM to another. Only Spark's and Carpool's own operators and
 * expressions can be decoded. Tables and earlier stages are not encoded: the receiver supplies its own.
 */
private object PlanCodec {

  /** @param tables one snapshot of each table that it names, and likewise `stages` */
  final case class Encoded(bytes: Array[Byte], tables: Seq[Snapshot], stages: Seq[Stage])

  /** An operator gets its session from its constructor, so it must be constructed again. */
  private final case class Operator(kind: Class[_ <: SparkPlan], arguments: Array[AnyRef])
  private final case class TableRef(index: Int, places: BitSet, rejectedFolders: Set[String])
  private final case class StageRef(index: Int)

  private val Classes = Seq(
    "!org.apache.spark.sql.hive.**",
    "org.apache.spark.sql.**;org.apache.spark.unsafe.**;org.apache.spark.util.**",
    "org.apache.spark.QueryContextType;carpool.spark.**;scala.**",
    "java.lang.*;java.lang.invoke.SerializedLambda;java.math.*;java.time.**",
    "java.util.*;java.util.concurrent.atomic.*;java.util.regex.*"
  ).mkString(";")

  /** A job's own jars may have classes in Spark's packages, as Delta Lake's do. */
  private val OwnLoaders = Set[ClassLoader](null, ClassLoader.getPlatformClassLoader) ++
    Seq(classOf[SparkPlan], getClass).map(_.getClassLoader)

  /** Throws if a part cannot be serialised, is an accumulator, or has a class of the job's. */
  def encode(value: AnyRef): Encoded = {
    val (tables, stages) = (mutable.Buffer.empty[Snapshot], mutable.Buffer.empty[Stage])
    def indexIn[T](all: mutable.Buffer[T], item: T)(isSame: T => Boolean) = {
      if (!all.exists(isSame)) all += item
      all.indexWhere(isSame)
    }
    val bytes = new ByteArrayOutputStream
    val out = new ObjectOutputStream(bytes) {
      enableReplaceObject(true)
      override def annotateClass(kind: Class[_]): Unit =
        if (!OwnLoaders(kind.getClassLoader)) throw new NotSerializableException(kind.getName)

      override def annotateProxyClass(kind: Class[_]): Unit = annotateClass(kind)

      override def replaceObject(part: AnyRef): AnyRef = part match {
        case plan: SparkPlan =>
          Operator(plan.getClass, plan.productIterator.map(_.asInstanceOf[AnyRef]).toArray)
        case it: Snapshot =>
          TableRef(indexIn(tables, it)(_.table eq it.table), it.places, it.rejectedFolders)
        case stage: Stage => StageRef(indexIn(stages, stage)(_.id == stage.id))
        case _: AccumulatorV2[_, _] => throw new NotSerializableException("an accumulator")
        case _ => part
      }
    }
    out.writeObject(value)
    out.close()
    Encoded(bytes.toByteArray, tables.toList, stages.toList)
  }

  /** Its operators belong to the active session. Throws if it names a class that is not allowed. */
  def decode[T](encoded: Encoded): T = {
    val in = new ObjectInputStream(new ByteArrayInputStream(encoded.bytes)) {
      enableResolveObject(true)
      override def resolveObject(part: AnyRef): AnyRef = part match {
        case Operator(kind, arguments) =>
          val constructors = kind.asSubclass(classOf[SparkPlan]).getConstructors
          val primary = constructors.find(_.getParameterCount == arguments.length).get
          primary.newInstance(arguments: _*).asInstanceOf[AnyRef]
        case TableRef(index, places, rejected) => encoded.tables(index).only(places, rejected)
        case StageRef(index) => encoded.stages(index)
        case _ => part
      }
    }
    val limits = s"maxarray=${4L * encoded.bytes.length};maxdepth=500"
    val filter = ObjectInputFilter.Config.createFilter(s"$limits;$Classes;!*")
    in.setObjectInputFilter { next =>
      val status = filter.checkInput(next)
      require(status != ObjectInputFilter.Status.REJECTED, s"its plan holds ${next.serialClass}")
      status
    }
    in.readObject().asInstanceOf[T]
  }
}
