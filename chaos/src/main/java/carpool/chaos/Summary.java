package carpool.chaos;

import carpool.chaos.Checker.Verdict;
import carpool.chaos.history.Event;
import carpool.chaos.history.Event.Call;
import carpool.chaos.history.Event.Fault;
import carpool.chaos.history.Phase;
import carpool.cli.text.TextTable;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A checker's findings, for people. */
public record Summary(List<Fault> faults, List<Call> excused, List<Verdict> verdicts) {
  public static Summary of(List<Event> events) {
    var checker = new Checker(events);
    return new Summary(checker.faults(), checker.excused(), checker.verdicts());
  }

  public long violations() {
    return verdicts.stream().mapToLong(verdict -> verdict.violations().size()).sum();
  }

  public String toText() {
    var promises = new TextTable("PROMISE", ">CHECKS", ">VIOLATIONS");
    var details = new StringBuilder();
    for (Verdict verdict : verdicts) {
      promises.row(verdict.promise(), verdict.checks(), verdict.violations().size());
      verdict.violations().forEach(what -> details.append(verdict.promise() + ": " + what + "\n"));
    }
    return tally("By kind", faults.stream().map(Fault::kind))
        + tally("By role", faults.stream().map(Fault::role))
        + tally("By phase", faults.stream().<Phase>flatMap(fault -> fault.phases().stream()))
        + (excused.isEmpty() ? "" : tally("Excused failures", excused.stream().map(Call::excuse)))
        + "\n%s\n%s%d faults struck; %d violations.\n"
            .formatted(promises, details, faults.size(), violations());
  }

  private static <T extends Enum<T>> String tally(String heading, Stream<T> values) {
    Map<T, Integer> counts = new TreeMap<>();
    values.forEach(value -> counts.merge(value, 1, Integer::sum));
    return counts.entrySet().stream()
        .map(count -> count.getKey().name().toLowerCase(Locale.ROOT) + " " + count.getValue())
        .collect(Collectors.joining(", ", heading + ": ", "\n"));
  }
}
