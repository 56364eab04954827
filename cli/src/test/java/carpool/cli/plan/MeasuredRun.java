package carpool.cli.plan;

import carpool.cli.host.LinkRate;
import carpool.cli.setup.Sizes;
import carpool.coding.Pods;
import carpool.metadata.common.Json;
import carpool.planner.Calibration;
import carpool.planner.Forecast;
import carpool.planner.Hardware;
import carpool.planner.Machine;
import carpool.planner.Network;
import carpool.planner.Plan;
import carpool.planner.Setting;
import carpool.planner.Workload;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A line of benchmarks/results.jsonl that the planner can be held to.
 *
 * @param line counted from 1
 */
record MeasuredRun(int line, JsonNode json, Workload workload) {
  /** The benchmarks' host has fewer cores than its nodes claim. */
  private static final int HOST_CORES = 32;

  /** These planned the night's jobs otherwise, so its sizes were not the same. */
  private static final Set<String> EARLY_COMMITS = Set.of("124871c", "c788d47");

  private static final Map<String, Double> ROWS_OF_SIZES =
      Map.of("night", 10e6, "night-no-share", 10e6, "terasort", 2e6);

  /** Carpool's runs without faults, of a workload that is in benchmarks/sizes. */
  static List<MeasuredRun> readAll(Path benchmarks) throws IOException {
    Map<String, Workload> sizes = new HashMap<>();
    ROWS_OF_SIZES
        .keySet()
        .forEach(
            name -> sizes.put(name, Sizes.read(benchmarks.resolve("sizes/" + name + ".toml"))));
    List<MeasuredRun> runs = new ArrayList<>();
    List<String> lines = Files.readAllLines(benchmarks.resolve("results.jsonl"));
    for (int line = 1; line <= lines.size(); line++) {
      JsonNode json = Json.MAPPER.readTree(lines.get(line - 1));
      String name = workloadName(json);
      if (json.path("engine").asText().equals("carpool")
          && sizes.containsKey(name)
          && json.has("link_bytes")
          && !json.has("fault")
          && !EARLY_COMMITS.contains(json.path("commit").asText())) {
        double scale = json.get("rows").asDouble() / ROWS_OF_SIZES.get(name);
        runs.add(new MeasuredRun(line, json, sizes.get(name).scaled(scale)));
      }
    }
    return runs;
  }

  private static String workloadName(JsonNode json) {
    return Path.of(json.path("workload").asText()).getFileName()
        + (json.has("no_share") ? "-no-share" : "");
  }

  /** Runs with the same description are repeats of each other. */
  String description() {
    return "%s, %sM rows, %s, %s, r=%s"
        .formatted(
            workloadName(json),
            json.get("rows").asLong() / 1_000_000,
            json.get("nodes").asText(),
            hasLinkRate() ? json.get("link").asText() + " Mbit/s" : "unlimited",
            json.get("coding").asText());
  }

  /** On an unlimited link the driver decides by a rate that was not recorded. */
  boolean hasLinkRate() {
    return json.get("link").asInt() > 0;
  }

  /** Whether its link was changed under a running pool, which misled the driver. */
  boolean isFlawed() {
    return json.has("warm");
  }

  Plan.Night predict(Calibration calibration) {
    List<Machine> nodes = new ArrayList<>();
    String[] counts = json.get("nodes").asText().split(",");
    for (int size = 0; size < counts.length; size++) {
      Machine roomy = new Machine("class" + size, "host", 1 << size, 1L << 40, 1L << 50);
      nodes.addAll(Collections.nCopies(Integer.parseInt(counts[size]), roomy));
    }
    double link = new LinkRate(json.get("link").asInt()).bytesPerSecond();
    Hardware hardware =
        new Hardware(nodes, new Network(link, true), json.path("host_cores").asInt(HOST_CORES), 1);
    int coding = json.get("coding").asInt(Setting.AUTO);
    int copies = json.path("copies").asInt(coding == Setting.AUTO ? Setting.MAX_COPIES : coding);
    Setting setting = new Setting(Math.max(Setting.MIN_COPIES, copies), coding);
    int[] podOf = hardware.divide(json.path("pods").asInt(Pods.usualCount(nodes.size())));
    return Forecast.of(hardware, workload, podOf, setting, calibration).night();
  }

  /** Predicted over measured, less 1; NaN if that figure was not measured. */
  double error(String figure, double predicted) {
    return predicted / json.path(figure).asDouble(Double.NaN) - 1;
  }
}
