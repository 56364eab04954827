package carpool.metadata.jobs;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What a run chose that shapes its output's bytes. This is part of a recorded plan's format.
 *
 * @param engine names the version of Spark, and of all in Carpool that shapes the bytes
 * @param partitions of each shuffle, unless the job or its range bounds say otherwise
 * @param rangeBounds of each sort. A partition takes the keys above one bound, up to the next.
 * @param skewSplits of each join with a SKEW hint: the hashes of the keys that were spread over
 *     several partitions
 */
public record PlanChoices(
    String engine, int partitions, List<Choice> rangeBounds, List<Choice> skewSplits) {

  /**
   * @param stage says to a reader where it was made
   * @param values as text. A long one is cut short.
   */
  public record Choice(String stage, List<String> values) {
    public Choice {
      values = List.copyOf(values);
    }
  }

  public PlanChoices {
    rangeBounds = List.copyOf(rangeBounds);
    skewSplits = List.copyOf(skewSplits);
  }

  /** A stage has other names where jobs share their work, so only the values are compared. */
  public static boolean areSame(List<Choice> some, List<Choice> others) {
    return valuesOf(some).equals(valuesOf(others));
  }

  private static Set<List<String>> valuesOf(List<Choice> choices) {
    return choices.stream().map(Choice::values).collect(Collectors.toSet());
  }
}
