package carpool.spark.lake

import java.nio.file.Path

import carpool.metadata.common.UserError
import org.apache.hadoop.fs.{Path => HadoopPath}
import org.apache.spark.sql.SaveMode
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.connector.catalog.{TableCapability, TableCatalog}
import org.apache.spark.sql.execution.command.{DataWritingCommand, InsertIntoDataSourceDirCommand}
import org.apache.spark.sql.execution.datasources._
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation
import org.apache.spark.sql.hive.execution.InsertIntoHiveTable

/**
 * Orders the `INSERT`s of one statement whose targets are outside the pool, so that each reads the
 * tables as they were at the statement's start. Those that change what the statement reads go last.
 * If there are several, the later ones rely on having listed their files before the first wrote.
 *
 * @param listsItsFilesEarly whether that holds for an insert that Spark's own writers carry out
 * @param optimised prunes the partitions that an analysed query reads
 */
final class InsertOrder(
    session: SparkSession,
    listsItsFilesEarly: DataWritingCommand => Boolean,
    optimised: LogicalPlan => LogicalPlan
) {
  import InsertOrder._

  private val places = new Places(session)

  /** Throws if no order will do. Inserts into one target keep their order. */
  def of(inserts: Seq[LogicalPlan]): Seq[LogicalPlan] = {
    val read = inserts.flatMap(queryOf).map(readBy).foldLeft(NoData)(_ ++ _)
    val (others, changing) =
      inserts.foldLeft(Vector.empty[LogicalPlan], Vector.empty[LogicalPlan]) {
        case ((others, changing), insert) =>
          val mustWait = (read +: changing.map(writtenBy)).exists(writtenBy(insert).overlaps)
          if (mustWait) (others, changing :+ insert) else (others :+ insert, changing)
      }
    for ((later, index) <- changing.zipWithIndex; earlier <- changing.take(index))
      queryOf(later).foreach(requireUnharmed(later, _, earlier))
    others ++ changing
  }

  private def requireUnharmed(later: LogicalPlan, query: LogicalPlan, earlier: LogicalPlan): Unit =
    if (writtenBy(earlier).overlaps(readBy(query))) {
      def refuse(change: String) = throw new UserError(
        s"one INSERT of this statement $change data that another must read as it was, and no " +
          "order of them avoids that. Nothing was written. Put the rows in a table of their own " +
          "first, and insert them from there"
      )
      if (!isAppend(earlier) && !sparesFilesOf(query, earlier)) refuse("overwrites")
      if (!isListedEarly(later)) refuse("adds to")
    }

  private def sparesFilesOf(query: LogicalPlan, overwrite: LogicalPlan): Boolean =
    writtenBy(overwrite).names.isEmpty &&
      leavesOf(optimised(query))
        .map(places.readBy)
        .forall(_.exists(!Places.overlap(_, places.replacedBy(overwrite))))

  private def isListedEarly(insert: LogicalPlan): Boolean = insert match {
    case write: DataWritingCommand => listsItsFilesEarly(write)
    case write: V2WriteCommand =>
      write.table.exists {
        case target: DataSourceV2Relation =>
          !target.table.capabilities.contains(TableCapability.V1_BATCH_WRITE)
        case _ => false
      }
    case _ => false
  }

  private def readBy(query: LogicalPlan): Data = leavesOf(query).map(in).foldLeft(NoData)(_ ++ _)

  private def writtenBy(insert: LogicalPlan): Data = insert match {
    case write: V2WriteCommand => readBy(write.table)
    case write: InsertIntoDataSourceCommand => in(write.logicalRelation)
    case _ => Data(places.writtenBy(insert), Set.empty)
  }

  private def in(leaf: LeafNode): Data = places.readBy(leaf).map(Data(_, Set.empty)).getOrElse {
    leaf match {
      case v2: DataSourceV2Relation =>
        val location = Option(v2.table.properties.get(TableCatalog.PROP_LOCATION))
        Data(Places.pathsOf(location.map(new HadoopPath(_).toUri)), Set(v2.table.name))
      // Such as JDBCRelation(orders).
      case scan: LogicalRelation =>
        Data(Set.empty, Set(s"${scan.relation}".takeWhile(_ != '[').trim))
      case _ => NoData
    }
  }
}

private object InsertOrder {

  /** @param names of tables that are not plain files, such as Iceberg's or a database's */
  private final case class Data(folders: Set[Path], names: Set[String]) {
    def ++(more: Data): Data = Data(folders ++ more.folders, names ++ more.names)

    def overlaps(other: Data): Boolean =
      names.exists(other.names) || Places.overlap(folders, other.folders)
  }

  private val NoData = Data(Set.empty, Set.empty)

  private def leavesOf(query: LogicalPlan): Seq[LeafNode] =
    query.collectWithSubqueries { case leaf: LeafNode => leaf }

  private def queryOf(insert: LogicalPlan): Option[LogicalPlan] = Some(insert).collect {
    case write: DataWritingCommand => write.query
    case write: V2WriteCommand => write.query
    case write: InsertIntoDataSourceDirCommand => write.query
    case write: InsertIntoDataSourceCommand => write.query
  }

  private def isAppend(insert: LogicalPlan): Boolean = insert match {
    case write: InsertIntoHadoopFsRelationCommand => write.mode == SaveMode.Append
    case write: InsertIntoHiveTable => !write.overwrite
    case write: InsertIntoDataSourceCommand => !write.overwrite
    case _ => insert.isInstanceOf[AppendData]
  }
}
