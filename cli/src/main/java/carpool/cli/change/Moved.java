package carpool.cli.change;

import carpool.cli.text.Units;
import com.fasterxml.jackson.databind.PropertyNamingStrategies.SnakeCaseStrategy;
import com.fasterxml.jackson.databind.annotation.JsonNaming;

/**
 * What one run of {@code add}, {@code drain} or {@code replace} did.
 *
 * @param linkBytes what the moves put on the link
 */
@JsonNaming(SnakeCaseStrategy.class)
public record Moved(String outcome, int movedFiles, long movedBytes, long linkBytes) {
  public String toText() {
    return outcome
        + (movedFiles == 0
            ? " Nothing was moved."
            : " Moved %s in %s files, with %s on the link."
                .formatted(
                    Units.bytes(movedBytes), Units.count(movedFiles), Units.bytes(linkBytes)));
  }
}
