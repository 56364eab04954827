package org.apache.spark.sql.connect.carpool;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerDomainSocketChannel;
import io.netty.channel.unix.DomainSocketAddress;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Path;
import org.apache.commons.lang3.reflect.MethodUtils;
import org.apache.spark.SparkContext;
import org.apache.spark.connect.proto.ExecutePlanResponse;
import org.apache.spark.connect.proto.ReattachExecuteRequest;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.connect.config.Connect;
import org.apache.spark.sql.connect.service.ExecuteKey;
import org.apache.spark.sql.connect.service.SparkConnectInterceptorRegistry;
import org.apache.spark.sql.connect.service.SparkConnectService;
import org.apache.spark.sql.connect.service.SparkConnectService$;
import org.sparkproject.connect.grpc.Status;
import org.sparkproject.connect.grpc.netty.NettyServerBuilder;
import org.sparkproject.connect.grpc.stub.StreamObserver;

/**
 * Starts Spark's Connect service on a Unix socket. Spark's own start offers only TCP. This is Java
 * because the Scala compiler cannot read signatures that name the gRPC which Spark has relocated.
 */
public final class UnixConnectService {
  private static final int IO_THREADS = 2;

  private UnixConnectService() {}

  /** The service asks for no token, so {@code socket} must be out of other users' reach. */
  public static void start(SparkSession session, Path socket)
      throws IOException, ReflectiveOperationException {
    SparkConnectService$ service = SparkConnectService$.MODULE$;
    SparkContext context = session.sparkContext();
    service.sessionManager().initializeBaseSession(session::newSession);
    MethodUtils.invokeMethod(service, true, "createListenerAndUI", context);
    EventLoopGroup loops =
        new MultiThreadIoEventLoopGroup(
            IO_THREADS, new DefaultThreadFactory("connect-io", true), EpollIoHandler.newFactory());
    var maxMessageBytes =
        (Number) context.conf().get(Connect.CONNECT_GRPC_MAX_INBOUND_MESSAGE_SIZE());
    NettyServerBuilder server =
        NettyServerBuilder.forAddress(new DomainSocketAddress(socket.toString()))
            .channelType(EpollServerDomainSocketChannel.class)
            .bossEventLoopGroup(loops)
            .workerEventLoopGroup(loops)
            .maxInboundMessageSize(maxMessageBytes.intValue())
            .addService(new WithoutRepeats());
    SparkConnectInterceptorRegistry.chainInterceptors(server);
    service.server_$eq(server.build().start());
    service.started_$eq(true);
  }

  /**
   * A client that is told that its statement is unknown sends it again. Spark refuses that if the
   * statement names the server that the client knew, but those before a session's first answer name
   * none. Another of the client's threads may have made the session here, so that proves nothing.
   */
  private static final class WithoutRepeats extends SparkConnectService {
    WithoutRepeats() {
      super(false);
    }

    @Override
    public void reattachExecute(
        ReattachExecuteRequest request, StreamObserver<ExecutePlanResponse> responses) {
      String user = request.getUserContext().getUserId();
      var key = new ExecuteKey(user, request.getSessionId(), request.getOperationId());
      var operations = SparkConnectService$.MODULE$.executionManager();
      if (request.hasClientObservedServerSideSessionId()
          || operations.getExecuteHolder(key).isDefined()
          || operations.getAbandonedTombstone(key).isDefined()) {
        super.reattachExecute(request, responses);
      } else {
        String message =
            "the server was started again, and this statement may or may not have run. Make a new"
                + " session, and look at what it writes before you repeat it.";
        responses.onError(Status.FAILED_PRECONDITION.withDescription(message).asRuntimeException());
      }
    }
  }
}
