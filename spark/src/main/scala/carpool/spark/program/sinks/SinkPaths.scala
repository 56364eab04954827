package carpool.spark.program.sinks

import java.nio.file.Path

import scala.jdk.CollectionConverters._
import scala.util.Try

import org.apache.hadoop.fs.{FileSystem, Path => HadoopPath}
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, RowLevelWrite, V2WriteCommand}
import org.apache.spark.sql.catalyst.util.CaseInsensitiveMap
import org.apache.spark.sql.execution.SparkPlan
import org.apache.spark.sql.execution.command.ExecutedCommandExec
import org.apache.spark.sql.execution.datasources.SaveIntoDataSourceCommand
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation
import org.apache.spark.sql.execution.datasources.v2.python.PythonTable

/**
 * Where on local disks the tasks of a sink such as Iceberg or a Python data source may put their
 * files. The program's own process may never touch those folders, so `HadoopWrites` cannot check them.
 *
 * @param certain the absolute paths of the `path` option and of the table's data
 * @param possible those, and any other option that could be a path
 */
final class SinkPaths(@transient val certain: Seq[Path], @transient val possible: Seq[Path])
    extends Serializable {

  /** A plan shows its operators' arguments, and an option may be a password. */
  override def toString: String = "paths"
}

private object SinkPaths {

  /** A table's data lies at the first of these properties that it has. All but the last are Iceberg's. */
  private val DataLocations =
    Seq("write.data.path", "write.object-storage.path", "write.folder-storage.path", "location")

  /** The names of options for files that are meant to stay on each machine. */
  private val ForScratch = "(?i).*(te?mp(?!l)|cache|scratch|spill|(?<!cata)log).*".r

  /** `CREATE TABLE AS SELECT` has none, but the append that it runs has. */
  def of(command: SparkPlan): SinkPaths = {
    lazy val defaultScheme =
      FileSystem.getDefaultUri(command.session.sessionState.newHadoopConf()).getScheme
    def ofTable(table: LogicalPlan): SinkPaths = table match {
      case relation: DataSourceV2Relation =>
        val location = DataLocations.flatMap(relation.table.properties.asScala.get).take(1)
        // Python knows nothing of Hadoop's default file system.
        def scheme = if (relation.table.isInstanceOf[PythonTable]) "file" else defaultScheme
        among(location, relation.options.asScala.toMap, scheme)
      case _ => new SinkPaths(Nil, Nil)
    }
    (command, command.logicalLink) match {
      case (ExecutedCommandExec(save: SaveIntoDataSourceCommand), _) =>
        among(Nil, save.options, defaultScheme)
      case (_, Some(write: RowLevelWrite)) => ofTable(write.originalTable)
      case (_, Some(write: V2WriteCommand)) => ofTable(write.table)
      case _ => new SinkPaths(Nil, Nil)
    }
  }

  private def among(location: Seq[String], options: Map[String, String], scheme: => String) = {
    val named = location ++ CaseInsensitiveMap(options).get("path")
    val certain = named.flatMap(ifLocal(_, scheme)).filter(_.isAbsolute)
    val values = options.toSeq.collect { case (key, value) if !ForScratch.matches(key) => value }
    val others = values.flatMap(ifLocal(_, "file")).filter(_.getNameCount > 0)
    new SinkPaths(certain, (certain ++ others).distinct)
  }

  private def ifLocal(location: String, defaultScheme: => String): Option[Path] =
    for {
      uri <- Try(new HadoopPath(location).toUri).toOption
      if Option(uri.getScheme).getOrElse(defaultScheme) == "file"
      path <- Try(Path.of(uri.getPath)).toOption
    } yield path
}
