package carpool.metadata.journal;

import carpool.metadata.client.Document;
import carpool.metadata.client.Documents;
import carpool.metadata.client.Transaction;
import carpool.metadata.common.ZnodePaths;
import carpool.metadata.jobs.EarlierRun;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Remembers under which run ids a program has run, once its {@link EarlierRun.Log} has no room for
 * those runs. A retry would otherwise pass for new work, and repeat their writes.
 */
final class ForgottenRuns {
  record Programs(Set<String> names) {}

  private final History history;
  private final Documents documents;

  ForgottenRuns(History history, Documents documents) {
    this.history = history;
    this.documents = documents;
  }

  Set<String> programsOf(String runId) {
    return namesIn(read(runId));
  }

  /**
   * @param dropped by job, the runs that this transaction takes out of its log
   */
  void add(Transaction transaction, Map<String, List<EarlierRun>> dropped) {
    Map<String, Set<String>> byId = new HashMap<>();
    dropped.forEach(
        (job, runs) ->
            runs.stream()
                .flatMap(this::idsThatRetry)
                .forEach(id -> byId.computeIfAbsent(id, any -> new TreeSet<>()).add(job)));
    byId.forEach(
        (id, jobs) -> {
          Document<Programs> known = read(id);
          jobs.addAll(namesIn(known));
          transaction.put(known, new Programs(jobs));
        });
  }

  /** A night that had no run id and succeeded leaves nothing behind. */
  private Stream<String> idsThatRetry(EarlierRun run) {
    return run.identity() == null
        ? Stream.empty()
        : run.identity().runIds().stream()
            .filter(id -> !run.identity().nights().contains(id) || history.knowsNight(id));
  }

  private Document<Programs> read(String runId) {
    return documents.read(ZnodePaths.of(ZnodePaths.FORGOTTEN_RUNS, runId), Programs.class);
  }

  private static Set<String> namesIn(Document<Programs> known) {
    return known.optional().map(Programs::names).orElse(Set.of());
  }
}
