package carpool.dashboard;

import carpool.metadata.Pool;
import carpool.metadata.spec.NodeSpec;
import io.netty.channel.unix.DomainSocketAddress;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** One of the pool's {@link Sites}. Only the daemons that serve one load this class. */
public final class Dashboard implements Closeable {
  private static final long MIN_REST_MILLIS = 1_000;

  /** So that watching costs the link about the same, however many nodes and watchers there are. */
  private static final long REST_MILLIS_PER_NODE = 10;

  private final SnapshotCollector snapshotCollector;
  private final WebServer server;
  private Snapshot latest;
  private long staleAtNanos;

  public Dashboard(Pool pool, NodeSpec self) throws IOException {
    Supplier<List<URI>> sites = () -> Sites.of(pool.spec()).stream().map(Sites::address).toList();
    snapshotCollector = new SnapshotCollector(pool, self.socketAddress().getAddress());
    server =
        new WebServer(
            new Routes(
                Token.of(pool.secret()),
                pool.spec().id(),
                sites,
                this::snapshot,
                snapshotCollector::sparkPage),
            LocalViewers.ofThisProcess());
    try {
      server.listen(
          new InetSocketAddress(self.address(), self.dashboardPort()),
          Sites.needsTls(self) ? pool.secret().forBrowsers() : null);
      Files.deleteIfExists(Sites.socket(self));
      server.listen(new DomainSocketAddress(Sites.socket(self).toString()), null);
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  @Override
  public void close() {
    server.close();
    snapshotCollector.close();
  }

  private synchronized Snapshot snapshot() {
    if (latest == null || System.nanoTime() - staleAtNanos > 0) {
      latest = snapshotCollector.take();
      long restMillis = Math.max(MIN_REST_MILLIS, REST_MILLIS_PER_NODE * latest.nodes().size());
      staleAtNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(restMillis);
    }
    return latest;
  }
}
