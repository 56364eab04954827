package carpool.dashboard;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingInt;
import static java.util.Comparator.comparingLong;

import carpool.metadata.jobs.ApplicationSpec;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.Night;
import carpool.metadata.journal.Journal;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Chooses the night to show, so that a query in the small hours doesn't hide the night that someone
 * is on call for. Not thread-safe.
 */
final class NightSelector {
  private static final Comparator<NightRecords> MAX_PRESSING =
      comparingLong(
              (NightRecords each) ->
                  each.night().deadlineMillis() == 0
                      ? Long.MAX_VALUE
                      : each.night().deadlineMillis())
          .thenComparing(comparingInt((NightRecords each) -> each.jobs().size()).reversed())
          .thenComparingLong(each -> each.night().submittedAtMillis());

  private final Journal journal;

  /** By id. A night never changes, and neither does what came before it. */
  private final Map<String, Night> nights = new HashMap<>();

  private Map<String, LastRun> precedents = Map.of();
  private String precedentsAreFor = "";

  NightSelector(Journal journal) {
    this.journal = journal;
  }

  /** Blocks. Empty if no night was ever submitted. */
  Optional<NightRecords> read() {
    Map<String, List<JobRecord>> jobsByNight =
        journal.jobs().stream().collect(Collectors.groupingBy(JobRecord::night));
    nights.keySet().retainAll(jobsByNight.keySet());
    jobsByNight
        .keySet()
        .forEach(id -> nights.computeIfAbsent(id, absent -> journal.night(id).orElse(null)));
    return choose(
            nights.values().stream()
                .map(night -> new NightRecords(night, jobsByNight.get(night.id()), Map.of()))
                .toList())
        .map(chosen -> chosen.isFinished() ? chosen : withPrecedents(chosen));
  }

  /**
   * Of those that run, the one that is due first, or else the largest. If none does, the one that
   * ended last. A Spark Connect server never ends by itself, so it doesn't count as running.
   */
  static Optional<NightRecords> choose(List<NightRecords> nights) {
    return nights.stream()
        .filter(night -> night.jobs().stream().anyMatch(NightSelector::isAwaited))
        .min(MAX_PRESSING)
        .or(() -> nights.stream().max(comparing(NightRecords::endedMillis)));
  }

  private static boolean isAwaited(JobRecord record) {
    return !record.state().finished()
        && !(record.job().isProgram()
            && ApplicationSpec.of(record.job()).form() == ApplicationSpec.Form.CONNECT);
  }

  private NightRecords withPrecedents(NightRecords chosen) {
    if (!chosen.night().id().equals(precedentsAreFor)) {
      precedents = LastRun.forJobsOf(chosen.night(), journal.history());
      precedentsAreFor = chosen.night().id();
    }
    return new NightRecords(chosen.night(), chosen.jobs(), precedents);
  }
}
