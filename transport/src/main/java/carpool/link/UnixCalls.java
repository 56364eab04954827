package carpool.link;

import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollDomainSocketChannel;
import io.netty.channel.unix.DomainSocketAddress;
import java.io.Closeable;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;

/**
 * Calls to a node's own daemon, at its {@link CallServer#unix}. They stay off the link, so the node
 * is ignored and nothing is metered.
 */
public final class UnixCalls implements Calls, Closeable {
  private final Connections connections;

  public UnixCalls(Path socket) {
    Epoll.ensureAvailability(); // Loads the native library, which making a channel does not.
    DomainSocketAddress remote = new DomainSocketAddress(socket.toString());
    connections =
        new Connections(
            node -> Connection.open(new EpollDomainSocketChannel(), remote.path(), remote, null),
            Connections.Limits.NONE);
  }

  @Override
  public CompletableFuture<byte[]> call(int node, byte[] request, Meter meter) {
    return connections.call(0, request, meter);
  }

  @Override
  public void close() {
    connections.close();
  }
}
