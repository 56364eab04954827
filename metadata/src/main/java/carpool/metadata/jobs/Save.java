package carpool.metadata.jobs;

import carpool.link.Digest;
import java.io.Serializable;
import java.util.List;

/**
 * A program's save to a path that survives the loss of a node. Its files are a part of the job's
 * output, but the pool keeps only this list of them.
 *
 * @param name unique among the program's writes
 * @param folder the URI of the path
 * @param wasRemoved whether any of its files was gone when the program ended. It then lists none.
 */
public record Save(String name, String folder, List<File> files, long rows, boolean wasRemoved) {
  public Save {
    files = List.copyOf(files);
  }

  /**
   * @param name what `get` and the reference call it, which is the same in every run
   * @param path relative to the save's folder
   */
  public record File(String name, String path, Digest digest, long bytes) implements Serializable {}

  public long bytes() {
    return files.stream().mapToLong(File::bytes).sum();
  }

  public Save removed() {
    return new Save(name, folder, List.of(), 0, true);
  }

  /** For the output of a program that has written several times. */
  public Save inItsOwnFolder() {
    List<File> moved =
        files.stream()
            .map(file -> new File(name + "/" + file.name, file.path, file.digest, file.bytes))
            .toList();
    return new Save(name, folder, moved, rows, wasRemoved);
  }
}
