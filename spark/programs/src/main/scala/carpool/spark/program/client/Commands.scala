package carpool.spark.program.client

import carpool.metadata.common.UserError
import carpool.spark.lake.Metastore
import carpool.spark.plan.StoredTable
import carpool.spark.program.compat.StagedCommitProtocol
import carpool.spark.tables.{NamedPartition, TableShape, WriteOptions}
import org.apache.spark.sql.{classic, AnalysisException, Row, SaveMode, SparkSession}
import org.apache.spark.sql.catalyst.analysis.{
  NoSuchTableException,
  PersistedView,
  ResolvedIdentifier,
  ResolvedNamespace,
  ResolvedTable,
  UnresolvedPartitionSpec
}
import org.apache.spark.sql.catalyst.catalog.{CatalogTable, CatalogTableType}
import org.apache.spark.sql.catalyst.expressions.Literal.TrueLiteral
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.execution.command._
import org.apache.spark.sql.execution.datasources.InsertIntoHadoopFsRelationCommand
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation
import org.apache.spark.sql.internal.SQLConf

/** Runs in place of one of Spark's commands. */
private final case class InPool(name: String)(body: classic.SparkSession => Unit)
    extends LeafRunnableCommand {
  override protected def otherCopyArgs: Seq[AnyRef] = Seq(body)

  override def run(session: SparkSession): Seq[Row] = {
    body(session.asInstanceOf[classic.SparkSession])
    Nil
  }
}

/** The commands that Spark can't carry out through [[PoolCatalog]] alone. */
private object Commands {

  /** Spark resolves a statement's table one round before it turns the statement into a write. */
  val NotingPartitions: PartialFunction[LogicalPlan, LogicalPlan] = {
    case insert @ InsertIntoStatement(target @ Ours(_), partition, _, _, _, _, _) =>
      insert.copy(table = NamedPartition.noted(target, partition))
  }

  /**
   * Unless the view is a temporary one, Spark would answer that the pool's catalog has no views, and
   * before any rule of ours sees the resolved name. This answers as Spark's own catalog does.
   */
  def droppingViews(session: SparkSession): PartialFunction[LogicalPlan, LogicalPlan] = {
    case drop @ DropView(name, ifExists) =>
      session.sessionState.analyzer.execute(name) match {
        case ResolvedIdentifier(catalog: PoolCatalog, id) if catalog.tableExists(id) =>
          throw new AnalysisException(
            "WRONG_COMMAND_FOR_OBJECT_TYPE",
            Map(
              "operation" -> "DROP VIEW",
              "requiredType" -> "VIEW",
              "objectName" -> s"$id",
              "foundType" -> "MANAGED",
              "alternative" -> "DROP TABLE"
            )
          )
        case ResolvedIdentifier(_: PoolCatalog, id) =>
          if (ifExists) NoopCommand("DROP VIEW", Nil) else throw new NoSuchTableException(id)
        case _ => drop
      }
  }

  val Replacement: PartialFunction[LogicalPlan, LogicalPlan] = {
    case write: InsertIntoHadoopFsRelationCommand if !StagedCommitProtocol.hasIntent(write) =>
      InPool(s"write ${write.outputPath}")(Application.current.pathSaves.run(_, write))

    case write @ AppendData(Ours(_), _, options, _, _, _) =>
      WriteOptions.requireUnderstood(options ++ WriteOptions.ofStatement(write))
      write
    case write @ OverwritePartitionsDynamic(target @ Ours(table), query, options, _, _)
        if write.resolved =>
      overwriting(table, target, query, isDynamic(write, table, options, byDefault = true))
    case write @ OverwriteByExpression(target @ Ours(table), condition, query, options, _, _, _)
        if write.resolved =>
      val dynamic = isDynamic(write, table, options, byDefault = table.shape.isAlwaysDynamic)
      if (NamedPartition.of(target).nonEmpty || condition == TrueLiteral && dynamic) {
        overwriting(table, target, query, dynamic)
      } else if (condition == TrueLiteral) write
      else if (WriteOptions.isDynamic(options ++ WriteOptions.ofStatement(write)).contains(true)) {
        throw new UserError(
          "an overwrite by a condition can't be dynamic too: leave out partitionOverwriteMode"
        )
      } else {
        InPool(s"overwrite ${table.name}") {
          new PartitionOverwrite(_, table).where(target.output, condition, query)
        }
      }

    case create @ CreateTable(Named(), _, _, spec: TableSpec, _) =>
      create.copy(tableSpec = TableShape.withHiveNoted(spec, hasQuery = false))
    case replace @ ReplaceTable(Named(), _, _, spec: TableSpec, _) =>
      replace.copy(tableSpec = TableShape.withHiveNoted(spec, hasQuery = false))
    case create @ CreateTableAsSelect(Named(), _, _, spec: TableSpec, options, _, _) =>
      val mode =
        if (create.ignoreIfExists) SaveMode.Ignore
        else SaveAsTable.modeOf(create).getOrElse(SaveMode.ErrorIfExists)
      create.copy(
        tableSpec = withQuery(spec, options),
        writeOptions = options + (PoolTable.ModeOption -> mode.name)
      )
    case replace @ ReplaceTableAsSelect(Named(), _, _, spec: TableSpec, options, _, _) =>
      val mode = SaveAsTable.modeOf(replace).map(PoolTable.ModeOption -> _.name)
      replace.copy(tableSpec = withQuery(spec, options), writeOptions = options ++ mode)

    case create @ CreateNamespace(ResolvedNamespace(_: PoolCatalog, name, _), _, _) =>
      PoolCatalog.requireCreatable(name)
      // The job that the reference repeats has made it.
      if (Application.current.launch.isReference) create.copy(ifNotExists = true) else create

    case change: SupportsSubquery if changesRowsOfOurs(change) =>
      throw new UserError(
        "a table of the pool has no DELETE, UPDATE or MERGE: use INSERT OVERWRITE with a query " +
          "that gives the rows that it should have"
      )

    case TruncatePartition(
          ResolvedTable(_, _, table: PoolTable.Stored, _),
          UnresolvedPartitionSpec(values, _)
        ) =>
      for (name <- values.keys if !table.shape.partitionedBy.exists(SQLConf.get.resolver(_, name)))
        throw new UserError(s"$name is not a partition column of ${table.name}")
      val whole = DataSourceV2Relation.create(table, None, None)
      val target = NamedPartition.noted(whole, values.transform((_, value) => Some(value)))
      InPool(s"truncate ${table.name}")(new PartitionOverwrite(_, table).truncate(target))
    case show: ShowPartitions if isOnOurs(show) =>
      throw new UserError(
        "a table of the pool has no SHOW PARTITIONS: use SELECT DISTINCT of its partition columns"
      )
    case drop: DropPartitions if isOnOurs(drop) =>
      throw new UserError(
        "a table of the pool has no DROP PARTITION: use INSERT OVERWRITE ... PARTITION (...) with " +
          "a query that gives no rows"
      )

    case create: CreateDataSourceTableCommand if wouldBeLost(create.table) =>
      refuseSessionCatalog()
    case create: CreateDataSourceTableAsSelectCommand if wouldBeLost(create.table) =>
      refuseSessionCatalog()
    case _: CreateTableLikeCommand if !Metastore.isInUse => refuseSessionCatalog()
    case view: CreateViewCommand if view.viewType == PersistedView && !Metastore.isInUse =>
      refuseSessionCatalog()

    // The pool knows its tables' sizes, and their partitions.
    case maintenance @ (_: AnalyzeTable | _: AnalyzeColumn | _: RepairTable)
        if isOnOurs(maintenance) =>
      NoopCommand(maintenance.nodeName, Nil)
  }

