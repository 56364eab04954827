package carpool.dashboard;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.metadata.common.Json;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class MetricsTest {
  private final String metrics = Metrics.of(Samples.larkspur());

  @Test
  void tellOfTheNightAndOfEveryNode() {
    assertThat(metrics.lines())
        .contains(
            "carpool_night_late 0",
            "carpool_night_deadline_timestamp_seconds 1800014400",
            "carpool_night_jobs{state=\"failed\"} 1",
            "carpool_night_jobs{state=\"cancelled\"} 1",
            "carpool_node_up{node=\"mid99\",pod=\"19\",class=\"mid\"} 0",
            "carpool_node_lagging{node=\"small13\",pod=\"13\",class=\"small\"} 1")
        .doesNotHaveDuplicates();
    assertThat(find("(?m)^(carpool_node_up\\{.*)", metrics)).hasSize(600);
  }

  @Test
  void grafanaAsksOnlyForMetricsAndLabelsThatExist() throws IOException {
    List<JsonNode> targets = Json.MAPPER.readTree(Page.grafana()).findParents("expr");

    assertThat(targets).isNotEmpty();
    for (JsonNode target : targets) {
      String query = target.get("expr").asText();
      Set<String> labels = new HashSet<>(find("(?:by \\(|,)(\\w+)[)=]", query));
      labels.addAll(find("\\{\\{(\\w+)}}", target.get("legendFormat").asText()));
      assertThat(find("(carpool_\\w+)", query))
          .isNotEmpty()
          .allSatisfy(name -> assertThat(labelsOf(name)).as(query).containsAll(labels));
    }
  }

  @Test
  void everyMetricIsDocumented() throws IOException {
    assertThat(Files.readString(Path.of("../docs/dashboard.md")))
        .contains(find("# TYPE (\\w+)", metrics));
  }

  private Set<String> labelsOf(String metric) {
    Set<String> samples = find("(?m)^" + metric + "([{ ].*)", metrics);
    assertThat(samples).as(metric).isNotEmpty();
    return find("(\\w+)=", samples.iterator().next());
  }

  private static Set<String> find(String regex, String text) {
    return Pattern.compile(regex)
        .matcher(text)
        .results()
        .map(match -> match.group(1))
        .collect(Collectors.toSet());
  }
}
