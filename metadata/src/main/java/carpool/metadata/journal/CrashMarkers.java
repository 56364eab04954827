package carpool.metadata.journal;

import carpool.metadata.client.Document;
import carpool.metadata.client.DocumentFolder;
import carpool.metadata.client.Documents;
import carpool.metadata.client.Fence;
import carpool.metadata.client.Session;
import carpool.metadata.common.ZnodePaths;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.spec.SparkSite;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Finds the jobs that kill drivers. A driver marks what it is about to do. If it dies, and its
 * daemon does not, the daemon turns those marks into strikes. So the loss of a node counts against
 * no job. Thread-safe. See journal/deadly-jobs.md.
 */
public final class CrashMarkers {
  /** The strikes for a driver that ran out of memory, or ended on an error. */
  public static final int CRASH = 6;

  /** For one that was killed or fell silent, which is seldom a job's doing. */
  public static final int KILL = 1;

  public enum Phase {
    /** Spark plans the job. */
    PLANNING,
    /** Its stages are laid out with the night's others. */
    ARRANGING,
    RUNNING
  }

  /** A new submission gets a new chance: the driver may have more memory by then. */
  public record Mark(Phase phase, String night, String job) {
    public static Mark of(Phase phase, JobRecord record) {
      return new Mark(phase, record.night(), record.job().name());
    }
  }

  record Strikes(Mark mark, int count) {}

  /**
   * One pod's.
   *
   * @param driver who marked {@code underWay}
   */
  record Sheet(String driver, Set<Mark> underWay, List<Strikes> strikes) {}

  private final Documents documents;
  private final DocumentFolder<Sheet> sheets;

  CrashMarkers(Session session, Documents documents) {
    this.documents = documents;
    sheets = new DocumentFolder<>(session, documents, ZnodePaths.MARKS, Sheet.class);
  }

  /** How both a driver and its daemon name it. */
  public static String driver(SparkSite site, long pid) {
    return site.name() + " " + pid;
  }

  /** Of all pods together. */
  public Map<Mark, Integer> strikes() {
    Map<Mark, Integer> all = new HashMap<>();
    sheets.all().forEach(sheet -> addTo(all, sheet.value()));
    return all;
  }

  /** Strikes the likeliest causes among what the driver had under way. */
  public void noteDeath(String driver, int count) {
    Map<Mark, Integer> before = strikes();
    List<Document<Sheet>> its =
        sheets.all().stream().filter(sheet -> sheet.value().driver().equals(driver)).toList();
    List<Mark> underWay = its.stream().flatMap(sheet -> sheet.value().underWay().stream()).toList();
    // Planning is brief, so a death during it is hardly chance. And a suspect shields bystanders.
    List<Mark> planned = underWay.stream().filter(mark -> mark.phase() != Phase.RUNNING).toList();
    List<Mark> suspects =
        underWay.stream().filter(mark -> before.getOrDefault(mark, 0) >= CRASH).toList();
    List<Mark> struck = !planned.isEmpty() ? planned : !suspects.isEmpty() ? suspects : underWay;
    for (Document<Sheet> sheet : its) {
      change(
          null,
          sheet.path(),
          driver,
          draft -> {
            draft.underWay.retainAll(struck);
            draft.underWay.forEach(mark -> draft.strikes.merge(mark, count, Integer::sum));
            draft.underWay.clear();
          });
    }
  }

  /** The marks of one pod's driver. */
  public final class Pen {
    private final Fence fence;
    private final String driver;

    Pen(Fence fence, String driver) {
      this.fence = fence;
      this.driver = driver;
    }

    public synchronized void begin(Set<Mark> marks) {
      change(
          fence,
          ZnodePaths.of(ZnodePaths.MARKS, fence.pod()),
          driver,
          draft -> draft.underWay.addAll(marks));
    }

    /** This driver has outlived them, so their strikes are void. */
    public synchronized void end(Set<Mark> marks) {
      change(
          fence,
          ZnodePaths.of(ZnodePaths.MARKS, fence.pod()),
          driver,
          draft -> {
            draft.underWay.removeAll(marks);
            draft.strikes.keySet().removeAll(marks);
          });
    }
  }

  private record Draft(Set<Mark> underWay, Map<Mark, Integer> strikes) {}

  /** A driver, which has a fence, takes the sheet over. A daemon leaves another driver's alone. */
  private void change(Fence fenceOrNull, String path, String driver, Consumer<Draft> change) {
    documents.transact(
        fenceOrNull,
        transaction -> {
          Document<Sheet> current = documents.read(path, Sheet.class);
          Sheet found = current.optional().orElse(new Sheet(driver, Set.of(), List.of()));
          boolean isOwn = found.driver().equals(driver);
          if (isOwn || fenceOrNull != null) {
            Draft draft =
                new Draft(new HashSet<>(isOwn ? found.underWay() : Set.of()), new HashMap<>());
            addTo(draft.strikes, found);
            change.accept(draft);
            List<Strikes> strikes =
                draft.strikes.entrySet().stream()
                    .map(its -> new Strikes(its.getKey(), its.getValue()))
                    .toList();
            transaction.put(current, new Sheet(driver, draft.underWay, strikes));
          }
          return null;
        });
  }

  private static void addTo(Map<Mark, Integer> sums, Sheet sheet) {
    sheet.strikes().forEach(its -> sums.merge(its.mark(), its.count(), Integer::sum));
  }
}
