package carpool.spark.load

import java.nio.file.Path

import scala.util.Using

import carpool.metadata.Pool
import carpool.metadata.catalog.Table
import carpool.node.TwoNodes
import carpool.spark.load.source.Workers
import carpool.spark.plan.Snapshot
import carpool.spark.process.Progress

/** Runs `carpool load` and `carpool drop` in this JVM, on a pool of two real nodes. */
final class LoadCommands(dir: Path) extends AutoCloseable {
  val loads = new Loads
  val workers = new Workers(2)
  private val nodes = new TwoNodes(dir.resolve("pool"))

  def pool: Pool = nodes.pool

  def table(name: String): Table = pool.catalog.table(name).get

  def load(table: String, path: String, options: String*): String =
    begin(table, path, options: _*)()

  /** Reads the table now, and loads when the result is called, so that others can go in between. */
  def begin(table: String, path: String, options: String*): () => String = {
    val request = LoadRequest.parse(List(s"$dir/pool", table, path) ++ options)
    val load = new TableLoad(request, pool, pool.catalog, workers, new Progress(None))
    () => load.runOn(new SourceFinder(loads.spark, request.origin))
  }

  def drop(name: String, filter: String, isUpperBound: Boolean = false): String =
    LoadCommands.drop(pool, name, filter, isUpperBound)

  /** The first column of the rows that the nodes store, in the table's order. */
  def firstColumn(name: String): Seq[Int] = StoredColumn.first(pool, new Snapshot(table(name)))

  def close(): Unit = {
    nodes.close()
    workers.close()
    loads.close()
  }
}

object LoadCommands {
  def drop(pool: Pool, name: String, filter: String, isUpperBound: Boolean = false): String =
    Using.resource(new Workers(2)) { workers =>
      val table = pool.catalog.table(name).get
      val filters = Seq(new PartitionFilter(table, filter, isUpperBound))
      new PartitionDrop(pool, table, filters, workers).run()
    }
}
