package carpool.metadata.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;

/**
 * What is known of the rows that a program brought into a segment from outside its table. They may
 * have come from files that {@code load --append} is given later.
 *
 * @param partitions hashes of the values of the partitions that may have such rows, or null if any
 *     may
 * @param untracedAtMillis when the last rows were saved whose query does not show their files, as
 *     after a checkpoint. It is 0 if there are none.
 * @param cameThroughMemory whether some came from a checkpoint, an RDD or the program's own
 *     objects, which may have any file's rows with other values
 */
public record OutsideRows(
    List<Long> partitions,
    long untracedAtMillis,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean cameThroughMemory) {
  public static final OutsideRows NONE = new OutsideRows(List.of(), 0, false);

  /** Releases up to 0.4.0 recorded nothing, so their programs' rows may be from anywhere. */
  public static OutsideRows in(Segment segment) {
    if (!segment.isWrittenByProgram() || segment.rows() == 0) {
      return NONE;
    }
    boolean isRecorded = segment.load() != null && segment.load().outsideRows() != null;
    return isRecorded
        ? segment.load().outsideRows()
        : new OutsideRows(null, segment.loadedAtMillis(), false);
  }
}
