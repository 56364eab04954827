package carpool.spark.tables

import java.util.Locale

import scala.jdk.CollectionConverters._

import carpool.pool.{LegacyTables, UserError}
import carpool.pool.catalog.TableDefinition
import carpool.spark.plan.Snapshot
import org.apache.spark.sql.catalyst.expressions.{Alias, EqualTo, If, Literal, OctetLength}
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, Project, TableSpec}
import org.apache.spark.sql.catalyst.util.CharVarcharUtils
import org.apache.spark.sql.connector.catalog.{TableCatalog, TableInfo}
import org.apache.spark.sql.connector.expressions.Transform
import org.apache.spark.sql.types.{MetadataBuilder, StringType, StructField, StructType}

/**
 * What a program knows of a table besides its rows.
 *
 * @param columns with the types that they were declared with, such as `VARCHAR(8)`
 */
final case class TableShape(name: String, columns: StructType, definition: TableDefinition) {

  /** The columns by whose values the table can be overwritten in part. */
  def partitionedBy: Seq[String] = definition.partitionColumns.asScala.toSeq

  /** As in Spark, a new table's partition columns come last. */
  def arranged: TableShape = {
    val others = columns.filterNot(column => partitionedBy.contains(column.name))
    copy(columns = StructType(others ++ partitionedBy.map(columns(_))))
  }

  /** The columns as the catalog keeps them: CHAR and VARCHAR are strings, noted in their metadata. */
  def stored: StructType = CharVarcharUtils.replaceCharVarcharWithStringInSchema(
    StructType(columns.map(_.copy(nullable = true)))
  )

  /**
   * Whether `INSERT OVERWRITE` replaces only the partitions that it has rows for, whatever the
   * session's `partitionOverwriteMode`. In Spark that holds for Hive's tables, and by a table's option.
   */
  def isAlwaysDynamic: Boolean = {
    val properties = TableShape.inLowerCase(definition.properties)
    properties.keys.exists(TableShape.HiveKeys) ||
    properties.get(TableCatalog.PROP_PROVIDER).contains("hive") ||
    properties.get(TableShape.OverwriteModeOption).contains("dynamic")
  }

  /** Spark would empty the whole of a table that is declared static, which the session did not ask for. */
  def requireDynamicAllowed(): Unit = {
    val mode = TableShape.inLowerCase(definition.properties).get(TableShape.OverwriteModeOption)
    if (partitionedBy.nonEmpty && mode.contains("static")) {
      throw new UserError(
        s"table $name was made with partitionOverwriteMode static, so it can't be overwritten " +
          "dynamically: name the partition, set the session's mode to static, or make the table " +
          "without that option"
      )
    }
  }

  /** The query's rows as the table keeps them. As in Spark, a partition's empty string is a null. */
  def asSaved(query: LogicalPlan): LogicalPlan = {
    val saved = query.output.map { column =>
      val isPartition = partitionedBy.exists(_.equalsIgnoreCase(column.name))
      if (!isPartition || !column.dataType.isInstanceOf[StringType]) column
      else {
        val isEmpty = EqualTo(OctetLength(column), Literal(0))
        Alias(If(isEmpty, Literal(null, column.dataType), column), column.name)()
      }
    }
    if (saved == query.output) query else Project(saved, query)
  }
}

object TableShape {
  private val OverwriteMode = "partitionoverwritemode"
  private val OverwriteModeOption = TableCatalog.OPTION_PREFIX + OverwriteMode

  /** The properties that `STORED AS` and `ROW FORMAT` leave. */
  private val HiveKeys =
    Set("hive.stored-as", "hive.serde", "hive.input-format", "option.field.delim")

  /** These only say how Spark would have laid out the files, so a table of the pool can stand in. */
  private val FileFormats = Set("parquet", "orc", "csv", "json", "text", "avro", "hive")
  private val FileLayouts = Set("bucket", "sorted_bucket", "cluster_by")

  def of(snapshot: Snapshot): TableShape = TableShape(
    snapshot.table.name,
    StructType(CharVarcharUtils.getRawSchema(snapshot.schema).map(withoutLegacyFlag)),
    snapshot.table.definition
  )

  private def withoutLegacyFlag(column: StructField): StructField = {
    val metadata = new MetadataBuilder().withMetadata(column.metadata)
    column.copy(metadata = metadata.remove(LegacyTables.PARTITION_FLAG).build())
  }

  /** As in Spark, a table keeps the `partitionOverwriteMode` of the write that made it. */
  def withOverwriteModeOf(writeOptions: Map[String, String], table: TableSpec): TableSpec =
    table.copy(options = table.options ++ writeOptions.filter(_._1.equalsIgnoreCase(OverwriteMode)))

  /** The table that a statement asks for. Throws [[UserError]] if the pool cannot keep it so. */
  def declared(name: String, info: TableInfo): TableShape = {
    val properties = inLowerCase(info.properties)
    if (properties.contains(TableCatalog.PROP_LOCATION) || properties.contains("option.path")) {
      throw new UserError(
        "a table is kept in the pool, and has no path: use spark.read and df.write for files"
      )
    }
    properties.get(TableCatalog.PROP_PROVIDER).filterNot(FileFormats).foreach { provider =>
      throw new UserError(
        s"a table of the pool is not a $provider table: leave out USING or format(), or name a " +
          "path with load() and save()"
      )
    }
    if (properties.get(OverwriteModeOption).exists(!Set("dynamic", "static")(_))) {
      throw new UserError("a table's partitionOverwriteMode is either dynamic or static")
    }
    if (info.constraints.nonEmpty) throw new UserError("a table of the pool has no constraints")
    val partitionColumns =
      info.partitions.toSeq.filterNot(p => FileLayouts(p.name)).map(columnOf(info.schema))
    TableShape(name, info.schema, new TableDefinition(partitionColumns.asJava, info.properties))
  }

  private def columnOf(columns: StructType)(partitioning: Transform): String = Some(partitioning)
    .filter(_.name == "identity")
    .map(_.references.head.fieldNames.toSeq)
    .collect { case Seq(name) => name }
    .flatMap(name => columns.names.find(_.equalsIgnoreCase(name)))
    .getOrElse {
      throw new UserError(
        s"a table can't be partitioned by ${partitioning.describe}: make that a column of its own"
      )
    }

  private def inLowerCase(properties: java.util.Map[String, String]): Map[String, String] =
    properties.asScala.toMap.map { case (key, value) =>
      key.toLowerCase(Locale.ROOT) -> value.toLowerCase(Locale.ROOT)
    }
}
