package carpool.metadata.metrics;

import java.io.Serializable;

/**
 * How much of their partitions' runs tasks have read.
 *
 * @param taken by all the tasks together
 * @param fromFiles what they read from files. The rest was in memory, where a sweep had left it.
 */
public record RunBytes(long taken, long fromFiles) implements Serializable {
  public static final RunBytes NONE = new RunBytes(0, 0);

  public RunBytes plus(RunBytes other) {
    return new RunBytes(taken + other.taken, fromFiles + other.fromFiles);
  }
}
