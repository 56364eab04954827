package carpool.node.store;

import java.time.Duration;

/**
 * How long a node's background work waits before it acts.
 *
 * @param lastCopy before replacing a gone holder of a blob that one more failure would lose
 * @param spareCopy before replacing any other gone holder: machines reboot in less
 * @param garbage how long a blob must be seen unreferenced before it is collected
 * @param catchUp how long a starting node waits for holders that do not answer
 * @param review between readings of the catalog and the journal, when nothing prompts one
 * @param scrub between one scrub of all blobs and the next
 */
public record Timeouts(
    Duration lastCopy,
    Duration spareCopy,
    Duration garbage,
    Duration catchUp,
    Duration review,
    Duration scrub) {
  public static final Timeouts DEFAULT =
      new Timeouts(
          Duration.ofSeconds(10),
          Duration.ofMinutes(5),
          Duration.ofSeconds(10),
          Duration.ofSeconds(8),
          Duration.ofMinutes(1),
          Duration.ofSeconds(30));
}
