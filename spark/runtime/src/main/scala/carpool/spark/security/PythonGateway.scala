package carpool.spark.security

import java.io.{BufferedInputStream, IOException, InputStream}
import java.net.{InetAddress, ServerSocket, Socket}
import java.nio.charset.StandardCharsets.US_ASCII
import java.security.{MessageDigest, SecureRandom}
import java.util.HexFormat
import javax.net.ServerSocketFactory

import carpool.link.security.GatedServerSocket
import org.apache.commons.lang3.reflect.FieldUtils
import py4j.ClientServer
import py4j.ClientServer.ClientServerBuilder

/**
 * The Py4J server through which a PySpark script calls this JVM. It can only listen on loopback TCP, where
 * the host's other users reach it too. Py4J would give each of their connections a thread, and read
 * a line of any length, so it sees only connections that began with the right token.
 */
private[spark] object PythonGateway {

  /** @param environment tells Python how to call it */
  final class Open(server: ClientServer, val environment: Map[String, String])
      extends AutoCloseable {
    override def close(): Unit = server.shutdown()
  }

  def open(): Open = {
    val random = new Array[Byte](32)
    new SecureRandom().nextBytes(random)
    val token = HexFormat.of().formatHex(random)
    val server =
      new ClientServerBuilder().authToken(token).javaPort(0).autoStartJavaServer(false).build()
    // The builder takes a socket factory too, but does not pass it on to this kind of server.
    val gated = new Gated(s"A\n$token\n".getBytes(US_ASCII))
    FieldUtils.writeField(server.getJavaServer, "sSocketFactory", gated, true)
    server.startServer()
    val environment = Map(
      "PYSPARK_GATEWAY_PORT" -> s"${server.getJavaServer.getListeningPort}",
      "PYSPARK_GATEWAY_SECRET" -> token,
      // The client that matches this kind of server, and PySpark's default.
      "PYSPARK_PIN_THREAD" -> "true"
    )
    new Open(server, environment)
  }

  private final class Gated(greeting: Array[Byte]) extends ServerSocketFactory {
    override def createServerSocket(): ServerSocket = new GatedServerSocket(new Peekable, peek(_))

    private def peek(socket: Socket): Unit = {
      val in = socket.getInputStream
      in.mark(greeting.length)
      if (!MessageDigest.isEqual(in.readNBytes(greeting.length), greeting)) {
        throw new IOException("the token is wrong")
      }
      in.reset()
    }

    // Py4J binds the socket itself.
    override def createServerSocket(port: Int): ServerSocket = unused
    override def createServerSocket(port: Int, backlog: Int): ServerSocket = unused
    override def createServerSocket(port: Int, backlog: Int, on: InetAddress): ServerSocket = unused
    private def unused = throw new UnsupportedOperationException
  }

  /** Its sockets' input supports `mark` and `reset`. */
  private final class Peekable extends ServerSocket {
    override def accept(): Socket = {
      val socket = new Socket {
        private lazy val buffered = new BufferedInputStream(super.getInputStream)
        override def getInputStream: InputStream = buffered
      }
      implAccept(socket)
      socket
    }
  }
}
