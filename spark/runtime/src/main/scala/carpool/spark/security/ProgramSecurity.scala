package carpool.spark.security

import carpool.metadata.common.UserError
import carpool.spark.common.Settings
import org.apache.spark.carpool.rpc.ContextCheck

/** Refuses those of a program's settings that would open a port, or weaken one. */
private[spark] object ProgramSecurity {

  /** What every Spark context of a program must have. */
  lazy val Fixed: Map[String, String] = Settings.Local ++ PrivateSockets.ForPython

  private val Authenticated = "Carpool authenticates and encrypts Spark's connections itself"
  private val Private = "a program's ports are closed to other machines and to other users"
  private val OneServer = "use `carpool connect`, whose server only the pool's users can reach"

  /** A key that starts with one of these must have its value in [[Fixed]], or else be absent. */
  private val Reasons = Seq(
    "spark.authenticate" -> Authenticated,
    "spark.network.crypto." -> Authenticated,
    "spark.network.sasl." -> Authenticated,
    "spark.ssl." -> Authenticated,
    "spark.driver.host" -> Private,
    "spark.driver.bindAddress" -> Private,
    "spark.python.unix.domain.socket." -> Private,
    "spark.ui.enabled" -> "Spark's UI asks for no password. Use `carpool dashboard`",
    "spark.connect.grpc.binding." -> OneServer,
    "spark.connect.grpc.port." -> OneServer,
    "spark.connect.authenticate." -> OneServer
  )

  /** From now on, a context whose settings are not safe throws before it opens a port. */
  def enforce(): Unit = ContextCheck.install { settings =>
    Fixed.keys.toSeq.sorted.find(!settings.contains(_)).foreach { key =>
      throw new UserError(
        s"a program cannot leave out $key, which protects its ports: " +
          "start from a SparkConf that loads the defaults, and remove none of them"
      )
    }
    refuseOverrides(settings)
  }

  def refuseOverrides(settings: Map[String, String]): Unit =
    for ((key, value) <- settings.toSeq.sorted if !isAsFixed(key, value.trim)) {
      Reasons.find(reason => key.startsWith(reason._1)).foreach { case (_, why) =>
        throw new UserError(s"a program cannot set $key: $why")
      }
      // Spark also starts those in spark.plugins.defaultList, and fills in references to settings.
      if (key.startsWith("spark.plugins")) {
        if (value.contains("SparkConnectPlugin"))
          throw new UserError(s"a program cannot start a Spark Connect server: $OneServer")
        if (value.contains("${"))
          throw new UserError(s"a program cannot set $key from another setting: name the plug-ins")
      }
    }

  private def isAsFixed(key: String, value: String) = Fixed.get(key).exists { fixed =>
    fixed.equalsIgnoreCase(value) || fixed == Settings.Loopback && value == "localhost"
  }
}
