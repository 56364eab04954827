package carpool.cli.chaos;

import carpool.cli.chaos.Checker.Verdict;
import carpool.cli.chaos.Event.Fault;
import carpool.cli.text.TextTable;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A checker's findings, for people. */
public record Summary(List<Fault> faults, List<Verdict> verdicts) {
  public static Summary of(List<Event> events) {
    var checker = new Checker(events);
    return new Summary(checker.faults(), checker.verdicts());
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
    return tally("kind", fault -> Stream.of(fault.kind()))
        + tally("role", fault -> Stream.of(fault.role()))
        + tally("phase", fault -> fault.phases().stream())
        + "\n%s\n%s%d faults struck; %d violations.\n"
            .formatted(promises, details, faults.size(), violations());
  }

  private <T extends Enum<T>> String tally(String heading, Function<Fault, Stream<T>> values) {
    Map<T, Integer> counts = new TreeMap<>();
    faults.stream().flatMap(values).forEach(value -> counts.merge(value, 1, Integer::sum));
    return counts.entrySet().stream()
        .map(count -> count.getKey().name().toLowerCase(Locale.ROOT) + " " + count.getValue())
        .collect(Collectors.joining(", ", "By " + heading + ": ", "\n"));
  }
}
