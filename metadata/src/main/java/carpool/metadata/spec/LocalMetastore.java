package carpool.metadata.spec;

import carpool.metadata.common.DurableFiles;
import carpool.metadata.common.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;

/** The files of the Hive metastore that a pool on one host may run for itself. */
public record LocalMetastore(Path poolDir) {

  /** How to connect to its server, which keeps its password, and its port if that is free. */
  public record Endpoint(long pid, String url, String user, String password) {}

  /** Whether the pool has one. Once it has, it keeps it, even if its database is lost. */
  public boolean exists() {
    return Files.exists(marker());
  }

  public Path folder() {
    return poolDir.resolve("metastore");
  }

  public Path database() {
    return folder().resolve("database");
  }

  public Path warehouse() {
    return folder().resolve("warehouse");
  }

  public Path log() {
    return folder().resolve("server.log");
  }

  /** Empty unless its server is running. */
  public Optional<Endpoint> endpoint() throws IOException {
    return lastEndpoint().filter(endpoint -> ProcessHandle.of(endpoint.pid()).isPresent());
  }

  /** Empty if its server has never run. */
  public Optional<Endpoint> lastEndpoint() throws IOException {
    try {
      return Optional.of(Json.fromBytes(Files.readAllBytes(endpointFile()), Endpoint.class));
    } catch (NoSuchFileException neverStarted) {
      return Optional.empty();
    }
  }

  /** For the server, once it accepts connections. */
  public void publish(Endpoint endpoint) throws IOException {
    DurableFiles.replacePrivately(endpointFile(), Json.toBytes(endpoint));
    DurableFiles.replace(marker(), new byte[0]);
  }

  private Path marker() {
    return poolDir.resolve("has-local-metastore");
  }

  private Path endpointFile() {
    return folder().resolve("endpoint.json");
  }
}
