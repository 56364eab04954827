package carpool.spark.program.client

import org.apache.logging.log4j.core.LoggerContext
import org.assertj.core.api.Assertions.assertThat
import org.junit.jupiter.api.Test

import scala.util.Using

class ProgramLogTest {
  private val reconnecting =
    Seq("org.apache.zookeeper.ClientCnxnSocketNetty", "org.apache.curator.ConnectionState")

  @Test def aProgramLogsSparksWarningsButNothingOfALostKeeper(): Unit =
    withLogs(ApplicationMain.LogLevels) { logs =>
      for (name <- reconnecting) assertThat(logs.getLogger(name).isErrorEnabled).isFalse
      assertThat(logs.getLogger("org.apache.spark.SparkContext").isWarnEnabled).isTrue
    }

  @Test def aNodeLogsALostKeeper(): Unit =
    withLogs(Map("carpool.log.spark" -> "warn")) { logs =>
      for (name <- reconnecting) assertThat(logs.getLogger(name).isWarnEnabled).isTrue
    }

  private def withLogs(levels: Map[String, String])(check: LoggerContext => Unit): Unit = {
    val before = sys.props.toMap.filter { case (name, _) => levels.contains(name) }
    val file = getClass.getResource("/log4j2.properties").toURI
    sys.props ++= levels
    try
      Using.resource(new LoggerContext("program", null, file)) { logs =>
        logs.start()
        check(logs)
      }
    finally sys.props --= levels.keys ++= before
  }
}
