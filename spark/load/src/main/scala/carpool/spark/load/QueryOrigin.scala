package carpool.spark.load

import scala.jdk.CollectionConverters._

import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.plans.logical.{
  CTERelationRef,
  LeafNode,
  LocalRelation,
  LogicalPlan
}
import org.apache.spark.sql.execution.{ExternalRDD, LogicalRDD}
import org.apache.spark.sql.execution.columnar.InMemoryRelation
import org.apache.spark.sql.execution.datasources.{
  HadoopFsRelation,
  LogicalRelation,
  PartitioningAwareFileIndex
}
import org.apache.spark.sql.types.StructType

import carpool.metadata.catalog.OutsideRows
import carpool.spark.load.source.LoadedFiles
import carpool.spark.plan.StoredTable

/**
 * What a table remembers of the sources of a query that a program saves in it, so that an append does
 * not add their rows again.
 *
 * @param scansIn gives the scans of files that a plan stands for
 */
private[spark] final class QueryOrigin(
    query: LogicalPlan,
    scansIn: LogicalPlan => Seq[LogicalRelation]
) {
  import QueryOrigin._

  private val foldersByLeaf = leavesOf(query).map(leaf => leaf -> foldersOf(scansIn(leaf)))

  /** Hashes of the folders whose files the query reads by path. */
  def foldersRead: Seq[Long] = foldersByLeaf.flatMap(_._2).distinct

  /**
   * @param ownTable the table's name, unless the save makes it forget the files that it has had
   * @param values the distinct ones that the saved rows have in the partition columns
   */
  def outsideRows(ownTable: Option[String], partitionColumns: StructType)(
      values: => Seq[InternalRow]
  ): OutsideRows = {
    val (own, others) = foldersByLeaf.partitionMap {
      case (StoredTable(read, _), _) if ownTable.exists(read.table.name.equalsIgnoreCase) =>
        Left(read.table.segments.asScala.map(OutsideRows.in))
      case (_, folders) => Right(folders)
    }
    if (others.isEmpty && own.flatten.forall(_ == OutsideRows.NONE)) OutsideRows.NONE
    else {
      val partitions = Option
        .when(partitionColumns.nonEmpty)(values)
        .filter(_.size <= MaxRecordedPartitions)
        .map(_.map(RowSampler.hasherOf(partitionColumns)).map(Long.box).asJava)
      val untracedAtMillis =
        if (others.exists(_.isEmpty)) System.currentTimeMillis
        else own.flatten.map(_.untracedAtMillis).maxOption.getOrElse(0L)
      new OutsideRows(
        partitions.orNull,
        untracedAtMillis,
        foldersByLeaf.map(_._1).exists(isFromMemory)
      )
    }
  }
}

private object QueryOrigin {

  /** Every daemon holds the catalog in memory. */
  private val MaxRecordedPartitions = 10000

  /** The rows of `VALUES` are local too, but have a line in the query's text. */
  private def isFromMemory(leaf: LogicalPlan): Boolean = leaf match {
    case _: LogicalRDD | _: ExternalRDD[_] => true
    case local: LocalRelation => local.data.nonEmpty && local.origin.line.isEmpty
    case StoredTable(read, _) =>
      read.table.segments.asScala.exists(OutsideRows.in(_).cameThroughMemory)
    case _ => false
  }

  private def leavesOf(plan: LogicalPlan): Seq[LogicalPlan] = plan.collectWithSubqueries {
    case cached: InMemoryRelation => leavesOf(cached.cacheBuilder.logicalPlan)
    case _: CTERelationRef => Nil
    case leaf: LeafNode => Seq(leaf)
  }.flatten

  /** Spark has listed their files already. */
  private def foldersOf(scans: Seq[LogicalRelation]): Seq[Long] = scans
    .collect { case LogicalRelation(files: HadoopFsRelation, _, _, _, _) =>
      files.location
    }
    .collect { case listed: PartitioningAwareFileIndex => listed.allFiles() }
    .flatMap(_.flatMap(file => LoadedFiles.hashesOfFolderOf(file.getPath)))
    .distinct
}
