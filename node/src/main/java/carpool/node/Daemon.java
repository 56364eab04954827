package carpool.node;

import carpool.dashboard.Dashboard;
import carpool.dashboard.Sites;
import carpool.link.Threads;
import carpool.metadata.Pool;
import carpool.metadata.common.UserError;
import carpool.metadata.common.WrongCatalogException;
import carpool.metadata.security.PrivateFolders;
import carpool.metadata.security.SecretRotation;
import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.PoolSpec;
import carpool.metadata.spec.SparkSite;
import carpool.node.daemon.DiskWatchdog;
import carpool.node.daemon.HeapShrinker;
import carpool.node.daemon.Node;
import carpool.node.daemon.Supervision;
import carpool.node.process.CpuWeight;
import carpool.node.process.ExitStatus;
import carpool.node.process.Jvm;
import carpool.node.process.LogFile;
import carpool.node.store.PeriodicTask;
import carpool.node.store.Resources;
import carpool.node.store.Timeouts;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.LoggerFactory;

/** {@code Daemon POOLDIR NODEID}: runs a {@link Node} and its children until it is signalled. */
public final class Daemon {
  /** Leaving politely saves the others a timeout, and nothing depends on it. */
  private static final long SHUTDOWN_SECONDS = 3;

  private Daemon() {}

  public static void main(String[] args) throws InterruptedException {
    PrintStream console = System.err;
    Resources resources = new Resources();
    Runtime.getRuntime().addShutdownHook(new Thread(() -> shutDown(resources)));
    try {
      start(args, resources, console);
    } catch (UserError | IOException e) {
      console.println("carpool: " + (e instanceof UserError ? e.getMessage() : e));
      System.exit(statusFor(e));
    } catch (RuntimeException e) {
      e.printStackTrace(console);
      System.exit(1);
    }
    new CountDownLatch(1).await();
  }

  private static void takeShareOfHost(NodeSpec self, PoolSpec spec) {
    List<Integer> coresOnHost =
        spec.nodes().stream()
            .filter(it -> it.host().equals(self.host()))
            .map(NodeSpec::cores)
            .toList();
    int niceness =
        CpuWeight.niceness(self.cores(), coresOnHost, Runtime.getRuntime().availableProcessors());
    if (niceness > 0) {
      Threads.start("cpu-weight", () -> CpuWeight.setForOwnSession(niceness));
    }
  }

  private static void start(String[] args, Resources resources, PrintStream console)
      throws IOException, InterruptedException {
    if (args.length != 2 || !args[1].matches("[0-9]{1,9}")) {
      throw new UserError("usage: Daemon POOLDIR NODEID");
    }
    Path poolDir = Path.of(args[0]);
    PoolSpec spec = PoolSpec.read(poolDir);
    int id = Integer.parseInt(args[1]);
    if (!spec.has(id)) {
      throw new UserError(PoolSpec.file(poolDir) + " has no node " + id);
    }
    NodeSpec self = spec.node(id);
    Jvm jvm = Jvm.installed();
    SecretRotation.requireNoneUnfinished(poolDir);
    Node.requireUsableFolder(poolDir, spec, self);
    PrivateFolders.ensure(Path.of(self.dir()));
    logToFile(self);
    takeShareOfHost(self, spec);

    Node node = resources.add(Node.serve(poolDir, id, Timeouts.DEFAULT));
    node.retirement().thenRun(() -> Threads.start("retirement", Daemon::retire));
    node.refusal().thenAccept(why -> Threads.start("refusal", () -> refuse(why, console)));
    resources.add(DiskWatchdog.of(self));
    resources.add(
        new PeriodicTask("shrink", HeapShrinker.LOOK_MILLIS, new HeapShrinker()::shrinkIfIdle));
    Pool pool = node.join();
    resources.add(Supervision.ofNode(pool, self, node, poolDir, jvm));
    LoggerFactory.getLogger(Daemon.class).info("up, on {}", self.socketAddress());
    // A node that takes a keeper's place takes its dashboard too.
    AtomicBoolean served = new AtomicBoolean();
    resources.add(
        pool.specStore()
            .follow(
                latest -> {
                  if (Sites.of(latest).contains(latest.node(id)) && !served.getAndSet(true)) {
                    serveDashboard(pool, self, resources);
                  }
                }));
  }

  private static void serveDashboard(Pool pool, NodeSpec self, Resources resources) {
    try {
      resources.add(new Dashboard(pool, self));
    } catch (IOException e) {
      LoggerFactory.getLogger(Daemon.class).warn("carrying on without the dashboard", e);
    }
  }

  private static void refuse(UserError why, PrintStream console) {
    LoggerFactory.getLogger(Daemon.class).error("this node stops: {}", why.getMessage());
    console.println("carpool: " + why.getMessage());
    System.exit(statusFor(why));
  }

  private static int statusFor(Exception failure) {
    return failure instanceof WrongCatalogException ? ExitStatus.WRONG_CATALOG : 1;
  }

  /** With 0, so that no service manager starts it again. */
  private static void retire() {
    LoggerFactory.getLogger(Daemon.class).info("this node has left the pool");
    System.exit(0);
  }

  /** Must come before the first logger is made. */
  static void logToFile(SparkSite self) {
    setLogOption("showDateTime", "true");
    setLogOption("dateTimeFormat", "yyyy-MM-dd HH:mm:ss.SSS '" + self.name() + "'");
    setLogOption("showShortLogName", "true");
    setLogOption("log.org.apache.zookeeper", "error");
    setLogOption("log.org.apache.curator", "warn");
    LogFile log = new LogFile(self.logs().resolve("daemon.log"));
    System.setErr(new PrintStream(log, true, StandardCharsets.UTF_8));
  }

  private static void setLogOption(String name, String value) {
    System.getProperties().putIfAbsent("org.slf4j.simpleLogger." + name, value);
  }

  private static void shutDown(Resources resources) {
    try {
      TimeUnit.SECONDS.timedJoin(Threads.start("shutdown", resources::close), SHUTDOWN_SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
