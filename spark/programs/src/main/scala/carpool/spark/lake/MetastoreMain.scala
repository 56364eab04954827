package carpool.spark.lake

import java.net.{BindException, InetAddress, ServerSocket, URI}
import java.nio.file.{Files, Path}
import java.sql.DriverManager
import java.util.UUID
import javax.net.ServerSocketFactory

import scala.util.Try

import carpool.link.security.{GatedServerSocket, SameUser}
import carpool.metadata.spec.LocalMetastore
import carpool.spark.common.Settings
import org.apache.commons.lang3.reflect.FieldUtils
import org.apache.derby.drda.NetworkServerControl

/**
 * Serves a pool's [[LocalMetastore]]. An embedded Derby database admits only one process, so this
 * one holds it, and each program's Hive client connects through JDBC. See journal/metastore.md.
 */
object MetastoreMain {

  /** Derby puts tables in the schema of the user's name, and this is its default. */
  private val User = "APP"

  def main(args: Array[String]): Unit = {
    val metastore = new LocalMetastore(Path.of(args(0)))
    sys.props("derby.system.home") = s"${metastore.folder}"
    sys.props("derby.stream.error.field") = "java.lang.System.err"
    // Hive's clients in running programs and notebook servers go on using the endpoint that they know.
    val last = Try(metastore.lastEndpoint.get).toOption
    val password = last.fold(s"${UUID.randomUUID}")(_.password)
    sys.props("derby.connection.requireAuthentication") = "true"
    sys.props(s"derby.user.$User") = password
    if (!Files.exists(metastore.database)) MetastoreSchema.create(metastore, User, password)

    val port = listen(last.fold(0)(it => URI.create(it.url.stripPrefix("jdbc:")).getPort))
    val url = s"jdbc:derby://${Settings.Loopback}:$port/${metastore.database.getFileName}"
    DriverManager.getConnection(url, User, password).close()
    metastore.publish(new LocalMetastore.Endpoint(ProcessHandle.current.pid, url, User, password))
    Thread.currentThread.join()
  }

  /**
   * Derby takes some commands, and opens any database that it is asked for, before it checks a
   * password. So the host's other users must not get as far as speaking to it.
   */
  private def listen(preferredPort: Int): Int = {
    val loopback = InetAddress.getByName(Settings.Loopback)
    val socket =
      try new ServerSocket(preferredPort, 0, loopback)
      catch { case _: BindException => new ServerSocket(0, 0, loopback) }
    val gated = new GatedServerSocket(socket, SameUser.asThisProcess())
    val factory = new ServerSocketFactory {
      override def createServerSocket(port: Int): ServerSocket = gated
      override def createServerSocket(port: Int, backlog: Int): ServerSocket = gated
      override def createServerSocket(port: Int, backlog: Int, at: InetAddress): ServerSocket =
        gated
    }
    // Derby takes its socket from the JDK's default factory, which has no setter.
    FieldUtils.writeStaticField(classOf[ServerSocketFactory], "theFactory", factory, true)
    new NetworkServerControl(loopback, gated.getLocalPort).start(null)
    gated.getLocalPort
  }
}
