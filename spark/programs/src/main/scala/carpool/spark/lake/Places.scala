package carpool.spark.lake

import java.net.URI
import java.nio.file.{Files, Path}

import scala.collection.mutable

import org.apache.spark.sql.catalyst.TableIdentifier
import org.apache.spark.sql.catalyst.catalog.{CatalogTable, HiveTableRelation}
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.command.InsertIntoDataSourceDirCommand
import org.apache.spark.sql.execution.datasources._
import org.apache.spark.sql.hive.execution.{InsertIntoHiveDirCommand, InsertIntoHiveTable}

/** Finds the folders that a statement reads and writes. It asks the metastore once for each table. */
private final class Places(session: SparkSession) {
  import Places._

  private val byTable = mutable.Map.empty[TableIdentifier, Set[Path]]

  /** None if they are not known. In an optimised plan, they are only those that pruning has left. */
  def readBy(leaf: LeafNode): Option[Set[Path]] = leaf match {
    case table: HiveTableRelation =>
      Some(table.prunedPartitions.fold(of(table.tableMeta)) { partitions =>
        pathsOf(partitions.flatMap(_.storage.locationUri))
      })
    case scan: LogicalRelation =>
      Some(scan.relation).collect { case files: HadoopFsRelation =>
        val whole = scan.catalogTable.filter(_ => files.location.isInstanceOf[CatalogFileIndex])
        pathsOf(files.location.rootPaths.map(_.toUri)) ++ whole.toSet.flatMap(of)
      }
    case _: LocalRelation | _: OneRowRelation | _: Range | _: CTERelationRef | _: UnionLoopRef =>
      Some(Set.empty)
    // Inline tables that hold the time are evaluated late.
    case _ => Option.when(leaf.nodeName == "ResolvedInlineTable")(Set.empty)
  }

  /** Those of the whole table. Empty if the insert's target is not one of files. */
  def writtenBy(insert: LogicalPlan): Set[Path] = insert match {
    case write: InsertIntoHadoopFsRelationCommand =>
      pathsOf(Seq(write.outputPath.toUri)) ++ write.catalogTable.toSet.flatMap(of)
    case write: InsertIntoHiveTable => of(write.table)
    case write: InsertIntoHiveDirCommand => pathsOf(write.storage.locationUri)
    case write: InsertIntoDataSourceDirCommand => pathsOf(write.storage.locationUri)
    case _ => Set.empty
  }

  /** Where an overwrite may delete files: only in the partitions that it names, if it names any. */
  def replacedBy(overwrite: LogicalPlan): Set[Path] = overwrite match {
    case write: InsertIntoHadoopFsRelationCommand
        if write.staticPartitions.nonEmpty &&
          write.catalogTable.exists(_.tracksPartitionsInCatalog) =>
      ofPartitions(write.catalogTable.get, write.staticPartitions)
    case write: InsertIntoHiveTable if write.partition.nonEmpty =>
      ofPartitions(write.table, write.partition.collect { case (key, Some(value)) => key -> value })
    case _ => writtenBy(overwrite)
  }

  private def of(table: CatalogTable): Set[Path] = byTable.getOrElseUpdate(
    table.identifier,
    pathsOf(table.storage.locationUri) ++
      (if (table.partitionColumnNames.isEmpty) Nil else ofPartitions(table, Map.empty))
  )

  private def ofPartitions(table: CatalogTable, values: Map[String, String]): Set[Path] = pathsOf(
    session.sessionState.catalog
      .listPartitions(table.identifier, Option.when(values.nonEmpty)(values))
      .flatMap(_.storage.locationUri)
  )
}

private object Places {

  /** Whether a folder of either set is, or lies in, one of the other. */
  def overlap(some: Set[Path], others: Set[Path]): Boolean =
    some.exists(isWithin(others)) || others.exists(isWithin(some))

  /** Without the host, since one file system may have several names. */
  def pathsOf(locations: Iterable[URI]): Set[Path] = locations.map { location =>
    val path = Path.of(location.getPath).toAbsolutePath.normalize
    val isLocal = Option(location.getScheme).forall(_ == "file")
    if (isLocal && Files.exists(path)) path.toRealPath() else path
  }.toSet

  private def isWithin(folders: Set[Path])(path: Path): Boolean =
    Iterator.iterate(path)(_.getParent).takeWhile(_ != null).exists(folders)
}
