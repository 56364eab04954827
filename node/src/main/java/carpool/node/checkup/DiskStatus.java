package carpool.node.checkup;

import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.PropertyNamingStrategies.SnakeCaseStrategy;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import java.util.Locale;

/**
 * How one of a node's data folders is doing, or a subfolder that is on another file system.
 *
 * @param inUse whether the node reads and writes there. It does in its last folder, whatever fails.
 * @param problem null if the state is {@code OK} or {@code FULL}
 */
@JsonNaming(SnakeCaseStrategy.class)
public record DiskStatus(
    String path, State state, boolean inUse, long freeBytes, long totalBytes, String problem) {
  public enum State {
    OK,
    FULL,
    FAILED,
    /** It does not answer. */
    HUNG,
    /** It works, and the node is about to use it, or to use it again. */
    WAITING;

    @JsonValue
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** One clause that begins with the path. */
  public String describe() {
    return switch (state) {
      case OK, FULL -> path + " is " + state;
      case FAILED -> path + " has failed: " + problem;
      case HUNG, WAITING -> path + " " + problem;
    };
  }
}
