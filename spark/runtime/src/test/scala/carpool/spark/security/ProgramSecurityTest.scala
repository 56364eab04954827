package carpool.spark.security

import org.junit.jupiter.api.Assertions.assertThrows
import org.junit.jupiter.api.Test

import carpool.metadata.common.UserError

/** The system tests' StrangerTest tries the other settings in a real program. */
class ProgramSecurityTest {
  @Test def noSettingStartsSparksOwnConnectServer(): Unit = {
    val plugin = "org.apache.spark.sql.connect.SparkConnectPlugin"
    Seq(
      Map("spark.plugins" -> s"a.B, $plugin"),
      Map("spark.plugins.defaultList" -> plugin),
      Map("spark.plugins" -> s"$${spark.my.plugin}", "spark.my.plugin" -> plugin)
    ).foreach { settings =>
      assertThrows(
        classOf[UserError],
        () => ProgramSecurity.refuseOverrides(settings),
        s"$settings"
      )
    }
  }
}
