package carpool.spark.load

import java.nio.file.Path

import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._
import scala.util.Using

import carpool.metadata.Pool
import carpool.metadata.catalog.Table
import carpool.metadata.common.UserError
import carpool.metadata.index.{IndexKey, Routing}
import carpool.spark.plan.{IndexStage, Snapshot}
import carpool.spark.plan.sharing.Indexes
import carpool.spark.process.CommandMain

/** `POOLDIR TABLE(KEY)...`: records that users want these indexes. A job builds them afterwards. */
object IndexMain {
  def main(args: Array[String]): Unit = {
    LoadMain.setUpLogging()
    CommandMain.run {
      Using.resource(Pool.connect(Path.of(args.head))) { pool =>
        val wanted = args.toSeq.tail.map(IndexKey.parse).map { key =>
          val table = pool.catalog.table(key.table).toScala.getOrElse {
            throw new UserError(s"there is no table ${key.table}. `carpool tables` lists them.")
          }
          table -> key.columns.asScala.toSeq
        }
        for ((table, key) <- wanted) requireKey(table, key)
        for ((table, key) <- wanted) declare(pool, table, key)
      }
    }
  }

  private[load] def hasColumns(table: Table, key: Seq[String]): Boolean = {
    val columns = new Snapshot(table).schema.fieldNames
    key.forall(name => columns.exists(_.equalsIgnoreCase(name)))
  }

  private[load] def requireKey(table: Table, key: Seq[String]): Unit = checked(table, key, 1)

  /** An index that the table has by that key is kept, with its runs, if it still suits the table. */
  private[load] def declare(pool: Pool, table: Table, key: Seq[String]): Unit = {
    val cores = pool.spec.nodesOf(pool.spec.pods.get(0)).asScala.map(_.cores).sum
    val (names, natural, columns) = checked(table, key, cores)
    val all = pool.indexes.of(table.name).asScala.toSeq
    val partitions = Indexes.partitionsFor(Seq(new Snapshot(table)), natural.partitions, all)
    val (suited, outdated) = all.filter(_.key == names.asJava).partition { index =>
      index.routing.partitions == partitions && index.columns.asScala.forall(columns.contains) &&
      Option(index.routing.stripes).forall(_.table == table.name)
    }
    outdated.filter(_.declared).foreach(pool.indexes.retire)
    val routing = suited.minByOption(!_.declared).fold(Routing.hash(partitions))(_.routing)
    pool.indexes.declare(
      table.name,
      names.asJava,
      routing,
      columns.asJava,
      System.currentTimeMillis
    )
  }

  private def checked(table: Table, key: Seq[String], cores: Int) =
    IndexStage
      .declared(new Snapshot(table), key, cores)
      .fold(
        why =>
          throw new UserError(s"${new IndexKey(table.name, key.asJava)} cannot be an index: $why"),
        identity
      )
}
