package carpool.metadata;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** A TCP relay between a client and a keeper that counts bytes, and delays or loses them. */
public final class Wire implements AutoCloseable {
  /** Under TLS, writes of the test's documents are longer than this, and nothing else is. */
  private static final int WRITE_BYTES = 250;

  final AtomicLong bytes = new AtomicLong();
  public final AtomicInteger writesStruck = new AtomicInteger();
  private final InetSocketAddress keeper;
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private final AtomicBoolean loseNextReply = new AtomicBoolean();
  private volatile boolean holdWrites;
  private volatile boolean silent;

  Wire(InetSocketAddress keeper) throws IOException {
    this.keeper = keeper;
    background(this::accept);
  }

  String hostAndPort() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  /** The next write reaches ZooKeeper, and the connection breaks instead of its reply. */
  public void loseNextReply() {
    loseNextReply.set(true);
  }

  public void holdWrites(boolean hold) {
    holdWrites = hold;
  }

  /** Nothing passes and nothing is closed, as in a pause or a partition. */
  public void silence(boolean on) {
    silent = on;
  }

  /** Breaks every connection, and loses what silence was holding back. */
  public void cut() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Override
  public void close() throws IOException {
    silent = false;
    holdWrites = false;
    listener.close();
    cut();
  }

  private void accept() throws IOException {
    while (true) {
      Socket client = listener.accept();
      Socket server = new Socket();
      sockets.addAll(List.of(client, server));
      AtomicBoolean doomed = new AtomicBoolean();
      background(
          () -> {
            try (client;
                server) {
              client.setTcpNoDelay(true);
              server.setTcpNoDelay(true);
              server.connect(keeper);
              background(() -> replies(server, client, doomed));
              requests(client, server, doomed);
            }
          });
    }
  }

  private void requests(Socket client, Socket server, AtomicBoolean doomed) throws IOException {
    byte[] buffer = new byte[1 << 16];
    for (int n; (n = client.getInputStream().read(buffer)) > 0; ) {
      if (n > WRITE_BYTES && loseNextReply.compareAndSet(true, false)) {
        doomed.set(true);
      }
      boolean held = n > WRITE_BYTES && holdWrites;
      if (held) {
        writesStruck.incrementAndGet();
      }
      while (silent || (held && holdWrites)) {
        LocalKeepers.sleep(Duration.ofMillis(5));
      }
      bytes.addAndGet(n);
      server.getOutputStream().write(buffer, 0, n);
    }
  }

  private void replies(Socket server, Socket client, AtomicBoolean doomed) throws IOException {
    try (client;
        server) {
      byte[] buffer = new byte[1 << 16];
      for (int n; (n = server.getInputStream().read(buffer)) > 0; ) {
        if (doomed.get()) {
          writesStruck.incrementAndGet();
          return;
        }
        while (silent) {
          LocalKeepers.sleep(Duration.ofMillis(5));
        }
        bytes.addAndGet(n);
        client.getOutputStream().write(buffer, 0, n);
      }
    }
  }

  private interface Task {
    void run() throws IOException;
  }

  private static void background(Task task) {
    Thread thread =
        new Thread(
            () -> {
              try {
                task.run();
              } catch (IOException closed) {
                // The connection is over, which both ends will see.
              }
            });
    thread.setDaemon(true);
    thread.start();
  }
}
