package carpool.spark.program.client.reads

import org.apache.spark.sql.execution.datasources.{DataSource, InMemoryFileIndex}

/** Tells which Spark jobs stay in this process: those on files that perhaps only it can reach. */
private[client] object Locally {
  // Not inherited, since a library's pool may start a thread here and keep it for other work.
  private val asked, keepsPlans = ThreadLocal.withInitial(() => false)

  def apply[T](body: => T): T = within(asked)(body)

  /**
   * Plans a query as Spark alone would, with its files in place. A job that an optimiser's rule runs
   * meanwhile, as Delta's does, still goes to the pool, where its cached input may be.
   */
  def planning[T](body: => T): T = within(keepsPlans)(body)

  def isOn: Boolean = asked.get || isLookingAtFiles

  def leavesPlansAlone: Boolean = keepsPlans.get || isOn

  private def within[T](flag: ThreadLocal[Boolean])(body: => T): T = {
    val outer = flag.get
    flag.set(true)
    try body
    finally flag.set(outer)
  }

  /** Spark lists folders and infers schemas with jobs of its own, and only their callers show it. */
  private def isLookingAtFiles: Boolean = StackWalker.getInstance.walk(_.anyMatch { frame =>
    frame.getClassName == classOf[InMemoryFileIndex].getName ||
    frame.getClassName == classOf[DataSource].getName && frame.getMethodName.contains("Infer")
  })
}
