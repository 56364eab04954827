package carpool.metadata.jobs;

import carpool.metadata.common.UserError;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One {@code --redo} or {@code --done}: what a user says about writes that are in doubt.
 *
 * @param statement the number of a script's interrupted statement, from 1, or {@link #WHOLE_JOB}
 * @param done whether the writes stand. Otherwise they are to be made again.
 * @param ordinal tells it from the earlier verdicts of its kind in the same run, from 1. A
 *     scheduler may send the same command again after another failure, which nobody has looked at.
 */
public record Verdict(int statement, boolean done, int ordinal) {
  public static final int WHOLE_JOB = 0;

  private static final Pattern SYNTAX =
      Pattern.compile("([^:]+)(?::(?:all|([1-9]\\d{0,8}))(?:\\.([1-9]\\d{0,8}))?)?");

  public Verdict(int statement, boolean done) {
    this(statement, done, 1);
  }

  /** Reads an option's value, and gives the job that it names too. */
  public static Map.Entry<String, Verdict> parse(String text, boolean done) {
    Matcher parts = SYNTAX.matcher(text);
    if (!parts.matches()) {
      throw new UserError(
          "'%s' names no job or statement. Write billing for a job, or billing:7 for a script's statement."
              .formatted(text));
    }
    int statement = parts.group(2) == null ? WHOLE_JOB : Integer.parseInt(parts.group(2));
    int ordinal = parts.group(3) == null ? 1 : Integer.parseInt(parts.group(3));
    return Map.entry(parts.group(1), new Verdict(statement, done, ordinal));
  }

  public boolean concernsWholeJob() {
    return statement == WHOLE_JOB;
  }

  /** As a user writes it, such as {@code --redo billing:7.2}. */
  public String asOption(String job) {
    String part = ":" + (concernsWholeJob() ? "all" : statement);
    return (done ? "--done " : "--redo ")
        + job
        + (ordinal > 1 ? part + "." + ordinal : concernsWholeJob() ? "" : part);
  }
}
