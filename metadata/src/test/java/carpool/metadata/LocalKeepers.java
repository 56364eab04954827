package carpool.metadata;

import carpool.link.PoolSecret;
import carpool.metadata.client.Ensemble;
import carpool.metadata.client.Session;
import carpool.metadata.spec.KnownSpec;
import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.PoolSpec;
import carpool.metadata.spec.ZooKeeperPort;
import carpool.metadata.zookeeper.EmbeddedZooKeeper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A pool of nothing but keepers, in this JVM, on loopback addresses of its own. */
public final class LocalKeepers implements AutoCloseable {
  public final Path dir;
  public final PoolSpec spec;
  public final PoolSecret secret;
  private final Map<Integer, EmbeddedZooKeeper> running = new HashMap<>();
  private final List<Pool> clients = new ArrayList<>();
  private final ServerSocket reservation = new ServerSocket();

  public LocalKeepers(Path dir, int count) throws IOException {
    this.dir = dir;
    String subnet = reserveSubnet();
    List<NodeSpec> nodes =
        IntStream.range(0, count)
            .mapToObj(
                id ->
                    new NodeSpec(
                        id,
                        "n" + id,
                        "mid",
                        0,
                        "host",
                        subnet + (id + 1),
                        9300,
                        2,
                        1L << 30,
                        1L << 30,
                        dir.resolve("n" + id).toString()))
            .toList();
    spec =
        new PoolSpec("test", nodes, PoolSpec.chooseKeepers(nodes), null, "239.1.1.1", 9299, true);
    spec.write(dir);
    secret = PoolSecret.create(PoolSpec.secretDir(dir));
  }

  /** Tests run side by side, and two may draw the same. */
  private String reserveSubnet() throws IOException {
    Random random = new Random();
    for (int triesLeft = 10; ; triesLeft--) {
      String subnet = "127." + (1 + random.nextInt(250)) + "." + random.nextInt(250) + ".";
      try {
        reservation.bind(new InetSocketAddress(subnet + 254, 9300));
        return subnet;
      } catch (BindException taken) {
        if (triesLeft == 0) {
          throw taken;
        }
      }
    }
  }

  public static void await(String what, BooleanSupplier condition) {
    long deadline = System.nanoTime() + Duration.ofSeconds(90).toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadline > 0) {
        throw new AssertionError("never happened: " + what);
      }
      sleep(Duration.ofMillis(20));
    }
  }

  public static void sleep(Duration duration) {
    try {
      Thread.sleep(duration.toMillis());
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  public LocalKeepers startAll() {
    spec.keepers().stream().filter(id -> !running.containsKey(id)).forEach(this::start);
    awaitServing();
    return this;
  }

  public void start(int id) {
    running.put(id, EmbeddedZooKeeper.start(spec, id, secret));
  }

  public void start(int id, PoolSpec changed) {
    running.put(id, EmbeddedZooKeeper.start(changed, id, secret));
  }

  public void stop(int id) {
    running.remove(id).close();
  }

  public void stopAll() {
    List.copyOf(running.keySet()).forEach(this::stop);
  }

  public EmbeddedZooKeeper keeper(int id) {
    return running.get(id);
  }

  public void awaitServing() {
    await("all serve", () -> running.values().stream().allMatch(EmbeddedZooKeeper::isServing));
  }

  public boolean anyServes() {
    return running.values().stream().anyMatch(EmbeddedZooKeeper::isServing);
  }

  public int leader() {
    int[] leader = {-1};
    await(
        "one leads",
        () -> {
          running.forEach((id, keeper) -> leader[0] = leads(keeper) ? id : leader[0]);
          return leader[0] >= 0;
        });
    return leader[0];
  }

  private static boolean leads(EmbeddedZooKeeper keeper) {
    return keeper.isServing() && keeper.peer().getServerState().equals("leading");
  }

  public Pool connect() {
    return track(Pool.connect(dir));
  }

  /** A client of one keeper, or of a wire that leads to it. */
  public Pool connect(String hostAndPort, Duration patience) {
    return track(
        new Pool(
            new KnownSpec(dir),
            secret,
            new Session(Ensemble.embedded(() -> hostAndPort, secret), patience)));
  }

  public Pool connect(Wire wire) {
    return connect(wire.hostAndPort(), Duration.ofSeconds(60));
  }

  public Pool connectTo(int id) {
    return connect(ZooKeeperPort.CLIENT.hostAndPort(spec.node(id)), Duration.ofSeconds(60));
  }

  Wire wire() throws IOException {
    return new Wire(ZooKeeperPort.CLIENT.address(spec.node(0)));
  }

  public void closeClients() {
    clients.forEach(Pool::close);
    clients.clear();
  }

  public void wipe(int id) throws IOException {
    try (Stream<Path> paths = Files.walk(spec.node(id).zooKeeper())) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
  }

  public void backUp(int id) throws IOException {
    copy(spec.node(id).zooKeeper(), dir.resolve("backup" + id));
  }

  public void restore(int id) throws IOException {
    wipe(id);
    copy(dir.resolve("backup" + id), spec.node(id).zooKeeper());
  }

  @Override
  public void close() {
    try (reservation) {
      closeClients();
      stopAll();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Pool track(Pool pool) {
    clients.add(pool);
    return pool;
  }

  private static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> paths = Files.walk(from)) {
      for (Path path : paths.toList()) {
        Files.copy(path, to.resolve(from.relativize(path)));
      }
    }
  }
}
