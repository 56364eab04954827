package carpool.metadata.zookeeper;

import carpool.link.security.GatedServerSocket;
import carpool.link.security.SocketGate;
import carpool.link.security.TlsHandshakeLimit;
import io.netty.bootstrap.ServerBootstrap;
import java.io.IOException;
import java.lang.reflect.Field;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import org.apache.zookeeper.server.NettyServerCnxnFactory;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.server.quorum.QuorumCnxManager;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.UnifiedServerSocket.UnifiedSocket;
import org.apache.zookeeper.server.quorum.auth.NullQuorumAuthLearner;
import org.apache.zookeeper.server.quorum.auth.NullQuorumAuthServer;

/**
 * Bounds what connections may cost a ZooKeeper server before their TLS handshake is complete. Its
 * own limits are of no use here, because they turn new connections away, members' too.
 */
public final class GuardedPorts {
  /** ZooKeeper's default. */
  private static final int DIALLING_THREADS = 20;

  private GuardedPorts() {}

  /** Call this before the factory starts. */
  public static void guardClientPort(ServerCnxnFactory clients) {
    ((ServerBootstrap) field(NettyServerCnxnFactory.class, "bootstrap", clients))
        .handler(new TlsHandshakeLimit());
  }

  /** Call this before the leader leads. It would start a thread for every connection. */
  public static void guardQuorumPort(Leader leader) throws IOException {
    @SuppressWarnings("unchecked")
    var sockets = (List<ServerSocket>) field(Leader.class, "serverSockets", leader);
    for (int i = 0; i < sockets.size(); i++) {
      sockets.set(i, new GatedServerSocket(sockets.get(i), GuardedPorts::shakeHands));
    }
  }

  /**
   * The owner of the election port. ZooKeeper's own does each handshake on the one thread that
   * accepts connections, so that every silent peer would delay an election by seconds.
   */
  public static QuorumCnxManager electionManager(QuorumPeer self) {
    SocketGate gate = new SocketGate(GuardedPorts::shakeHands);
    return new QuorumCnxManager(
        self,
        self.getMyId(),
        self.getView(),
        new NullQuorumAuthServer(),
        new NullQuorumAuthLearner(),
        self.getTickTime() * self.getSyncLimit(),
        false,
        DIALLING_THREADS,
        false) {
      @Override
      public void receiveConnection(Socket socket) {
        gate.admit(socket, super::receiveConnection);
      }
    };
  }

  private static void shakeHands(Socket socket) throws IOException {
    // Asking for the session does the handshake. If that failed, the session has no certificates.
    ((UnifiedSocket) socket).getSslSocket().getSession().getPeerCertificates();
  }

  private static Object field(Class<?> owner, String name, Object instance) {
    try {
      Field field = owner.getDeclaredField(name);
      field.setAccessible(true);
      return field.get(instance);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot guard the ports of this version of ZooKeeper", e);
    }
  }
}
