package carpool.spark.scratch;

import java.io.IOException;

/**
 * A temporary file did not give back what was written to it. That is the node's fault, also in a
 * program's task. It must not be an {@code EOFException}, which Spark takes for the end of a spill.
 */
public final class DamagedFileException extends IOException {
  private static final long serialVersionUID = 1;

  public DamagedFileException(String what) {
    super("a temporary file was damaged on the disk: " + what);
  }
}
