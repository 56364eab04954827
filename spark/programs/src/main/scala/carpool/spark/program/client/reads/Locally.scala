package carpool.spark.program.client.reads

import scala.util.DynamicVariable

import org.apache.spark.sql.execution.datasources.{DataSource, InMemoryFileIndex}

/** Tells which Spark jobs stay in this process: those on files that perhaps only it can reach. */
private[client] object Locally {
  private val asked = new DynamicVariable(false)

  def apply[T](body: => T): T = asked.withValue(true)(body)

  def isOn: Boolean = asked.value || isLookingAtFiles

  /** Spark lists folders and infers schemas with jobs of its own, and only their callers show it. */
  private def isLookingAtFiles: Boolean = StackWalker.getInstance.walk(_.anyMatch { frame =>
    frame.getClassName == classOf[InMemoryFileIndex].getName ||
    frame.getClassName == classOf[DataSource].getName && frame.getMethodName.contains("Infer")
  })
}
