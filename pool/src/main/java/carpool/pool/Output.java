package carpool.pool;

import java.util.List;

/** The manifest of a job's files. Equal fingerprints mean equal bytes. */
public record Output(String fingerprint, List<StoredFile> files) {
  public Output {
    files = List.copyOf(files);
  }
}
