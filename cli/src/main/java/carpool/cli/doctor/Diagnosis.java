package carpool.cli.doctor;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.PropertyNamingStrategies.SnakeCaseStrategy;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import java.util.List;
import java.util.Locale;

/**
 * What {@code carpool doctor} shows.
 *
 * @param tested the nodes whose disks and network were tested
 * @param linkBytesPerSecond what the tested paths carried together, or null
 */
@JsonNaming(SnakeCaseStrategy.class)
public record Diagnosis(List<String> tested, Long linkBytesPerSecond, List<Finding> findings) {
  private static final int MAX_NAMES = 8;
  private static final String COLUMNS = "%-8s %-10s %s%n";

  @JsonProperty
  public long problems() {
    return count(Finding.Level.PROBLEM);
  }

  @JsonProperty
  public long warnings() {
    return count(Finding.Level.WARNING);
  }

  public String toText() {
    var text = new StringBuilder();
    for (Finding finding : findings) {
      String level = finding.level().name().toLowerCase(Locale.ROOT);
      String where = finding.nodes().isEmpty() ? "" : " (" + some(finding.nodes()) + ")";
      text.append(COLUMNS.formatted(level, finding.check(), finding.found() + where));
      finding.advice().lines().forEach(line -> text.append(COLUMNS.formatted("", "", line)));
    }
    return text
        + "%nProblems: %d. Warnings: %d. Disks and network were tested on: %s.%n"
            .formatted(problems(), warnings(), tested.isEmpty() ? "no node" : some(tested));
  }

  private long count(Finding.Level level) {
    return findings.stream().filter(finding -> finding.level() == level).count();
  }

  private static String some(List<String> names) {
    int more = names.size() - MAX_NAMES;
    return more > 0
        ? String.join(", ", names.subList(0, MAX_NAMES)) + " and " + more + " more"
        : String.join(", ", names);
  }
}
