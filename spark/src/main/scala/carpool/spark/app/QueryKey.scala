package carpool.spark.app

import java.io.NotSerializableException
import java.lang.management.ManagementFactory
import java.util.UUID
import java.util.concurrent.TimeUnit.MICROSECONDS

import scala.collection.mutable
import scala.jdk.CollectionConverters._

import carpool.link.Digest
import carpool.pool.Table
import carpool.spark.plan.StoredTable
import org.apache.spark.carpool.Packer
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.trees.TreeNode
import org.apache.spark.sql.execution.{ExternalRDD, LogicalRDD}
import org.apache.spark.sql.execution.datasources.{HadoopFsRelation, LogicalRelation}
import org.apache.spark.sql.types.{DataType, TimestampType}

/**
 * Names the work that a write does. Of two queries with the same key, the later one's rows can stand
 * for the earlier one's. So it leaves out the clock, drawn seeds and what others have appended to a
 * table. When in doubt the keys differ, for then both writes are kept. For one query.
 *
 * @param run whose own writes may be what tells the program that some work is done
 * @param idOf names an RDD's rows
 */
private final class QueryKey(run: String, idOf: RDD[_] => Digest) {
  private val hasher = Digest.hasher()
  private val columns = mutable.Map.empty[ExprId, Int]

  /** @param query analysed, but not optimised */
  def of(query: LogicalPlan): Digest = {
    put(query)
    hasher.finish()
  }

  private def put(part: Any): Unit = part match {
    case StoredTable(snapshot, output) => put(origins(snapshot.table), output)
    case scan: LogicalRelation =>
      scan.relation match {
        case files: HadoopFsRelation => put(listing(files), files.options, scan.output)
        case _ => putUnknown()
      }
    case rows: LogicalRDD => put(idOf(rows.rdd), rows.output)
    case rows: ExternalRDD[_] => put(idOf(rows.rdd), rows.output)
    case rows: LocalRelation =>
      val unsafe = UnsafeProjection.create(rows.schema)
      put(rows.data.map((row: InternalRow) => Digest.of(unsafe(row).getBytes)), rows.output)
    case known @ (_: Range | _: OneRowRelation | _: CTERelationRef) => putFields(known)
    case _: LeafNode => putUnknown()
    case view: View => put(view.child)
    case sample: Sample if isDrawn(sample.seed) => putFields(sample.copy(seed = 0))
    case random: ExpressionWithRandomSeed if hasDrawnSeed(random) =>
      putFields(random.withNewSeed(0))
    case Alias(Literal(micros: Long, TimestampType), name) if isOfThisAttempt(micros) => put(name)
    case named: NamedExpression =>
      put(named.exprId)
      putFields(named)
    case id: ExprId => put(columns.getOrElseUpdate(id, columns.size))
    case null | _: String | _: Number | _: Boolean | _: DataType => hasher.putString(s"$part")
    case parts: Iterable[_] =>
      hasher.putLong(parts.size.toLong)
      parts.foreach(put)
    case _: TreeNode[_] | _: Option[_] | (_, _) => putFields(part)
    case other => putPacked(other.asInstanceOf[AnyRef])
  }

  private def put(first: Any, second: Any, more: Any*): Unit = put(first +: second +: more)

  private def putFields(node: Any): Unit =
    put(node.getClass.getName, node.asInstanceOf[Product].productIterator.toSeq)

  private def putPacked(value: AnyRef): Unit =
    try {
      val pack = new Packer
      pack(value)
      hasher.putDigest(pack.digest)
    } catch { case _: NotSerializableException => putUnknown() }

  /** Such a time was read from the clock. Any other may be all that tells two writes apart. */
  private def isOfThisAttempt(micros: Long): Boolean = {
    val millis = MICROSECONDS.toMillis(micros)
    ManagementFactory.getRuntimeMXBean.getStartTime <= millis && millis <= System.currentTimeMillis
  }

  private def hasDrawnSeed(random: ExpressionWithRandomSeed): Boolean =
    random.seedExpression match {
      case Literal(seed: Long, _) => isDrawn(seed)
      case _ => false
    }

  /**
   * Spark draws 63 or 64 bits, often before there is a plan, so only the size shows it. A smaller
   * seed is the program's, and may be all that tells two writes apart.
   */
  private def isDrawn(seed: Long): Boolean = math.abs(seed) >= (1L << 48)

  private def putUnknown(): Unit = put(s"${UUID.randomUUID}")

  /** Its first segment, which changes if the table is replaced, and those that this run added. */
  private def origins(table: Table): Seq[String] = {
    val ids = table.segments.asScala.map(_.id).toSeq
    table.name +: ids.zipWithIndex.flatMap { case (id, index) =>
      ownQuery(id).orElse(Option.when(index == 0)(id))
    }
  }

  private def listing(files: HadoopFsRelation): Seq[String] =
    files.location
      .listFiles(Nil, Nil)
      .flatMap(_.files)
      .map { file =>
        ownQuery(file.getPath.getName).fold(
          s"${file.getPath} ${file.getLen} ${file.getModificationTime}"
        )(query => s"${file.getPath.getParent} $query")
      }
      .sorted

  private def ownQuery(name: String): Option[String] =
    Mark.in(name).filter(_.run == run).map(_.query)
}
