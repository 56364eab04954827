package carpool.spark.columnar.chunk;

import java.io.Closeable;
import java.io.IOException;

/** Gives the groups of a chunk in turn. */
interface GroupSource extends Closeable {
  /**
   * The bytes of each of the next group's ranges, with null for a column that was not read. Returns
   * null after the last group, and is not asked again.
   */
  byte[][] next() throws IOException;
}
