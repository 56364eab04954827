package carpool.spark

import carpool.pool.UserError

/** How a Spark process that a user is waiting for ends: one clear line, and an exit status. */
private[spark] object CommandMain {
  def run(body: => Unit): Unit = {
    sys.props ++= Seq("carpool.log" -> "off", "carpool.log.spark" -> "off")
    Settings.neutraliseJvm()
    try body
    catch {
      case e @ (_: UserError | _: org.apache.spark.SparkThrowable) =>
        System.err.println(s"carpool: ${Failures.explain(e)}")
        sys.exit(1)
    }
    sys.exit(0)
  }
}
