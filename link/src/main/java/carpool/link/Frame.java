package carpool.link;

import java.util.List;

/** A payload on its way, and how often it has been sent. */
record Frame(Progress progress, List<Integer> receivers, byte[] payload, int attempts) {
  Frame afterAttempt() {
    return new Frame(progress, receivers, payload, attempts + 1);
  }
}
