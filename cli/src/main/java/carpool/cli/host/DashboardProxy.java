package carpool.cli.host;

import carpool.dashboard.LocalViewers;
import carpool.dashboard.Sites;
import carpool.link.security.PendingConnections;
import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.PoolSpec;
import java.io.EOFException;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * {@code DashboardProxy POOLDIR PORT}: listens on that port of the loopback address, or on another
 * if it is taken, and prints which. It joins each connection to the Unix socket of a dashboard that
 * answers. Those bytes stay off the pool's link, and the dashboard itself checks their token.
 */
public final class DashboardProxy {
  private static final long HEAD_START_MILLIS = 200;
  private static final long PATIENCE_SECONDS = 20;
  private static final int BACKLOG = 1024;
  private static final int BUFFER_BYTES = 16 << 10;
  private static final String FORBIDDEN = "HTTP/1.0 403 Forbidden\r\n\r\n" + LocalViewers.REFUSAL;
  private static final byte[] PROBE = "HEAD / HTTP/1.0\r\n\r\n".getBytes(StandardCharsets.US_ASCII);
  private static final ExecutorService THREADS = Executors.newCachedThreadPool();
  private static final PendingConnections PENDING =
      new PendingConnections(PendingConnections.MAX_THREADS);

  private DashboardProxy() {}

  public static void main(String[] args) throws IOException {
    Path poolDir = Path.of(args[0]);
    try (ServerSocketChannel server = ServerSocketChannel.open()) {
      try {
        server.bind(new InetSocketAddress("127.0.0.1", Integer.parseInt(args[1])), BACKLOG);
      } catch (BindException taken) {
        server.bind(new InetSocketAddress("127.0.0.1", 0), BACKLOG);
      }
      System.out.println(server.socket().getLocalPort());
      while (true) {
        SocketChannel browser = server.accept();
        var ticket = PENDING.add(browser.getRemoteAddress(), () -> closeQuietly(browser));
        THREADS.submit(() -> admit(browser, ticket, poolDir));
      }
    }
  }

  /** Once the connection is joined to a site, that site's own limits apply to it. */
  private static Void admit(SocketChannel browser, PendingConnections.Ticket ticket, Path poolDir)
      throws IOException, InterruptedException, ExecutionException, TimeoutException {
    try (browser) {
      ByteBuffer first = ByteBuffer.allocate(BUFFER_BYTES);
      if (browser.read(first) < 0) {
        return null;
      }
      var peer = (InetSocketAddress) browser.getRemoteAddress();
      if (!LocalViewers.ofThisProcess().made(peer, (InetSocketAddress) browser.getLocalAddress())) {
        browser.write(StandardCharsets.US_ASCII.encode(FORBIDDEN));
        return null;
      }
      try (SocketChannel site = SocketChannel.open(answeringSite(poolDir))) {
        ticket.release();
        site.write(first.flip());
        THREADS.submit(() -> pump(browser, site));
        return pump(site, browser);
      }
    } finally {
      ticket.release();
    }
  }

  private static void closeQuietly(SocketChannel channel) {
    try {
      channel.close();
    } catch (IOException e) {
      // It is closed all the same.
    }
  }

  /**
   * The first to answer, with a head start for the earlier ones, so that one site does the
   * gathering. A paused daemon still accepts connections, so connecting proves little.
   */
  private static SocketAddress answeringSite(Path poolDir)
      throws InterruptedException, ExecutionException, TimeoutException {
    List<Callable<SocketAddress>> probes = new ArrayList<>();
    for (NodeSpec site : Sites.of(PoolSpec.read(poolDir))) {
      long delayMillis = probes.size() * HEAD_START_MILLIS;
      probes.add(() -> probe(UnixDomainSocketAddress.of(Sites.socket(site)), delayMillis));
    }
    return THREADS.invokeAny(probes, PATIENCE_SECONDS, TimeUnit.SECONDS);
  }

  private static SocketAddress probe(SocketAddress site, long delayMillis)
      throws IOException, InterruptedException {
    Thread.sleep(delayMillis);
    try (SocketChannel channel = SocketChannel.open(site)) {
      channel.write(ByteBuffer.wrap(PROBE));
      if (channel.read(ByteBuffer.allocate(1)) < 0) {
        throw new EOFException();
      }
      return site;
    }
  }

  private static Void pump(SocketChannel from, SocketChannel to) throws IOException {
    try (to) {
      for (ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES); from.read(buffer) >= 0; ) {
        to.write(buffer.flip());
        buffer.clear();
      }
      return null;
    }
  }
}
