package carpool.shuffle.health;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Which stages have lost an executor together, and which nodes run only one stage's tasks. */
public final class IsolatedNodes {
  /** Tasks that are lost on one node within this time are taken to have had the same executor. */
  public static final long ONE_CRASH_MILLIS = 2_000;

  /** Stands for a stage in these records, which must not keep the stage itself alive. */
  public static final class Stage {
    public boolean hasSharedACrash;
  }

  private record Loss(Stage stage, long atMillis) {}

  private final Map<Integer, Loss> lastLossByNode = new HashMap<>();
  private final Map<Integer, Stage> stageByNode = new HashMap<>();

  /** A task of the stage has ended with the node's executor. */
  public void recordLoss(Stage stage, int node, long nowMillis) {
    Loss last = lastLossByNode.put(node, new Loss(stage, nowMillis));
    if (last != null && last.stage != stage && nowMillis - last.atMillis < ONE_CRASH_MILLIS) {
      last.stage.hasSharedACrash = true;
      stage.hasSharedACrash = true;
    }
  }

  public boolean isEmpty() {
    return stageByNode.isEmpty();
  }

  /** May any stage run there? */
  public boolean isOpen(int node) {
    return !stageByNode.containsKey(node);
  }

  public boolean belongsTo(Stage stage, int node) {
    return stageByNode.get(node) == stage;
  }

  public List<Integer> nodesOf(Stage stage) {
    return stageByNode.keySet().stream().filter(node -> belongsTo(stage, node)).toList();
  }

  public void claim(Stage stage, int node) {
    stageByNode.putIfAbsent(node, stage);
  }

  public void release(Stage stage, int node) {
    stageByNode.remove(node, stage);
  }
}
