package carpool.node;

import carpool.metadata.Pool;
import carpool.metadata.spec.SharedExecutor;
import carpool.node.daemon.Supervision;
import carpool.node.process.Jvm;
import carpool.node.repair.StoreMaintenance;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;

/**
 * {@code SharedExecutorDaemon POOLDIR CREW}: keeps a {@link SharedExecutor}'s driver and executor
 * running.
 */
public final class SharedExecutorDaemon {
  private static final long POLL_MILLIS = 200;

  private SharedExecutorDaemon() {}

  public static void main(String[] args) throws IOException, InterruptedException {
    Path poolDir = Path.of(args[0]);
    SharedExecutor crew = SharedExecutor.named(poolDir, args[1]).orElseThrow();
    Daemon.logToFile(crew);
    Pool pool = Pool.open(poolDir);
    // The nodes upgrade an earlier release's catalog, and no driver could start before that.
    while (!StoreMaintenance.awaitZooKeeper(pool.format()::isCurrent)) {
      Thread.sleep(POLL_MILLIS);
    }
    Supervision supervision = Supervision.ofCrew(pool, crew, poolDir, Jvm.installed());
    Runtime.getRuntime().addShutdownHook(new Thread(supervision::close));
    new CountDownLatch(1).await();
  }
}