  /**
   * As with Spark's own tables, a statement that names a value of every partition column replaces
   * that partition in either mode, even if its query has no rows.
   */
  private def overwriting(
      table: PoolTable.Stored,
      target: DataSourceV2Relation,
      query: LogicalPlan,
      isDynamic: Boolean
  ) = InPool(s"overwrite ${table.name}") { session =>
    val named = NamedPartition.of(target)
    def partitions = new PartitionOverwrite(session, table)
    if (isDynamic && (named.isEmpty || named.size < table.shape.partitionedBy.size)) {
      partitions.ofThoseIn(query)
    } else if (named.isEmpty) table.write(session, query, Some(SaveMode.Overwrite))
    else partitions.where(target.output, NamedPartition.condition(target, table.shape), query)
  }

  /**
   * As in Spark, a statement's own option outranks the table's and the session's, and a Hive table
   * is dynamic whatever they say.
   *
   * @param writerOptions those of a DataFrame's writer
   */
  private def isDynamic(
      write: V2WriteCommand,
      table: PoolTable.Stored,
      writerOptions: Map[String, String],
      byDefault: Boolean
  ): Boolean = {
    val options = writerOptions ++ WriteOptions.ofStatement(write)
    WriteOptions.requireUnderstood(options)
    if (byDefault && WriteOptions.isDynamic(writerOptions).contains(false)) {
      throw new UserError(
        s"this overwrite of ${table.name} is dynamic, and Spark would ignore the writer's option " +
          "partitionOverwriteMode static: leave it out, or use INSERT OVERWRITE ... WITH (...)"
      )
    }
    table.shape.isHive || WriteOptions.isDynamic(options).getOrElse {
      val namesAll = Some(write.table)
        .collect { case target: DataSourceV2Relation => NamedPartition.of(target).size }
        .contains(table.shape.partitionedBy.size)
      if (byDefault && !namesAll) table.shape.requireDynamicAllowed()
      byDefault
    }
  }

  private def withQuery(spec: TableSpec, options: Map[String, String]): TableSpec = {
    WriteOptions.requireUnderstood(options.filterNot(_._1.equalsIgnoreCase("path")))
    TableShape.withOverwriteModeOf(options, TableShape.withHiveNoted(spec, hasQuery = true))
  }

  private def changesRowsOfOurs(plan: LogicalPlan): Boolean = plan match {
    case _: DeleteFromTable | _: UpdateTable | _: MergeIntoTable =>
      // An alias, or the padding of a CHAR column, may lie above the table.
      plan.children.head.exists(_.isInstanceOf[StoredTable])
    case _ => false
  }

  /** These commands never replace a table, so they make nothing if Spark has one of that name. */
  private def wouldBeLost(table: CatalogTable) =
    !Metastore.isInUse && table.tableType == CatalogTableType.MANAGED &&
      !table.identifier.database.exists(
        PoolCatalog.Aliases.isLeftToSpark(_, table.identifier.table)
      )

  private def refuseSessionCatalog(): Nothing = throw new UserError(
    "this would be made in spark_catalog, and be lost when the program ends: use CREATE TABLE " +
      "without that name and without LIKE, or a temporary view"
  )

  private def isOnOurs(command: LogicalPlan): Boolean = command.children.exists {
    case table: ResolvedTable => table.table.isInstanceOf[PoolTable]
    case _ => false
  }

  /** Matches the name of a table that is to be made in the pool. */
  private object Named {
    def unapply(name: ResolvedIdentifier): Boolean = name.catalog.isInstanceOf[PoolCatalog]
  }

  private object Ours {
    def unapply(relation: DataSourceV2Relation): Option[PoolTable.Stored] =
      Some(relation.table).collect { case stored: PoolTable.Stored => stored }
  }
}
