package carpool.shuffle.health;

import carpool.link.Digest;
import carpool.shuffle.protocol.Messages;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Tells which nodes may have something of a stage, so that a new stage need not ask them all. A
 * daemon names its stages in its first answer to a driver, and any other is one that this driver
 * has started. A wrong answer costs only a call, or the reuse of some maps.
 */
public final class KnownStages {
  private final Map<Integer, Set<Integer>> listedByNode = new HashMap<>();
  private final Set<Integer> started = new HashSet<>();

  void setListed(int node, List<Integer> prefixes) {
    listedByNode.put(node, new HashSet<>(prefixes));
  }

  /** Records that the stage starts, and returns whether this driver has started it before. */
  public boolean start(Digest stage) {
    return !started.add(Messages.prefixOf(stage));
  }

  /** Whether the node may have had anything of the stage before this driver reached it. */
  public boolean mayBeOn(int node, Digest stage) {
    return !listedByNode.containsKey(node)
        || listedByNode.get(node).contains(Messages.prefixOf(stage));
  }
}
