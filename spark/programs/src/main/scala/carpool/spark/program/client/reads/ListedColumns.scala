package carpool.spark.program.client.reads

import carpool.spark.patch.{BytecodePatch, Interception}
import org.apache.spark.sql.catalyst.util.CharVarcharUtils
import org.apache.spark.sql.types.StructType

/**
 * Makes `spark.catalog.listColumns` call a `CHAR` or `VARCHAR` column a string, as it does for a table
 * of Spark's own catalog. The pool's catalog gives the declared types, which `DESCRIBE` shows.
 */
private[client] object ListedColumns {
  def install(): Unit = {
    Interception.around(BytecodePatch.ListColumns) { call =>
      val declared = call.arguments.head.asInstanceOf[StructType]
      call.proceed(
        CharVarcharUtils.replaceCharVarcharWithStringInSchema(declared) +: call.arguments.tail
      )
    }
  }
}
