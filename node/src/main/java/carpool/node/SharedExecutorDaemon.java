package carpool.node;

import carpool.metadata.Pool;
import carpool.metadata.spec.SharedExecutor;
import carpool.node.daemon.Supervision;
import carpool.node.process.Jvm;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;

/**
 * {@code SharedExecutorDaemon POOLDIR CREW}: keeps a {@link SharedExecutor}'s driver and executor
 * running.
 */
public final class SharedExecutorDaemon {
  private SharedExecutorDaemon() {}

  public static void main(String[] args) throws InterruptedException {
    Path poolDir = Path.of(args[0]);
    SharedExecutor crew = SharedExecutor.named(poolDir, args[1]).orElseThrow();
    Daemon.logToFile(crew);
    Supervision supervision =
        Supervision.ofCrew(Pool.open(poolDir), crew, poolDir, Jvm.installed());
    Runtime.getRuntime().addShutdownHook(new Thread(supervision::close));
    new CountDownLatch(1).await();
  }
}
