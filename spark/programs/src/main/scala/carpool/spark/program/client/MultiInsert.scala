package carpool.spark.program.client

import carpool.metadata.common.UserError
import carpool.spark.lake.{InsertOrder, TableWrites}
import carpool.spark.plan.{Snapshot, StoredTable}
import carpool.spark.program.client.reads.Locally
import org.apache.spark.sql.catalyst.optimizer.InlineCTE
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.command.InsertIntoDataSourceDirCommand
import org.apache.spark.sql.execution.datasources.InsertIntoDataSourceCommand
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation

/**
 * A statement with several `INSERT`s. Spark runs them one after the other, but each must read the
 * tables as they were at the statement's start.
 */
private object MultiInsert {
  val Binding: PartialFunction[LogicalPlan, LogicalPlan] = {
    case union: Union if isOne(union) =>
      refuseMixedTargets(union)
      if (poolTargetsOf(union).isEmpty) ordered(union) else bound(union)
    case whole @ WithCTE(union: Union, _) if isOne(union) && whole.resolved =>
      Binding(InlineCTE(alwaysInline = true)(whole))
  }

  private def isOne(union: Union) =
    union.childrenResolved && union.children.forall(_.isInstanceOf[Command])

  /**
   * The catalog shares no transaction with a file system or a database. If such a statement failed
   * halfway, the pool's tables could keep their new rows, and a retry would add them again.
   */
  private def refuseMixedTargets(union: Union): Unit = {
    val tables = poolTargetsOf(union)
    if (tables.nonEmpty && tables.size < union.children.size) {
      throw new UserError(
        s"this statement inserts into the pool's table ${tables.head.name} and into a target " +
          "outside the pool, which cannot commit together. Nothing was written. Use a separate " +
          "statement for each"
      )
    }
  }

  private def poolTargetsOf(union: Union): Seq[PoolTable.Stored] = union.children.flatMap {
    case write: V2WriteCommand => stored(write.table)
    case _ => None
  }

  /** For targets outside the pool. A query of the pool's own tables is the same in any order. */
  private def ordered(union: Union): LogicalPlan = {
    val session = SparkSession.active
    val order = new InsertOrder(
      session,
      TableWrites.isLeftToSpark(_, Extensions.isScript),
      // It must show the lake's own files, and not their copies in the cache.
      query => Locally.planning(session.sessionState.executePlan(query).optimizedPlan)
    )
    union.copy(children = order.of(union.children))
  }

  private def bound(union: Union): LogicalPlan = union.withNewChildren(
    union.children.zipWithIndex.map { case (insert, index) =>
      val earlier = union.children.take(index).collect { case write: V2WriteCommand => write }
      def writesTo(table: Snapshot) =
        earlier.filter(write => stored(write.table).exists(_.name == table.table.name))

      def fixed(scan: LogicalPlan, table: Snapshot) = writesTo(table) match {
        case Seq() => scan
        case writes if writes.forall(_.isInstanceOf[AppendData]) =>
          // A copy of a snapshot does not follow the table's later changes.
          val atStart = Application.current.tables.upToDate(StoredTable(table, scan.output))
          atStart.transform { case StoredTable(now, columns) =>
            StoredTable(new Snapshot(now.table), columns)
          }
        // If that INSERT went outside the pool and failed, the rows that it should keep would be gone.
        case _ =>
          throw new UserError(
            s"this statement overwrites $table before another of its INSERTs has read it: put " +
              "the overwrite last, or use several statements"
          )
      }

      val reading = withQuery(insert)(_.transformUpWithSubqueries {
        case scan @ StoredTable(table, _) => fixed(scan, table)
        case scan: DataSourceV2Relation =>
          stored(scan).fold[LogicalPlan](scan)(table => fixed(scan, table.snapshot))
      })
      Some(reading)
        .collect { case write: V2WriteCommand => (write, write.table, stored(write.table)) }
        .collect {
          case (write, target: DataSourceV2Relation, Some(table))
              if writesTo(table.snapshot).nonEmpty =>
            write.withNewTable(target.copy(table = table.copy(followsAnInsert = true)))
        }
        .getOrElse(reading)
    }
  )

  /** Some of Spark's commands do not have their query as a child. */
  private def withQuery(insert: LogicalPlan)(change: LogicalPlan => LogicalPlan) = insert match {
    case folder: InsertIntoDataSourceDirCommand => folder.copy(query = change(folder.query))
    case sink: InsertIntoDataSourceCommand => sink.copy(query = change(sink.query))
    case _ => change(insert)
  }

  private def stored(relation: LogicalPlan): Option[PoolTable.Stored] = Some(relation)
    .collect { case v2: DataSourceV2Relation => v2.table }
    .collect { case table: PoolTable.Stored => table }
}
