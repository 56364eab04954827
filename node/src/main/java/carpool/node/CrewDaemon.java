package carpool.node;

import carpool.pool.Crew;
import carpool.pool.Pool;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;

/** {@code CrewDaemon POOLDIR CREW}: keeps a {@link Crew}'s driver and executor running. */
public final class CrewDaemon {
  private CrewDaemon() {}

  public static void main(String[] args) throws InterruptedException {
    Path poolDir = Path.of(args[0]);
    Crew crew = Crew.named(poolDir, args[1]).orElseThrow();
    Daemon.logToFile(crew);
    Supervision supervision =
        Supervision.ofCrew(Pool.open(poolDir), crew, poolDir, Jvm.installed());
    Runtime.getRuntime().addShutdownHook(new Thread(supervision::close));
    new CountDownLatch(1).await();
  }
}
