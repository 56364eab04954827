package carpool.cli.doctor;

import carpool.metadata.spec.NodeSpec;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Collection;
import java.util.List;

/**
 * One thing that the doctor saw.
 *
 * @param check names the kind of test, for programs
 * @param nodes those that it is about; empty if all is well or it is about the whole pool
 * @param advice what follows from it and what to do; empty if all is well
 */
public record Finding(String check, Level level, String found, List<String> nodes, String advice) {
  /** A warning costs time or safety. A problem stops jobs, or some nodes' part in them. */
  public enum Level {
    @JsonProperty("ok")
    OK,
    @JsonProperty("warning")
    WARNING,
    @JsonProperty("problem")
    PROBLEM
  }

  static Finding ok(String check, String found) {
    return new Finding(check, Level.OK, found, List.of(), "");
  }

  static Finding warning(String check, String found, Collection<NodeSpec> nodes, String advice) {
    return new Finding(check, Level.WARNING, found, names(nodes), advice);
  }

  static Finding problem(String check, String found, Collection<NodeSpec> nodes, String advice) {
    return new Finding(check, Level.PROBLEM, found, names(nodes), advice);
  }

  /** This if no node is concerned, or else a warning of the same figures. */
  Finding unless(Collection<NodeSpec> concerned, String advice) {
    return unless(concerned, found, advice);
  }

  /** This if no node is concerned, or else a warning that says what was found instead. */
  Finding unless(Collection<NodeSpec> concerned, String instead, String advice) {
    return concerned.isEmpty() ? this : warning(check, instead, concerned, advice);
  }

  private static List<String> names(Collection<NodeSpec> nodes) {
    return nodes.stream().map(NodeSpec::name).distinct().toList();
  }
}
