package carpool.spark.security

import carpool.metadata.common.{UserError, Variable}
import com.sun.security.auth.module.UnixSystem
import java.io.IOException
import java.nio.file.{Files, Path}
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.security.{SecurityUtil, UserGroupInformation}
import scala.jdk.OptionConverters._

/** This process's own Kerberos settings and ticket. */
private[spark] object Kerberos {
  private val FileProperty = "java.security.krb5.conf"

  /** `kinit` follows `$KRB5_CONFIG`, and Java would not. Call it before Hadoop is used. */
  def followVariable(): Unit =
    for (files <- Variable.KRB5_CONFIG.value.toScala if !sys.props.contains(FileProperty))
      sys.props(FileProperty) = files.takeWhile(_ != ':')

  def isAskedForBy(hadoop: Configuration): Boolean =
    SecurityUtil.getAuthenticationMethod(hadoop) ==
      UserGroupInformation.AuthenticationMethod.KERBEROS

  /** Makes Hadoop use these settings of security, in the whole JVM. */
  def configure(hadoop: Configuration): Unit = {
    followVariable()
    SecurityUtil.setConfiguration(hadoop)
    try UserGroupInformation.setConfiguration(hadoop)
    catch {
      case e: IllegalArgumentException =>
        throw new UserError(
          "the lake needs Kerberos, but a machine has no default_realm. Give the client and " +
            "every node your /etc/krb5.conf, or name it in $KRB5_CONFIG",
          e
        )
    }
  }

  /** Call it after [[configure]]. From then on the whole JVM acts as that principal. */
  def logInWithKeytab(principal: String, keytab: String): Unit =
    try UserGroupInformation.loginUserFromKeytab(principal, keytab)
    catch {
      case e: IOException =>
        val reason = Option(e.getCause).getOrElse(e).getMessage.trim
        throw new UserError(s"cannot log in as $principal with $keytab: $reason. See klist -k", e)
    }

  /** What to do, if Hadoop uses Kerberos and has found no ticket. It ignores one that has expired. */
  def whyNoTicket: Option[String] = Option.when(
    UserGroupInformation.isSecurityEnabled &&
      !UserGroupInformation.getLoginUser.hasKerberosCredentials
  ) {
    Variable.KRB5CCNAME.value.orElse(s"/tmp/krb5cc_${new UnixSystem().getUid}") match {
      case name if name.matches("(DIR|KCM|KEYRING|MEMORY):.*") =>
        s"Java cannot read the Kerberos ticket in $name. Set $$KRB5CCNAME to a file, and run kinit"
      case name if Files.isReadable(Path.of(name.stripPrefix("FILE:"))) =>
        s"your Kerberos ticket in $name has expired. Run kinit"
      case name => s"the lake needs Kerberos, and you have no ticket in $name. Run kinit"
    }
  }
}
