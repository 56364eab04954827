package carpool.spark.program.compat

import carpool.spark.patch.{BytecodePatch, Interception}

/**
 * Spark keeps one JDBC driver for each class name in a JVM. This gives a task the driver of its own
 * program's jars instead.
 */
object OwnJdbcDrivers {

  /** For a process that runs tasks. The JVM must have the agent of [[Interception]]. */
  lazy val inTasks: Unit = Interception.around(BytecodePatch.JdbcDrivers) { call =>
    Option(Thread.currentThread.getContextClassLoader)
      .map(_.loadClass(call.arguments.head.toString))
      .fold(call.proceed())(_.getConstructor().newInstance().asInstanceOf[AnyRef])
  }
}
