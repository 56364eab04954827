package carpool.cli.setup;

import carpool.cli.host.HungFolders;
import carpool.metadata.common.UserError;
import carpool.metadata.spec.NodeSpec;
import java.io.IOException;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;

/** What the data folders of a pool's nodes must satisfy. */
public final class DataDirRules {
  private DataDirRules() {}

  /**
   * The absolute path of a data folder. A relative one is taken to be in the pool's folder. It
   * reads no disk, since the folder's may hang.
   *
   * @throws UserError if no node could use it
   */
  public static String resolve(Path poolDir, String dir) {
    try {
      String path = poolDir.resolve(dir).normalize().toString();
      if (!dir.isBlank() && !path.contains(",")) {
        return path;
      }
    } catch (InvalidPathException e) {
      // Reported below.
    }
    throw new UserError(
        "'%s' cannot be a data folder. Give each folder by itself, as a path without a comma."
            .formatted(dir));
  }

  /**
   * Call it only for folders that are new to the pool, because it follows their links.
   *
   * @throws UserError if one hangs, or lies among the pool's own files
   */
  public static void checkNew(Path poolDir, List<String> dirs) {
    dirs.forEach(dir -> requireNotThePoolsOwn(poolDir, Path.of(dir)));
  }

  /** Commands copy, replace and delete these folders as a whole. */
  private static void requireNotThePoolsOwn(Path poolDir, Path dir) {
    Path real = HungFolders.read(dir.toString(), () -> withoutLinks(dir));
    Path name = withoutLinks(poolDir).relativize(real).getName(0);
    if (name.toString().matches("secret(\\.(draft|next|old))?|run|crews|metastore")) {
      throw new UserError(
          "%s cannot be a data folder, because the pool keeps its own files in %s/. Give another."
              .formatted(dir, name));
    }
  }

  private static Path withoutLinks(Path path) {
    try {
      return path.toFile().getCanonicalFile().toPath();
    } catch (IOException unreadable) {
      return path.toAbsolutePath().normalize();
    }
  }

  /**
   * @throws UserError if a data folder overlaps another folder on the same machine
   */
  public static void check(List<NodeSpec> nodes) {
    nodes.stream()
        .collect(Collectors.groupingBy(node -> node.isOnLoopback() ? "" : node.address()))
        .values()
        .forEach(DataDirRules::checkMachine);
  }

  private static void checkMachine(List<NodeSpec> nodes) {
    for (NodeSpec node : nodes) {
      for (String dir : node.dataDirs()) {
        for (NodeSpec other : nodes) {
          boolean isSameNode = other.id() == node.id();
          long overlaps = other.dataDirs().stream().filter(it -> overlap(it, dir)).count();
          if (overlaps > (isSameNode ? 1 : 0)
              || overlap(other.dir(), dir) && !(isSameNode && dir.equals(node.dir()))) {
            throw new UserError(
                "the data folder %s of node %s overlaps %s. No folder may be listed twice, or lie in another."
                    .formatted(
                        dir,
                        node.name(),
                        isSameNode ? "another of its folders" : "a folder of " + other.name()));
          }
        }
      }
    }
  }

  private static boolean overlap(String one, String other) {
    return Path.of(one).startsWith(other) || Path.of(other).startsWith(one);
  }
}
