package carpool.spark.security

import java.net.{InetAddress, ServerSocket, Socket, SocketException}
import java.nio.ByteBuffer
import java.util.concurrent.CompletableFuture
import java.util.concurrent.atomic.AtomicInteger

import scala.jdk.CollectionConverters._
import scala.util.{Try, Using}

import org.apache.commons.lang3.reflect.FieldUtils
import org.apache.spark.carpool.rpc.TransportGuard
import org.apache.spark.network.TransportContext
import org.apache.spark.network.client._
import org.apache.spark.network.crypto.{AuthClientBootstrap, AuthServerBootstrap}
import org.apache.spark.network.protocol.Message
import org.apache.spark.network.protocol.Message.Type.{RpcRequest, RpcResponse}
import org.apache.spark.network.sasl.SecretKeyHolder
import org.apache.spark.network.server._
import org.apache.spark.network.util.{MapConfigProvider, TransportConf}
import org.assertj.core.api.Assertions.assertThat
import org.junit.jupiter.api._

/** On Spark's bare transport, with no context or plug-in: the guard needs neither to be in force. */
@Timeout(120)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class TransportGuardTest {
  private val conf = new TransportConf(
    "rpc",
    new MapConfigProvider(carpool.spark.common.Settings.Local.asJava)
  )
  private val heard = new AtomicInteger
  private val context = new TransportContext(
    conf,
    new RpcHandler {
      override def getStreamManager = new OneForOneStreamManager
      override def receive(from: TransportClient, call: ByteBuffer, reply: RpcResponseCallback) = {
        heard.incrementAndGet()
        reply.onSuccess(ByteBuffer.allocate(4).putInt(0, call.remaining))
      }
    }
  )
  private val keys = new SecretKeyHolder {
    override def getSaslUser(application: String) = "user"
    override def getSecretKey(application: String) = "secret"
  }

  @BeforeAll
  def install(): Unit = TransportGuard.install()

  /** Other tests in this JVM start Spark without authentication. */
  @AfterAll
  def uninstall(): Unit = {
    val logger = FieldUtils.readStaticField(classOf[TransportContext], "nettyLogger", true)
    FieldUtils.writeField(logger, "loggingHandler", null, true)
  }

  @BeforeEach
  def forget(): Unit = heard.set(0)

  @Test
  def aMemberMaySendAnythingAfterItsHandshake(): Unit =
    Using.resource(serve(new AuthServerBootstrap(conf, keys))) { server =>
      assertThat(call(server, 5 << 20)).isEqualTo(5 << 20)
    }

  @Test
  def aServerWithoutAuthenticationHearsNobody(): Unit = Using.resource(serve()) { server =>
    assertThat(Try(call(server, 1)).isFailure).isTrue
    assertThat(heard.get).isZero
  }

  @Test
  def aStrangersHugeFrameIsRefusedByItsLengthAndAMemberIsStillHeard(): Unit = Using.Manager { use =>
    val server = use(serve(new AuthServerBootstrap(conf, keys)))
    for (_ <- 1 to 3) {
      val stranger = use(new Socket("127.0.0.1", server.getPort))
      stranger.getOutputStream.write(ByteBuffer.allocate(8).putLong(300L << 20).array)
      // Less than the time after which any silent stranger is dropped.
      stranger.setSoTimeout(15000)
      assertThat(stranger.getInputStream.read()).isEqualTo(-1)
    }
    assertThat(call(server, 1)).isEqualTo(1)
  }.get

  @Test
  def theOldestOfTooManyIdleConnectionsMakeRoomForAMember(): Unit = Using.Manager { use =>
    val server = use(serve(new AuthServerBootstrap(conf, keys)))
    val idle = Seq.fill(1100)(use(new Socket("127.0.0.1", server.getPort)))

    assertThat(call(server, 1)).isEqualTo(1)
    idle.head.setSoTimeout(1000)
    try assertThat(idle.head.getInputStream.read()).isEqualTo(-1)
    catch { case _: SocketException => () }
  }.get

  @Test
  def aStrangerWhoIsDialledIsNotHeard(): Unit = {
    val answer = frame(RpcResponse, Array[Byte](0xfb.toByte) ++ new Array[Byte](12))
    val huge = ByteBuffer.allocate(8).putLong(300L << 20).array
    val request = frame(RpcRequest, new Array[Byte](4))
    for (steps <- Seq(Seq(request), Seq(answer ++ request), Seq(answer, request), Seq(huge)))
      whenDialled { caller =>
        steps.foreach(caller.getOutputStream.write)
        awaitHangUp(caller)
      }
    assertThat(heard.get).isZero
  }

  /** Every port of a pool answers the same challenges, so a stranger can get a true answer. */
  @Test
  def aStrangerWhoRelaysAMembersAnswerIsNotHeardEither(): Unit =
    Using.resource(serve(new AuthServerBootstrap(conf, keys))) { member =>
      for (_ <- 1 to 20) whenDialled { caller =>
        Using.resource(new Socket("127.0.0.1", member.getPort)) { relay =>
          relay.getOutputStream.write(readFrame(caller))
          caller.getOutputStream.write(readFrame(relay))
        }
        val request = frame(RpcRequest, new Array[Byte](4))
        Try((1 to 5000).foreach(_ => caller.getOutputStream.write(request)))
        awaitHangUp(caller)
      }
      assertThat(heard.get).isZero
    }

  @Test
  def anAnswerThatTricklesInIsAwaitedAndOneThatStopsIsNot(): Unit =
    Using.resource(serve(new AuthServerBootstrap(conf, keys))) { server =>
      val impatient = new TransportConf(
        "rpc",
        new MapConfigProvider(
          (carpool.spark.common.Settings.Local + ("spark.rpc.io.connectionTimeout" -> "3s")).asJava
        )
      )
      def callThrough(relayAnswer: (Array[Byte], Socket) => Unit) = Using.Manager { use =>
        val port = use(new ServerSocket(0, 1, InetAddress.getLoopbackAddress))
        val bootstrap: TransportClientBootstrap = new AuthClientBootstrap(conf, "application", keys)
        val clients = use(
          new TransportContext(impatient, new NoOpRpcHandler)
            .createClientFactory(java.util.List.of(bootstrap))
        )
        val member = use(new Socket("127.0.0.1", server.getPort))
        new Thread(() =>
          Try {
            val caller = port.accept()
            new Thread(() => Try(caller.getInputStream.transferTo(member.getOutputStream))).start()
            caller.getOutputStream.write(readFrame(member))
            val length = member.getInputStream.readNBytes(8)
            relayAnswer(
              length ++ member.getInputStream.readNBytes(ByteBuffer.wrap(length).getLong.toInt - 8),
              caller
            )
          }
        ).start()
        clients
          .createClient("127.0.0.1", port.getLocalPort)
          .sendRpcSync(ByteBuffer.allocate(7), 100000)
          .getInt
      }

      val trickled = callThrough { (answer, caller) =>
        answer.foreach { byte =>
          Thread.sleep(7000 / answer.length)
          caller.getOutputStream.write(byte)
        }
      }
      val stopped = callThrough((answer, caller) => caller.getOutputStream.write(answer.init))

      assertThat(trickled.get).isEqualTo(7)
      assertThat(stopped.failed.get).hasStackTraceContaining("closed")
    }

  private def whenDialled(stranger: Socket => Unit): Unit =
    Using.resource(new ServerSocket(0, 1, InetAddress.getLoopbackAddress)) { port =>
      val called = CompletableFuture.supplyAsync(() => Try(call(port.getLocalPort, 1)))
      Using.resource(port.accept())(stranger)
      assertThat(called.join().isFailure).isTrue
    }

  private def awaitHangUp(caller: Socket): Unit = {
    caller.setSoTimeout(15000)
    try caller.getInputStream.readAllBytes()
    catch { case _: SocketException => () }
  }

  private def frame(kind: Message.Type, body: Array[Byte]): Array[Byte] = {
    val bytes = ByteBuffer.allocate(21 + body.length)
    bytes.putLong(bytes.capacity.toLong).put(kind.id).putLong(1).putInt(body.length).put(body).array
  }

  private def readFrame(from: Socket): Array[Byte] = {
    val length = from.getInputStream.readNBytes(8)
    length ++ from.getInputStream.readNBytes(ByteBuffer.wrap(length).getLong.toInt - 8)
  }

  private def serve(bootstraps: TransportServerBootstrap*) =
    context.createServer("127.0.0.1", 0, bootstraps.asJava)

  /** Gives the number of bytes that the server says it got. */
  private def call(server: TransportServer, bytes: Int): Int = call(server.getPort, bytes)

  private def call(port: Int, bytes: Int): Int = {
    val bootstrap: TransportClientBootstrap = new AuthClientBootstrap(conf, "application", keys)
    Using.resource(context.createClientFactory(java.util.List.of(bootstrap))) {
      _.createClient("127.0.0.1", port)
        .sendRpcSync(ByteBuffer.allocate(bytes), 60000)
        .getInt
    }
  }
}
