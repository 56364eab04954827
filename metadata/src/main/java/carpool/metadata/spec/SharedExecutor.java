package carpool.metadata.spec;

import carpool.link.MalformedException;
import carpool.metadata.common.DurableFiles;
import carpool.metadata.common.Json;
import carpool.metadata.common.UserError;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * One driver and one executor that serve whole pods, on a host too small for an executor a node.
 * They belong to no node, so no node's failure takes them along. Each task still works as one node:
 * on that node's files, and through that node's daemon.
 */
public record SharedExecutor(
    String name,
    List<Integer> pods,
    String address,
    int port,
    int cores,
    long driverHeapBytes,
    long executorHeapBytes,
    String dir)
    implements SparkSite {

  public SharedExecutor {
    pods = List.copyOf(pods);
  }

  public static Path file(Path poolDir) {
    return poolDir.resolve("crews.json");
  }

  /** This host's crews. Usually there are none. */
  public static List<SharedExecutor> all(Path poolDir) {
    try {
      return List.of(Json.fromBytes(Files.readAllBytes(file(poolDir)), SharedExecutor[].class));
    } catch (NoSuchFileException none) {
      return List.of();
    } catch (IOException | MalformedException e) {
      throw new UserError("cannot read " + file(poolDir) + ": mend or restore it (" + e + ")", e);
    }
  }

  public static Optional<SharedExecutor> named(Path poolDir, String name) {
    return all(poolDir).stream().filter(crew -> crew.name.equals(name)).findAny();
  }

  public static boolean serves(Path poolDir, int pod) {
    return all(poolDir).stream().anyMatch(crew -> crew.pods.contains(pod));
  }

  public static void write(Path poolDir, List<SharedExecutor> crews) {
    try {
      DurableFiles.replace(
          file(poolDir), (Json.pretty(crews) + "\n").getBytes(StandardCharsets.UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
