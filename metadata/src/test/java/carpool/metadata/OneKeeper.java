package carpool.metadata;

import carpool.metadata.client.Ensemble;
import carpool.metadata.client.Session;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a fresh pool with one keeper, a client, and a wire to connect others by. */
public abstract class OneKeeper {
  public LocalKeepers keepers;
  public Pool pool;
  public Wire wire;

  @BeforeEach
  void startKeeper(@TempDir Path dir) throws IOException {
    keepers = new LocalKeepers(dir, 1).startAll();
    pool = keepers.connect();
    wire = keepers.wire();
  }

  @AfterEach
  void stopKeeper() throws IOException {
    wire.silence(false);
    keepers.close();
    wire.close();
  }

  public Session newSession() {
    return new Session(Ensemble.of(() -> keepers.spec, keepers.secret), Duration.ofSeconds(60));
  }

  public long bytesOnWire(Runnable action) {
    long before = wire.bytes.get();
    action.run();
    return wire.bytes.get() - before;
  }
}
