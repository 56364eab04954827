package carpool.dashboard;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.function.Supplier;

/** A real server on the loopback address, which shows the given snapshots. */
final class TestSite implements AutoCloseable {
  static final Token TOKEN = new Token("sesame");

  final URI address;
  private final WebServer server;

  TestSite(Supplier<Snapshot> snapshots) throws IOException {
    this(snapshots, LocalViewers.ofThisProcess());
  }

  TestSite(Supplier<Snapshot> snapshots, LocalViewers viewers) throws IOException {
    server =
        new WebServer(
            new Routes(
                TOKEN, "pool", List::of, snapshots, (pod, path) -> Reply.text(200, pod + path)),
            viewers);
    var bound = (InetSocketAddress) server.listen(new InetSocketAddress("127.0.0.1", 0), null);
    address = URI.create("http://127.0.0.1:" + bound.getPort() + "/");
  }

  @Override
  public void close() {
    server.close();
  }
}
