package carpool.spark.program.sinks

import scala.jdk.CollectionConverters._
import scala.util.Try

import org.apache.hadoop.fs.{FileSystem, Path}
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, RowLevelWrite, V2WriteCommand}
import org.apache.spark.sql.catalyst.util.CaseInsensitiveMap
import org.apache.spark.sql.execution.SparkPlan
import org.apache.spark.sql.execution.command.ExecutedCommandExec
import org.apache.spark.sql.execution.datasources.SaveIntoDataSourceCommand
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation
import org.apache.spark.sql.execution.datasources.v2.python.PythonTable

/**
 * Finds where the tasks of a sink such as Iceberg or a Python data source will put their files. The
 * program's own process may never touch those folders, so `HadoopWrites` cannot check them.
 */
private object SinkPaths {

  /** A table's data lies at the first of these properties that it has. All but the last are Iceberg's. */
  private val DataLocations =
    Seq("write.data.path", "write.object-storage.path", "write.folder-storage.path", "location")

  /** The paths on local disks. `CREATE TABLE AS SELECT` has none, but the append that it runs has. */
  def localOf(command: SparkPlan): Seq[String] = {
    lazy val defaultScheme =
      FileSystem.getDefaultUri(command.session.sessionState.newHadoopConf()).getScheme
    def ofTable(table: LogicalPlan): Seq[String] = table match {
      case relation: DataSourceV2Relation =>
        val location = DataLocations.flatMap(relation.table.properties.asScala.get).take(1)
        // Python knows nothing of Hadoop's default file system.
        def scheme = if (relation.table.isInstanceOf[PythonTable]) "file" else defaultScheme
        (location ++ Option(relation.options.get("path"))).flatMap(ifLocal(_, scheme))
      case _ => Nil
    }
    (command, command.logicalLink) match {
      case (ExecutedCommandExec(save: SaveIntoDataSourceCommand), _) =>
        CaseInsensitiveMap(save.options).get("path").flatMap(ifLocal(_, defaultScheme)).toSeq
      case (_, Some(write: RowLevelWrite)) => ofTable(write.originalTable)
      case (_, Some(write: V2WriteCommand)) => ofTable(write.table)
      case _ => Nil
    }
  }

  /** The values of a write's other options that could be paths outside a task's working folder. */
  def outerOf(command: SparkPlan): Seq[String] = {
    val options = (command, command.logicalLink) match {
      case (ExecutedCommandExec(save: SaveIntoDataSourceCommand), _) => save.options
      case (_, Some(write: V2WriteCommand)) =>
        write.table match {
          case relation: DataSourceV2Relation => relation.options.asScala.toMap
          case _ => Map.empty[String, String]
        }
      case _ => Map.empty[String, String]
    }
    val paths = for {
      (key, value) <- options.toSeq if value != null && !key.equalsIgnoreCase("path")
      // A dot or a slash is more often a separator.
      if value.exists(_.isLetterOrDigit)
      path <- Try(java.nio.file.Path.of(value.stripPrefix("file:")).normalize).toOption
      if path.isAbsolute || path.startsWith("..")
    } yield s"$path"
    paths.distinct.sorted
  }

  private def ifLocal(location: String, defaultScheme: => String): Option[String] =
    for {
      uri <- Try(new Path(location).toUri).toOption if uri.getPath != null
      if Option(uri.getScheme).getOrElse(defaultScheme) == "file"
    } yield uri.getPath
}
