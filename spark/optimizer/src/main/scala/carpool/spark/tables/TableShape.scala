package carpool.spark.tables

import java.nio.charset.StandardCharsets.UTF_8
import java.util.Locale

import scala.jdk.CollectionConverters._

import carpool.metadata.catalog.{LegacyTables, TableDefinition}
import carpool.metadata.common.UserError
import carpool.spark.plan.Snapshot
import org.apache.spark.sql.catalyst.catalog.ExternalCatalogUtils.DEFAULT_PARTITION_NAME
import org.apache.spark.sql.catalyst.expressions.{Alias, Cast, Expression, If, In, Literal}
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, Project, TableSpec}
import org.apache.spark.sql.catalyst.util.CharVarcharUtils
import org.apache.spark.sql.connector.catalog.{TableCatalog, TableInfo}
import org.apache.spark.sql.connector.expressions.Transform
import org.apache.spark.sql.internal.SQLConf
import org.apache.spark.sql.types._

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
  def isAlwaysDynamic: Boolean = isHive ||
    TableShape
      .inLowerCase(definition.properties)
      .get(TableShape.OverwriteModeOption)
      .contains("dynamic")

  /** An earlier release did not note the provider of a table that was created in Hive's way. */
  def isHive: Boolean = {
    val properties = TableShape.inLowerCase(definition.properties)
    properties
      .get(TableCatalog.PROP_PROVIDER)
      .fold(properties.keys.exists(TableShape.HiveKeys))(_ == TableShape.Hive)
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

  /** The query's rows as the table keeps them. Its columns have the table's names. */
  def asSaved(query: LogicalPlan): LogicalPlan = {
    val saved = query.output.map { column =>
      val value =
        if (partitionedBy.contains(column.name)) TableShape.asPartitionValue(column) else column
      if (value eq column) column else Alias(value, column.name)()
    }
    if (saved == query.output) query else Project(saved, query)
  }
}

object TableShape {
  private val OverwriteMode = "partitionoverwritemode"
  private val OverwriteModeOption = TableCatalog.OPTION_PREFIX + OverwriteMode

  /** The properties that `STORED AS` and `ROW FORMAT` leave. */
  private val HiveKeys = Set("hive.stored-as", "hive.serde", "hive.input-format") ++
    Seq("field", "escape", "colelction", "mapkey", "line").map(kind => s"option.$kind.delim")

  private val Hive = "hive"

  /** These only say how Spark would have laid out the files, so a table of the pool can stand in. */
  private val FileFormats = Set("parquet", "orc", "csv", "json", "text", "avro", "hive")
  private val FileLayouts = Set("bucket", "sorted_bucket", "cluster_by")

  def isFileFormat(source: String): Boolean = FileFormats(source.toLowerCase(Locale.ROOT))

  def of(snapshot: Snapshot): TableShape = TableShape(
    snapshot.table.name,
    StructType(CharVarcharUtils.getRawSchema(snapshot.schema).map(withoutLegacyFlag)),
    snapshot.table.definition
  )

  private def withoutLegacyFlag(column: StructField): StructField = {
    val metadata = new MetadataBuilder().withMetadata(column.metadata)
    column.copy(metadata = metadata.remove(LegacyTables.PARTITION_FLAG).build())
  }

  /** As in Spark, a partition's empty string is a null, and so is Hive's name for a null. */
  def asPartitionValue(value: Expression): Expression = nullIf(value, "", DEFAULT_PARTITION_NAME)

  /** The partition of a row that a table has. A loaded folder `key=` is not that of the nulls. */
  def partitionOfStored(value: Expression): Expression = nullIf(value, DEFAULT_PARTITION_NAME)

  /**
   * A value that is equal only for rows of one partition. Spark tells partitions apart by their
   * folders' names, while SQL takes 0.0 for -0.0 and, under a collation, 'a' for 'A'.
   */
  def partitionIdentity(value: Expression): Expression = value.dataType match {
    case FloatType | DoubleType => Cast(value, StringType)
    case text: StringType if text != StringType => Cast(value, BinaryType)
    case _ => value
  }

  private def nullIf(value: Expression, texts: String*): Expression =
    if (!value.dataType.isInstanceOf[StringType]) value
    else {
      val nulls = texts.map(text => Literal(text.getBytes(UTF_8)))
      If(In(Cast(value, BinaryType), nulls), Literal(null, value.dataType), value)
    }

  /** Names Hive as the provider of a table that Spark would have left to Hive. */
  def withHiveNoted(table: TableSpec, hasQuery: Boolean): TableSpec = {
    val settings = SQLConf.get
    val isHiveByDefault = settings.getConf(SQLConf.LEGACY_CREATE_HIVE_TABLE_BY_DEFAULT) &&
      !(hasQuery && settings.convertCTAS)
    val isHive = table.provider.isEmpty && (table.serde.nonEmpty || isHiveByDefault)
    if (isHive) table.copy(provider = Some(Hive)) else table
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
    .flatMap(name => columns.names.find(SQLConf.get.resolver(_, name)))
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
