package carpool.pool;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Counts the drivers that ended while they planned a job, so that a job which kills them can be
 * failed. A driver marks what it is about to plan, and its successor finds the marks. Thread-safe.
 */
public final class PlanningMarks {
  /**
   * One pod's.
   *
   * @param epoch of the attempt that marked {@code underWay}
   */
  record Marks(long epoch, Set<String> underWay, Map<String, Integer> deaths) {
    /** As an attempt finds them: what an earlier one had under way, it died with. */
    Marks seenFrom(long now) {
      Map<String, Integer> counts = new HashMap<>(deaths);
      if (now == epoch) {
        return new Marks(now, new HashSet<>(underWay), counts);
      }
      underWay.forEach(job -> counts.merge(job, 1, Integer::sum));
      return new Marks(now, new HashSet<>(), counts);
    }
  }

  private final Documents documents;
  private final Fence fence;
  private final Folder<Marks> ofAllPods;

  PlanningMarks(Session session, Documents documents, Fence fence) {
    this.documents = documents;
    this.fence = fence;
    ofAllPods = new Folder<>(session, documents, Paths.PLANNING, Marks.class);
  }

  /** For each job that has any, how many drivers of any pod have ended while planning it. */
  public Map<String, Integer> deaths() {
    Map<String, Integer> all = new HashMap<>();
    for (Document<Marks> pod : ofAllPods.all()) {
      Marks marks = pod.path().equals(path()) ? pod.value().seenFrom(fence.epoch()) : pod.value();
      marks.deaths().forEach((job, count) -> all.merge(job, count, Integer::sum));
    }
    return all;
  }

  public void begin(Set<String> jobs) {
    change(
        marks -> {
          marks.underWay().addAll(jobs);
          return marks;
        });
  }

  /** This driver has outlived their planning, so earlier ones died of something else. */
  public void end(Set<String> jobs) {
    change(
        marks -> {
          marks.underWay().removeAll(jobs);
          marks.deaths().keySet().removeAll(jobs);
          return marks;
        });
  }

  private void change(UnaryOperator<Marks> change) {
    documents.transact(
        fence,
        transaction -> {
          Document<Marks> current = documents.read(path(), Marks.class);
          Marks found = current.optional().orElse(new Marks(0, Set.of(), Map.of()));
          return transaction.put(current, change.apply(found.seenFrom(fence.epoch())));
        });
  }

  private String path() {
    return Paths.of(Paths.PLANNING, fence.pod());
  }
}
