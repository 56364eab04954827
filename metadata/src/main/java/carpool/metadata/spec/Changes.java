package carpool.metadata.spec;

import java.io.Serializable;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * What has become of a pool's nodes since it was made.
 *
 * @param count of all changes, so that the newer of two descriptions is known
 * @param ofKeepers how many of them changed the keepers
 * @param draining nodes that still serve what they have, and are given nothing new
 * @param awaited nodes that were added and have never joined. Their machines may not exist yet, so
 *     they count as no failure domain.
 * @param heirs for each node that is, was or is about to be replaced, the one that takes its place
 * @param retired nodes that have left. Their ids are never used again.
 */
public record Changes(
    int count,
    int ofKeepers,
    List<Integer> draining,
    List<Integer> awaited,
    Map<Integer, Integer> heirs,
    List<NodeSpec> retired)
    implements Serializable {
  static final Changes NONE = new Changes(0, 0, List.of(), List.of(), Map.of(), List.of());

  public Changes {
    draining = List.copyOf(draining);
    awaited = awaited == null ? List.of() : List.copyOf(awaited);
    heirs = Map.copyOf(heirs);
    retired = List.copyOf(retired);
  }

  public Optional<Integer> replacementOf(int node) {
    return Optional.ofNullable(heirs.get(node));
  }
}
