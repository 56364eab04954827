package carpool.spark.tables

import java.util.Locale

import scala.jdk.CollectionConverters._

import carpool.metadata.common.UserError
import org.apache.spark.sql.catalyst.plans.logical.V2WriteCommand
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation

/** The options of a write to a table that decide which rows it replaces. Their names ignore case. */
object WriteOptions {
  val OverwriteMode = "partitionOverwriteMode"

  /** By these, other formats choose the rows to replace, or skip or redirect a write. */
  private val Foreign = "(?i)replace.*|overwrite-mode|txnAppId|txnVersion|branch|path".r

  /** Throws [[UserError]] if ignoring one of these options would write or delete the wrong rows. */
  def requireUnderstood(options: Map[String, String]): Unit =
    options.keys.find(Foreign.matches).foreach { key =>
      throw new UserError(
        s"a table of the pool has no write option $key: leave it out. To replace some rows, use " +
          "INSERT OVERWRITE ... PARTITION or writeTo(...).overwrite(condition)"
      )
    }

  /** Those of an SQL statement's `WITH` clause. */
  def ofStatement(write: V2WriteCommand): Map[String, String] = write.table match {
    case target: DataSourceV2Relation => target.options.asCaseSensitiveMap.asScala.toMap
    case _ => Map.empty
  }

  /** Whether the options ask for a dynamic overwrite or a static one, or None if for neither. */
  def isDynamic(options: Map[String, String]): Option[Boolean] =
    options.collectFirst {
      case (key, mode) if key.equalsIgnoreCase(OverwriteMode) =>
        mode.toLowerCase(Locale.ROOT) match {
          case "dynamic" => true
          case "static" => false
          case _ =>
            throw new UserError(s"$OverwriteMode is either dynamic or static, and not $mode")
        }
    }
}
