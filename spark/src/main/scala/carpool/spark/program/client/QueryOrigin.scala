package carpool.spark.program.client

import scala.jdk.CollectionConverters._

import carpool.metadata.catalog.LoadHistory.Kept
import carpool.metadata.catalog.OutsideRows
import carpool.spark.load.{FoldersRead, ProgramRows}
import carpool.spark.plan.StoredTable
import carpool.spark.tables.TableShape
import org.apache.spark.sql.catalyst.plans.logical.{CTERelationRef, LeafNode, LogicalPlan}
import org.apache.spark.sql.execution.columnar.InMemoryRelation
import org.apache.spark.sql.types.StructType

/** Tells what a query shows of the origin of the rows that it saves in a table. */
private final class QueryOrigin(files: FileTables, query: LogicalPlan, table: TableShape) {
  def outsideRowsIn(parts: Parts, rewrite: Rewrite): OutsideRows = {
    // A table that is replaced forgets its files, so even its own rows then come from outside.
    val remembersFiles = rewrite.whole.forall(_.kept == Kept.EVERYTHING)
    val (own, others) = leavesOf(query).partitionMap {
      case StoredTable(read, _) if remembersFiles && read.table.name.equalsIgnoreCase(table.name) =>
        Left(read.table.segments.asScala.map(OutsideRows.in))
      case other => Right(other)
    }
    val inherited = own.flatten
    if (others.isEmpty && inherited.forall(_ == OutsideRows.NONE)) OutsideRows.NONE
    else {
      val untracedAtMillis =
        if (others.exists(it => FoldersRead.by(files.scansIn(it)).isEmpty)) System.currentTimeMillis
        else inherited.map(_.untracedAtMillis).maxOption.getOrElse(0L)
      val columns = StructType(table.partitionedBy.map(table.stored(_)))
      ProgramRows.record(columns, parts.distinct(table.partitionedBy), untracedAtMillis)
    }
  }

  private def leavesOf(plan: LogicalPlan): Seq[LogicalPlan] = plan.collectWithSubqueries {
    case cached: InMemoryRelation => leavesOf(cached.cacheBuilder.logicalPlan)
    case _: CTERelationRef => Nil
    case leaf: LeafNode => Seq(leaf)
  }.flatten
}
