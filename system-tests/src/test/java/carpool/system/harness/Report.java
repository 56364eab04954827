package carpool.system.harness;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;

/** A night's figures, or one job's, from {@code report --json}. */
public record Report(JsonNode json) {
  public List<Report> jobs() {
    return json.required("jobs").valueStream().map(Report::new).toList();
  }

  public Report job(String name) {
    return jobs().stream().filter(job -> job.text("name").equals(name)).findAny().orElseThrow();
  }

  public long figure(String name) {
    return json.required(name).asLong();
  }

  public String text(String name) {
    return json.required(name).asText();
  }

  public double ratio(String figure, String toFigure) {
    return (double) figure(figure) / figure(toFigure);
  }
}
