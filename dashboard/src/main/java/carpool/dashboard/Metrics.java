package carpool.dashboard;

import carpool.dashboard.Snapshot.Health;
import carpool.metadata.jobs.JobRecord;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Function;

/** A snapshot in Prometheus's text format. */
final class Metrics {
  static final String CONTENT_TYPE = "text/plain; version=0.0.4";

  private final StringBuilder text = new StringBuilder();
  private String family;

  private Metrics() {}

  static String of(Snapshot snapshot) {
    Metrics metrics = new Metrics();
    metrics.gauge("quorum", "Whether ZooKeeper answers.").sample(flag(snapshot.quorum()));
    metrics.gauge("pod_has_driver", "Whether the pod has a driver.");
    snapshot.pods().forEach(pod -> metrics.sample(flag(pod.driver() != null), "pod", pod.id()));
    if (snapshot.night() != null) {
      metrics.night(snapshot.night());
      metrics.jobs(snapshot.jobs());
    }
    metrics.nodes(snapshot.nodes());
    return metrics.text.toString();
  }

  private void night(DeadlineForecast night) {
    gauge("night_running", "Whether the night has unfinished jobs.");
    sample(flag(!night.finished()));
    gauge("night_progress_ratio", "The part of the night's work that is done.");
    sample(night.progress());
    gauge("night_late", "Whether the night missed its deadline, or is expected to.");
    sample(flag(night.verdict() == DeadlineForecast.Verdict.LATE));
    moment("night_submitted", "When the night was submitted.", night.submittedMillis());
    moment("night_deadline", "The night's deadline.", night.deadlineMillis());
    moment("night_finish", "When the night ended, or is expected to.", night.finishMillis());
  }

  private void jobs(List<Snapshot.Job> jobs) {
    gauge("night_jobs", "The night's jobs in each state.");
    for (JobRecord.State each : JobRecord.State.values()) {
      String state = each.word();
      sample(jobs.stream().filter(job -> job.state().equals(state)).count(), "state", state);
    }
    // Prometheus keeps the label `job` for itself.
    gauge("job_progress_ratio", "The part of the job's work that is done.");
    jobs.stream()
        .filter(job -> job.progress() != null)
        .forEach(job -> sample(job.progress(), "name", job.name()));
    gauge("job_shuffle_bytes", "What a finished job's shuffles cost, by each of three figures.");
    for (Snapshot.Job job : jobs) {
      sample(job.measuredBytes(), "name", job.name(), "figure", "measured");
      sample(job.computedBytes(), "name", job.name(), "figure", "computed");
      sample(job.uncodedBytes(), "name", job.name(), "figure", "uncoded");
    }
    gauge("job_output_copy_bytes", "What the second copy of a finished job's output cost.");
    jobs.forEach(job -> sample(job.copyBytes(), "name", job.name()));
  }

  private void nodes(List<Snapshot.Node> nodes) {
    perNode("up", "Whether the node runs.", nodes, node -> flag(node.health() != Health.DOWN));
    perNode(
        "lagging",
        "Whether the node holds its pod back.",
        nodes,
        node -> flag(node.health() == Health.LAGGING));
    perNode("disk_bytes", "The disk that it may use.", nodes, Snapshot.Node::diskBytes);
    perNode("memory_bytes", "The memory that it may use.", nodes, Snapshot.Node::memoryBytes);
    if (nodes.stream().anyMatch(node -> node.rack() != null)) {
      gauge("node_rack", "Always 1. Its labels say which rack the node is in.");
      nodes.forEach(node -> sample(1, "node", node.name(), "pod", node.pod(), "rack", node.rack()));
    }
    List<Snapshot.Node> heard = nodes.stream().filter(node -> node.vitals() != null).toList();
    perNode("disk_used_bytes", "The disk that it uses.", heard, node -> node.vitals().diskBytes());
    perNode(
        "memory_used_bytes",
        "The resident memory of its processes.",
        heard,
        node -> node.vitals().memoryBytes());
    perNode(
        "missing_copies",
        "The blobs that it should hold and lacks.",
        heard,
        node -> node.vitals().missingCopies());
    begin("link_bytes_total", "counter", "What the node put on the link, by kind.");
    for (Snapshot.Node node : heard) {
      LinkUse link = node.vitals().link();
      sample(link.frames(), "node", node.name(), "pod", node.pod(), "kind", "frames");
      sample(link.pulls(), "node", node.name(), "pod", node.pod(), "kind", "pulls");
      sample(link.copies(), "node", node.name(), "pod", node.pod(), "kind", "copies");
    }
  }

  private void perNode(
      String name, String help, List<Snapshot.Node> nodes, Function<Snapshot.Node, Number> value) {
    gauge("node_" + name, help);
    for (Snapshot.Node node : nodes) {
      sample(value.apply(node), "node", node.name(), "pod", node.pod(), "class", node.nodeClass());
    }
  }

  private void moment(String name, String help, Long millisOrNull) {
    if (millisOrNull != null) {
      gauge(name + "_timestamp_seconds", help).sample(millisOrNull / 1000);
    }
  }

  private Metrics gauge(String name, String help) {
    return begin(name, "gauge", help);
  }

  private Metrics begin(String name, String type, String help) {
    family = "carpool_" + name;
    text.append("# HELP %s %s\n# TYPE %s %s\n".formatted(family, help, family, type));
    return this;
  }

  /** Of the family that was begun last. The labels' names and values alternate. */
  private void sample(Number value, Object... labels) {
    StringJoiner joined = new StringJoiner(",", "{", "}").setEmptyValue("");
    for (int i = 0; i < labels.length; i += 2) {
      String escaped =
          labels[i + 1].toString().replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n");
      joined.add(labels[i] + "=\"" + escaped + "\"");
    }
    text.append(family).append(joined).append(' ').append(value).append('\n');
  }

  private static int flag(boolean holds) {
    return holds ? 1 : 0;
  }
}
