package carpool.spark.program.client

import carpool.metadata.catalog.Table
import carpool.spark.plan.{Snapshot, StoredTable}
import org.apache.spark.sql.catalyst.expressions.Exists
import org.apache.spark.sql.catalyst.plans.logical.{Filter, Union}
import org.apache.spark.sql.types.StructType
import org.junit.jupiter.api.Assertions.assertEquals
import org.junit.jupiter.api.Test

class TablesTest {
  @Test def allScansOfAQuerySeeOneVersionThoughTheTableKeepsChanging(): Unit = {
    val versions = Iterator.from(0).map { version =>
      new Table(s"v$version", StructType.fromDDL("n INT").json, java.util.List.of())
    }
    val old = new Snapshot(versions.next())
    val query = Filter(Exists(StoredTable(old)), Union(StoredTable(old), StoredTable(old)))

    val current = Tables.withSuccessors(query, Seq(versions.next()))(
      _ eq old,
      (_, tables) => tables.headOption.map(new Snapshot(_))
    )

    val read = current.collectWithSubqueries { case scan: StoredTable => scan.snapshot.table.name }
    assertEquals(Seq("v1", "v1", "v1"), read)
  }
}
