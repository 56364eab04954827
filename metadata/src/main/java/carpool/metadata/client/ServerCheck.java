package carpool.metadata.client;

import carpool.link.PoolSecret;
import carpool.metadata.common.UnavailableException;
import carpool.metadata.common.UserError;
import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.PoolSpec;
import carpool.metadata.spec.ZooKeeperPort;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.zookeeper.ZooKeeper;

/**
 * How one server of the pool's ZooKeeper serves a client that talks to it alone.
 *
 * @param problem null if it confirmed a write, which shows that it is in a quorum
 * @param sessionMillis how long it waits for a silent node
 */
public record ServerCheck(String server, String problem, double writeMillis, int sessionMillis) {
  /** What Carpool asks for. An external ensemble may grant more or less. */
  public static final int WANTED_SESSION_MILLIS = Ensemble.SESSION_TIMEOUT_MILLIS;

  private static final Duration PATIENCE = Duration.ofSeconds(8);
  private static final int WRITES = 5;

  /** Of every server, side by side. Embedded ones are in the order of {@link PoolSpec#keepers}. */
  public static List<ServerCheck> ofAll(PoolSpec spec, PoolSecret secret) {
    List<CompletableFuture<ServerCheck>> checks =
        Ensemble.of(() -> spec, secret).eachServerAlone().stream()
            .map(
                one ->
                    CompletableFuture.supplyAsync(() -> of(one), work -> new Thread(work).start()))
            .toList();
    return checks.stream().map(CompletableFuture::join).toList();
  }

  public static ServerCheck ofKeeper(NodeSpec keeper, PoolSecret secret) {
    return of(Ensemble.embedded(() -> ZooKeeperPort.CLIENT.hostAndPort(keeper), secret));
  }

  public boolean serves() {
    return problem == null;
  }

  private static ServerCheck of(Ensemble one) {
    try (Session session = new Session(one, PATIENCE)) {
      session.barrier();
      long startNanos = System.nanoTime();
      for (int i = 0; i < WRITES; i++) {
        session.barrier();
      }
      double writeMillis = (System.nanoTime() - startNanos) / 1e6 / WRITES;
      return new ServerCheck(
          one.connectString(), null, writeMillis, session.retrying(ZooKeeper::getSessionTimeout));
    } catch (UnavailableException e) {
      return new ServerCheck(one.connectString(), "it is down, or in no quorum", 0, 0);
    } catch (UserError e) {
      return new ServerCheck(one.connectString(), e.getMessage(), 0, 0);
    }
  }
}
