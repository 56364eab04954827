package carpool.cli.host;

import carpool.metadata.common.DurableFiles;
import carpool.metadata.common.UserError;
import carpool.metadata.spec.LocalMetastore;
import carpool.node.process.Jvm;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The server of a pool's {@link LocalMetastore}, which {@code down} ends with the rest. */
public final class MetastoreProcess {
  private static final long POLL_MILLIS = 100;

  private final LocalMetastore metastore;
  private final ProcessGroup group;

  public MetastoreProcess(Path poolDir) {
    metastore = new LocalMetastore(poolDir);
    group = new ProcessGroup(poolDir, "metastore");
  }

  /** Returns once it accepts connections. The first start creates the metastore. */
  public void ensureRunning() throws IOException, InterruptedException {
    if (isServing() && !group.isPaused()) {
      return;
    }
    if (metastore.exists() && !Files.exists(metastore.database())) {
      throw new UserError(
          "the local metastore's database, %s, is missing. Restore it from a backup."
              .formatted(metastore.database()));
    }
    stop();
    DurableFiles.createFolder(metastore.warehouse());
    var command = new ProcessBuilder(Jvm.installed().metastore(metastore.poolDir()));
    Process server =
        group.start(command.redirectErrorStream(true).redirectOutput(metastore.log().toFile()));
    while (!isServing()) {
      if (server.waitFor(POLL_MILLIS, TimeUnit.MILLISECONDS)) {
        throw new UserError("the local metastore did not start. See " + metastore.log() + ".");
      }
    }
  }

  /** False for a pool that has none. */
  public boolean isDown() throws IOException {
    return metastore.exists() && (!isServing() || group.isPaused());
  }

  public void stop() throws IOException, InterruptedException {
    ProcessGroup.kill(List.of(group));
  }

  private boolean isServing() throws IOException {
    return metastore.exists()
        && group.id().isPresent()
        && metastore.endpoint().map(LocalMetastore.Endpoint::pid).equals(group.id());
  }
}
