package carpool.spark.program.client.reads

import carpool.spark.program.compat.ThreadScope
import org.apache.spark.sql.execution.datasources.{DataSource, InMemoryFileIndex}

/** Tells which Spark jobs stay in this process: those on files that perhaps only it can reach. */
private[client] object Locally {
  private val asked, keepsPlans = new ThreadScope(false)

  def apply[T](body: => T): T = asked.withValue(true)(body)

  /**
   * Plans a query as Spark alone would, with its files in place. A job that an optimiser's rule runs
   * meanwhile, as Delta's does, still goes to the pool, where its cached input may be.
   */
  def planning[T](body: => T): T = keepsPlans.withValue(true)(body)

  def isOn: Boolean = asked.value || isLookingAtFiles

  def leavesPlansAlone: Boolean = keepsPlans.value || isOn

  /** Spark lists folders and infers schemas with jobs of its own, and only their callers show it. */
  private def isLookingAtFiles: Boolean = StackWalker.getInstance.walk(_.anyMatch { frame =>
    frame.getClassName == classOf[InMemoryFileIndex].getName ||
    frame.getClassName == classOf[DataSource].getName && frame.getMethodName.contains("Infer")
  })
}
