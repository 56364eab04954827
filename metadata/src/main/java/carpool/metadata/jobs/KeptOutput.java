package carpool.metadata.jobs;

import carpool.metadata.spec.StoredFile;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A job's output as the journal keeps it.
 *
 * @param mended whether its holders were changed after the commit
 */
public record KeptOutput(Output output, boolean mended) {
  /**
   * What to keep when an attempt writes {@code next}. It may have read that before the mending, or
   * may have made the same files anew. We cannot tell which, so such files keep both sets of
   * holders: a holder too many is found by the scrub, but a forgotten one would delete its copy.
   */
  KeptOutput replacedBy(Output next) {
    if (!mended || !output.fingerprint().equals(next.fingerprint())) {
      return new KeptOutput(next, false);
    }
    Map<List<Object>, List<Integer>> holders = new HashMap<>();
    output.files().forEach(file -> holders.put(identity(file), file.holders()));
    List<StoredFile> files =
        next.files().stream()
            .map(file -> withAlso(file, holders.getOrDefault(identity(file), List.of())))
            .toList();
    return new KeptOutput(next.withFiles(files), true);
  }

  private static List<Object> identity(StoredFile file) {
    return List.of(file.name(), file.digest());
  }

  private static StoredFile withAlso(StoredFile file, List<Integer> holders) {
    return file.withHolders(
        Stream.concat(holders.stream(), file.holders().stream()).distinct().toList());
  }
}
