package carpool.cli.host;

import carpool.metadata.common.DurableFiles;
import carpool.metadata.common.UserError;
import carpool.metadata.spec.NodeFolder;
import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.PoolSpec;
import carpool.metadata.spec.SharedExecutor;
import carpool.metadata.spec.SparkSite;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Tells a pool's folder from a copy of it. The nodes' folders are named by absolute paths, so nodes
 * that a copy started would run on the original's data, and those of a folder that was moved would
 * start empty at the old path.
 */
final class PoolHome {
  private final Path dir;
  private final Path file;

  PoolHome(Path dir) {
    this.dir = dir;
    file = dir.resolve("home");
  }

  /** Notes that the pool's files were written for this path. */
  void record() throws IOException {
    DurableFiles.replace(file, (dir + "\n").getBytes(StandardCharsets.UTF_8));
  }

  void forget() throws IOException {
    Files.deleteIfExists(file);
  }

  /** The folder that this one was copied from, if that is on this host and has the same pool. */
  Optional<Path> original() {
    try {
      PoolSpec spec = PoolSpec.read(dir);
      return recorded().filter(home -> !isThisFolder(home) && holds(home, spec));
    } catch (IOException | UserError unreadable) {
      return Optional.empty();
    }
  }

  private Optional<Path> recorded() throws IOException {
    return Files.exists(file)
        ? Optional.of(Path.of(Files.readString(file).stripTrailing()))
        : Optional.empty();
  }

  /**
   * @throws UserError if starting these nodes from this folder would use another folder's data
   */
  void requireHere(PoolSpec spec, List<NodeSpec> nodes) throws IOException {
    Optional<Path> recorded = recorded();
    List<SparkSite> sites = new ArrayList<>(nodes);
    sites.addAll(SharedExecutor.all(dir));
    for (SparkSite site : sites) {
      Path folder = Path.of(site.dir());
      if (folder.startsWith(dir)) {
        continue;
      }
      Optional<Path> lastUser =
          site instanceof NodeSpec node
              ? new NodeFolder(node).label().map(label -> Path.of(label.poolDir()))
              : Optional.empty();
      Optional<Path> original =
          recorded
              .filter(folder::startsWith)
              .or(() -> recorded.isEmpty() ? inferHome(spec, site) : Optional.empty())
              .or(() -> lastUser.filter(other -> holds(other, spec)));
      if (original.isPresent() && !isThisFolder(original.get())) {
        throw new UserError(
            ("%s is a copy of the pool's folder %s, or was moved from there, and %s keeps its data in"
                    + " %s. Start the pool from the original path, after moving the folder back or"
                    + " making that path a link to it. To experiment, make a new pool.")
                .formatted(dir, original.get(), site.name(), folder));
      }
    }
    if (recorded.isEmpty()) {
      try {
        record();
      } catch (IOException fullOrReadOnly) {
        // The next start infers the home again.
      }
    }
  }

  /** Earlier releases recorded no home, but a default folder is HOME/nodes/NAME or the like. */
  private Optional<Path> inferHome(PoolSpec spec, SparkSite site) {
    Path folder = Path.of(site.dir());
    Path usual = Path.of(site instanceof SharedExecutor ? "crews" : "nodes", site.name());
    return Optional.of(folder)
        .filter(it -> it.endsWith(usual))
        .map(it -> it.getParent().getParent())
        .filter(home -> holds(home, spec) || hasOwnCopyOf(folder, usual));
  }

  private boolean hasOwnCopyOf(Path folder, Path usual) {
    return Files.exists(dir.resolve(usual)) && !isSameFile(dir.resolve(usual), folder);
  }

  private boolean isThisFolder(Path other) {
    return isSameFile(other, dir);
  }

  private static boolean holds(Path poolDir, PoolSpec spec) {
    try {
      return PoolSpec.read(poolDir).id().equals(spec.id());
    } catch (UserError noPool) {
      return false;
    }
  }

  private static boolean isSameFile(Path one, Path other) {
    try {
      return Files.isSameFile(one, other);
    } catch (IOException missing) {
      return false;
    }
  }
}
