package carpool.metadata.spec;

import carpool.link.Digest;
import java.io.Serializable;
import java.util.List;
import java.util.Objects;

/**
 * A chunk of a table or a file of a job's output: a blob, and the nodes that hold a synced copy.
 */
public record StoredFile(String name, Digest digest, long bytes, long rows, List<Integer> holders)
    implements Serializable {
  public StoredFile {
    Objects.requireNonNull(digest);
    holders = List.copyOf(holders);
  }

  public StoredFile withHolders(List<Integer> newHolders) {
    return new StoredFile(name, digest, bytes, rows, newHolders);
  }

  /** With only the holders that it has in that pod, which may be none. */
  public StoredFile inPod(PoolSpec pool, int pod) {
    return withHolders(holders.stream().filter(node -> pool.node(node).pod() == pod).toList());
  }
}
