package carpool.spark.program.client

import carpool.metadata.catalog.Table
import carpool.metadata.common.UserError
import carpool.spark.plan.{Snapshot, StoredTable}
import org.apache.spark.sql.catalyst.expressions.Alias
import org.apache.spark.sql.catalyst.expressions.Literal.TrueLiteral
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.util.CharVarcharUtils
import org.apache.spark.sql.types.StructType
import org.assertj.core.api.Assertions.assertThat
import org.junit.jupiter.api.Assertions.assertThrows
import org.junit.jupiter.api.Test

class CommandsTest {
  @Test def aChangeToTheRowsOfATableWithACharColumnIsRefusedWithItsReason(): Unit = {
    val schema = StructType.fromDDL("code CHAR(3)")
    val table = StoredTable(new Snapshot(new Table("t", schema.json, java.util.List.of())))
    val padding = table.output.map(c => Alias(CharVarcharUtils.addPaddingForScan(c), c.name)())
    val padded = SubqueryAlias("t", Project(padding, table))

    for (change <- Seq(DeleteFromTable(padded, TrueLiteral), UpdateTable(padded, Nil, None))) {
      assertThat(assertThrows(classOf[UserError], () => Commands.Replacement(change)).getMessage)
        .contains("has no DELETE, UPDATE or MERGE")
    }
  }
}
