package carpool.spark.program.sinks

import java.nio.file.Path
import java.util.Locale

import scala.util.Try

import carpool.metadata.jobs.WriteLog.Write
import carpool.spark.commit.{LocalSaves, WriteRecorder}
import carpool.spark.program.compat.SideEffects
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.analysis.{ResolvedIdentifier, ResolvedNamespace, ResolvedTable}
import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, V2CreateTablePlan, V2WriteCommand}
import org.apache.spark.sql.connector.catalog.CatalogPlugin
import org.apache.spark.sql.execution.{SparkPlan, UnaryExecNode}
import org.apache.spark.sql.execution.command._
import org.apache.spark.sql.execution.datasources._
import org.apache.spark.sql.execution.datasources.v2.{
  DataSourceV2Relation,
  FileDataSourceV2,
  V2CommandExec
}
import org.apache.spark.sql.internal.{SQLConf, StaticSQLConf}
import org.apache.spark.sql.sources.DataSourceRegister

/**
 * Records a command that writes outside the pool, such as a JDBC write or a statement on another
 * catalog, and then runs it. The reference leaves it out.
 *
 * @param localPaths see [[SinkPaths]]
 */
final case class RecordedCommandExec(write: Write, localPaths: Seq[String], child: SparkPlan)
    extends UnaryExecNode {
  @transient private lazy val result: Array[InternalRow] =
    WriteRecorder.current.fold(Array.empty[InternalRow]) { recorder =>
      val (absolute, relative) = localPaths.partition(_.startsWith("/"))
      def checkPaths(): Unit = for (saves <- LocalSaves.current; path <- absolute)
        saves.checkSinkPath(Path.of(path), recorder.stagingPrefix)
      def isShared(path: Path) =
        LocalSaves.current.forall(it =>
          Try(it.checkSinkPath(path, recorder.stagingPrefix)).isSuccess
        )
      def run() = SideEffects.inSink(KnownSinks.countsOnlyOnceCommitted(child)) {
        StrandedFiles.watching(sparkContext, relative)(child.executeCollect())
      }
      checkPaths()
      recorder.record(write) {
        val rows =
          if (!KnownSinks.mayLeaveFiles(child)) KeptFiles.unwatched(run())
          else KeptFiles.around(sparkContext, SinkPaths.outerOf(child), isShared)(run())
        checkPaths() // The tasks may have made the path's first folder.
        rows
      }
    }

  override def output: Seq[Attribute] = child.output
  override def executeCollect(): Array[InternalRow] = result
  override def executeToIterator(): Iterator[InternalRow] = result.iterator
  override def executeTake(limit: Int): Array[InternalRow] = result.take(limit)
  override def executeTail(limit: Int): Array[InternalRow] = result.takeRight(limit)
  override protected def doExecute(): RDD[InternalRow] = sparkContext.parallelize(result.toSeq, 1)
  override protected def withNewChildInternal(other: SparkPlan): SparkPlan = copy(child = other)
}

/** Any command counts as a write, unless it is known not to be one or to be recorded elsewhere. */
object RecordedCommandExec {

  /** The names of commands that only read, or change nothing but the session. */
  private val Harmless =
    ("(Show|Describe|Cache|Uncache|Refresh|SetCatalog|CreateTempView).*|" +
      "(Create|Set|Drop)VariableExec").r

  /** The options by which data sources name what they write. Others may hold passwords. */
  private val TargetOptions = Seq("dbtable", "table", "path", "topic", "collection")

  /** @param isOurs whether a catalog or a command is the pool's, which record their own writes */
  def around(plan: SparkPlan, isOurs: AnyRef => Boolean): SparkPlan =
    writeOf(plan, isOurs).fold(plan)(RecordedCommandExec(_, SinkPaths.localOf(plan), plan))

  private def writeOf(plan: SparkPlan, isOurs: AnyRef => Boolean): Option[Write] = plan match {
    case ExecutedCommandExec(command) => Option.unless(isOurs(command))(command).flatMap(ofV1)
    case DataWritingCommandExec(command, _) => ofV1(command)
    case _: V2CommandExec if !Harmless.matches(plan.getClass.getSimpleName) =>
      val targets = plan.logicalLink.toSeq.flatMap(targetsOf)
      val isElsewhere = targets.isEmpty || !targets.forall(_.catalog.exists(isOurs))
      val operation = plan.logicalLink.getOrElse(plan).nodeName
      Option.when(isElsewhere && targets.map(_.name) != Seq("noop-table")) {
        new Write(operation, targets.map(_.name).mkString(", "))
      }
    case _ => None
  }

  private def ofV1(command: LogicalPlan): Option[Write] = command match {
    case save: SaveIntoDataSourceCommand =>
      val source = save.dataSource match {
        case named: DataSourceRegister => named.shortName()
        case other => other.getClass.getName
      }
      val options = save.options.map { case (key, value) => key.toLowerCase(Locale.ROOT) -> value }
      val target = source +: TargetOptions.flatMap(options.get)
      Some(new Write("write to", target.mkString(" ")))
    case insert: InsertIntoDataSourceCommand =>
      val table = insert.logicalRelation.catalogTable.map(_.qualifiedName)
      Some(new Write("write to", table.getOrElse(insert.logicalRelation.relation.getClass.getName)))
    case create: CreateDataSourceTableAsSelectCommand if !isOfMetastoreFiles(create) =>
      Some(new Write("write to", create.table.qualifiedName))
    // Its files are recorded by StagedCommitProtocol.
    case _: InsertIntoHadoopFsRelationCommand => None
    // These change the session, files through Hadoop, or the metastore. HadoopWrites and
    // MetastoreCalls record those changes one by one, so the tasks of their queries may be repeated.
    case _ if isSparksOwn(command) && !command.isInstanceOf[ExternalCommandExecutor] => None
    case _ if Harmless.matches(command.getClass.getSimpleName) => None
    case _ => Some(new Write("run the command", command.nodeName))
  }

  private val SparksPackages =
    Set(classOf[SetCommand].getPackageName, "org.apache.spark.sql.hive.execution")

  private def isSparksOwn(command: LogicalPlan) = SparksPackages(command.getClass.getPackageName)

  private def isOfMetastoreFiles(create: CreateDataSourceTableAsSelectCommand) =
    SQLConf.get.getConf(StaticSQLConf.CATALOG_IMPLEMENTATION) == "hive" && {
      val source = DataSource.lookupDataSource(create.table.provider.get, SQLConf.get)
      Seq(classOf[FileFormat], classOf[FileDataSourceV2]).exists(_.isAssignableFrom(source))
    }

  private final case class Target(catalog: Option[CatalogPlugin], name: String)

  private def targetsOf(command: LogicalPlan): Seq[Target] = {
    val named = command match {
      case write: V2WriteCommand => Seq(write.table)
      case create: V2CreateTablePlan => Seq(create.name)
      case _ => command.children.take(1).flatMap(_.collectLeaves())
    }
    def in(catalog: CatalogPlugin, name: Any) = Target(Some(catalog), s"${catalog.name}.$name")
    named.collect {
      case table: DataSourceV2Relation => Target(table.catalog, table.name)
      case table: ResolvedTable => in(table.catalog, table.identifier)
      case id: ResolvedIdentifier => in(id.catalog, id.identifier)
      case database: ResolvedNamespace => in(database.catalog, database.namespace.mkString("."))
    }
  }
}
