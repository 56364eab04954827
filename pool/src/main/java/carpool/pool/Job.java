package carpool.pool;

import java.util.Objects;

/** What an analyst asked for. {@code kind} says how to read {@code text}. */
public record Job(String name, String kind, String text) {
  public static final String SQL = "sql";

  public Job {
    Names.job(name);
    Objects.requireNonNull(kind);
    Objects.requireNonNull(text);
  }
}
