package carpool.system.harness;

import com.fasterxml.jackson.databind.JsonNode;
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

  public String rack() {
    return json.required("rack").asText();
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

  public void resume() {
    signal("CONT");
  }

  /** Zombies do not count: a container may have no process that reaps them. */
  public boolean hasProcesses() {
    return Outcome.of(List.of("ps", "-e", "-o", "pgid=,stat="), Map.of())
        .succeeds()
        .out()
        .lines()
        .anyMatch(line -> line.strip().matches(pgid() + " +[^Z].*"));
  }

  private void signal(String signal) {
    if (pgid() <= 1) {
      throw new IllegalStateException(name() + " has no process group to signal");
    }
    Outcome.of(List.of("bash", "-c", "kill -" + signal + " -- -" + pgid()), Map.of()).succeeds();
  }
}
