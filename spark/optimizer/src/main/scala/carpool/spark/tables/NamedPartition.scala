package carpool.spark.tables

import scala.jdk.CollectionConverters._

import carpool.metadata.common.UserError
import org.apache.spark.sql.catalyst.catalog.ExternalCatalogUtils.DEFAULT_PARTITION_NAME
import org.apache.spark.sql.catalyst.expressions.{And, Cast, EqualNullSafe, Expression, Literal}
import org.apache.spark.sql.catalyst.util.CharVarcharUtils
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation
import org.apache.spark.sql.internal.SQLConf
import org.apache.spark.sql.types.StringType
import org.apache.spark.sql.util.CaseInsensitiveStringMap

/**
 * The values in an `INSERT`'s `PARTITION (day = ...)` clause. In dynamic mode Spark drops them before
 * a catalog's table sees the write, so they are carried in the options of the statement's relation.
 */
object NamedPartition {
  private val Prefix = "carpool.partition."

  /** No partition has the empty string for its value, so in the options it stands for a null. */
  private val NullValue = ""

  def noted(
      target: DataSourceV2Relation,
      clause: Map[String, Option[String]]
  ): DataSourceV2Relation = {
    val values = clause.collect { case (column, Some(value)) =>
      if (value == "") throw new UserError(s"a partition's $column can't be the empty string")
      s"$Prefix$column" -> Option(value).filter(_ != DEFAULT_PARTITION_NAME).getOrElse(NullValue)
    }
    if (values.isEmpty || of(target).nonEmpty) target
    else {
      val all = target.options.asCaseSensitiveMap.asScala ++ values
      target.copy(options = new CaseInsensitiveStringMap(all.asJava))
    }
  }

  /** The text of each value, or None for a null, by its column's name as the statement spelled it. */
  def of(target: DataSourceV2Relation): Map[String, Option[String]] =
    target.options.asCaseSensitiveMap.asScala.toMap.collect {
      case (key, value) if key.startsWith(Prefix) =>
        key.stripPrefix(Prefix) -> Some(value).filter(_ != NullValue)
    }

  /** True for the rows that have these values. As when it is written, a CHAR value is padded. */
  def condition(target: DataSourceV2Relation, table: TableShape): Expression = {
    val settings = SQLConf.get
    val tests = of(target).toSeq.sorted.map { case (name, text) =>
      val column = target.output.find(column => settings.resolver(column.name, name)).get
      val zone = Some(settings.sessionLocalTimeZone)
      val value =
        Cast(Literal.create(text.orNull, StringType), column.dataType, zone, ansiEnabled = true)
      EqualNullSafe(
        TableShape.partitionIdentity(TableShape.partitionOfStored(column)),
        TableShape.partitionIdentity(
          CharVarcharUtils.stringLengthCheck(value, table.columns(column.name).dataType)
        )
      )
    }
    tests.reduce[Expression](And)
  }
}
