package carpool.shuffle.output;

import carpool.link.Digest;
import java.io.Serializable;
import java.util.List;

/** The output files of one task, synced on the node that reports them. Most tasks write one. */
public record Part(List<File> files) implements Serializable {
  public static final Part NONE = new Part(List.of());

  /**
   * @param position orders the files of all tasks, where a task writes several
   */
  public record File(Digest digest, long bytes, long rows, long position) implements Serializable {}

  public Part {
    files = List.copyOf(files);
  }

  public Part(Digest digest, long bytes, long rows) {
    this(List.of(new File(digest, bytes, rows, 0)));
  }

  public long bytes() {
    return files.stream().mapToLong(File::bytes).sum();
  }

  public List<Digest> digests() {
    return files.stream().map(File::digest).toList();
  }
}
