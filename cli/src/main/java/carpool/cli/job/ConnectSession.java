package carpool.cli.job;

import carpool.link.Tunnel;
import carpool.pool.ApplicationSpec;
import carpool.pool.DriverAddress;
import carpool.pool.JobRecord;
import carpool.pool.Pool;
import carpool.pool.UserError;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;

/** A local address that leads to the pool's Spark Connect server, wherever that moves. */
public final class ConnectSession implements Closeable {
  public static final String JOB = "connect";

  private static final long KNOCK_MILLIS = 1500;

  private final Pool pool;
  private final Tunnel entrance;

  /** Until the server is found, a port that refuses. */
  private volatile SocketAddress exit = new InetSocketAddress(0);

  public ConnectSession(Pool pool, SocketAddress listen) throws IOException {
    this.pool = pool;
    entrance = Tunnel.entrance(pool.secret(), listen, () -> exit);
  }

  public boolean hasServer() {
    return pool.journal().job(JOB).filter(job -> !job.state().finished()).isPresent();
  }

  /**
   * Keeps knocking at the server, which ends when nobody does.
   *
   * @param onReady is given the token, once the server has answered
   * @throws UserError when the server has ended all the same
   */
  public void serve(Consumer<String> onReady) throws IOException, InterruptedException {
    for (boolean wasReady = false; ; Thread.sleep(KNOCK_MILLIS)) {
      JobRecord job = pool.journal().job(JOB).orElseThrow();
      if (job.state().finished()) {
        String why = Objects.requireNonNullElse(job.error(), "it lost touch. Connect again.");
        throw new UserError("the Spark Connect server has ended: " + why);
      }
      Optional<DriverAddress> driver =
          job.posting().hasPod() ? pool.membership().driver(job.posting().pod()) : Optional.empty();
      driver.ifPresent(found -> exit = DriverAddress.connectAddress(found.url()));
      if (driver.isPresent() && Tunnel.knock(pool.secret(), exit) && !wasReady) {
        wasReady = true;
        onReady.accept(ApplicationSpec.connectToken(pool.secret()));
      }
    }
  }

  @Override
  public void close() {
    entrance.close();
  }
}
