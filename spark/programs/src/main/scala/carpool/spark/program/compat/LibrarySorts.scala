package carpool.spark.program.compat

import carpool.spark.operators.StableSortExec
import carpool.spark.patch.{BytecodePatch, Interception}
import org.apache.spark.sql.execution.SortExec

/**
 * A writer such as Delta Lake's sorts a query's rows by their folders, since it cannot see that they
 * are sorted already. Once Spark's sort has spilled, it mixes up the rows within each folder.
 */
object LibrarySorts {

  /** The writer adds its sort after planning, where no rule would see it. */
  def makeStable(): Unit = {
    Interception.around(BytecodePatch.LibrarySort) { call =>
      val sort = call.receiver.asInstanceOf[SortExec]
      sort.session.withActive(StableSortExec(sort.sortOrder, sort.child).execute())
    }
  }
}
