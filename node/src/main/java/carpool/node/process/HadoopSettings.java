package carpool.node.process;

import carpool.metadata.common.UserError;
import carpool.metadata.common.Variable;
import carpool.shuffle.worker.storage.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * What {@code HADOOP_CONF_DIR} names. Both methods throw a {@link UserError} if that is no folder.
 */
public final class HadoopSettings {
  private HadoopSettings() {}

  static Optional<Path> folder(Map<String, String> environment) {
    Optional<Path> folder = Variable.HADOOP_CONF_DIR.valueIn(environment).map(Path::of);
    if (folder.isPresent() && !Files.isDirectory(folder.get())) {
      throw new UserError("HADOOP_CONF_DIR is " + folder.get() + ", which is not a folder");
    }
    return folder;
  }

  /** Those that Hadoop looks for on a class path, and those that they may include. */
  public static List<Path> files(Map<String, String> environment) throws IOException {
    Optional<Path> folder = folder(environment);
    if (folder.isEmpty()) {
      return List.of();
    }
    return Folders.list(folder.get()).stream()
        .filter(file -> file.toString().endsWith(".xml"))
        .filter(file -> Files.isRegularFile(file) && Files.isReadable(file))
        .sorted()
        .toList();
  }
}
