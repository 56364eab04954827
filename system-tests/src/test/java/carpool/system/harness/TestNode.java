package carpool.system.harness;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** A node as {@code status --json} showed it, and the faults that can strike it. */
public record TestNode(JsonNode json) {
  public String name() {
    return json.required("name").asText();
  }

  public String state() {
    return json.required("state").asText();
  }

  public long pgid() {
    return json.required("pgid").asLong();
  }

  public int pod() {
    return json.required("pod").asInt();
  }

  /** Whether a task is writing an output file there. */
  public boolean isReducing() {
    FileTree scratch = folder().resolve("scratch");
    return scratch.files().stream().anyMatch(f -> f.getFileName().toString().startsWith("part-"));
  }

  public boolean isKeeper() {
    return json.required("keeper").asBoolean();
  }

  public boolean runsDriver() {
    return json.required("driver").asBoolean();
  }

  public FileTree folder() {
    return new FileTree(Path.of(json.required("dir").asText()));
  }

  /** Returns once its processes are gone. */
  public void kill() {
    signal("KILL");
    Meanwhile.await(name() + " to end", () -> !hasProcesses());
  }

  public void pause() {
    signal("STOP");
  }

  /** Zombies do not count: a container may have no process that reaps them. */
  public boolean hasProcesses() {
    return Outcome.of(List.of("ps", "-e", "-o", "pgid=,stat="), Map.of())
        .succeeds()
        .out()
        .lines()
        .anyMatch(line -> line.strip().matches(pgid() + " +[^Z].*"));
  }

  /** Of all its processes. The protocol is an option of {@code ss}. */
  public List<InetSocketAddress> listeningPorts(String protocol) {
    List<String> pids =
        Outcome.of(List.of("pgrep", "-g", "" + pgid()), Map.of()).succeeds().out().lines().toList();
    return Outcome.of(List.of("ss", "-Hlnp", protocol), Map.of())
        .succeeds()
        .out()
        .lines()
        .filter(line -> pids.stream().anyMatch(pid -> line.contains("pid=" + pid + ",")))
        .map(line -> URI.create("any://" + line.split(" +")[3].replace("*", "127.0.0.1")))
        .map(local -> new InetSocketAddress(local.getHost(), local.getPort()))
        .toList();
  }

  private void signal(String signal) {
    if (pgid() <= 1) {
      throw new IllegalStateException(name() + " has no process group to signal");
    }
    Outcome.of(List.of("bash", "-c", "kill -" + signal + " -- -" + pgid()), Map.of()).succeeds();
  }
}
