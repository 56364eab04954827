package org.apache.spark.launcher;

import java.util.List;

/** Spark's own parser of spark-submit's options, which only this package can extend. */
public abstract class OpenOptionParser extends SparkSubmitOptionParser {
  /**
   * Calls the {@code handle} methods with each option's long name.
   *
   * @throws IllegalArgumentException if an option lacks its value
   */
  protected final void read(List<String> words) {
    parse(words);
  }
}
