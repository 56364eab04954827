package carpool.pool;

import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;

/** Which nights a client is waiting for, or fetching an output of. Thread-safe. */
final class Claims {
  private static final String SEPARATOR = "@";
  private static final long LOOK_MILLIS = 50;

  private final Session session;
  private final Documents documents;
  private final Watches watches;

  Claims(Session session, Documents documents, Watches watches) {
    this.session = session;
    this.documents = documents;
    this.watches = watches;
  }

  /** Holds from its return until it is closed, whenever this process is heard from. */
  Subscription claim(String night) {
    String path = Paths.of(Paths.CLAIMS, night + SEPARATOR + UUID.randomUUID());
    Presence presence = Presence.establish(session, documents, watches, path);
    Subscription answering = watches.on(path).subscribe(() -> answer(path));
    return () -> {
      answering.close();
      presence.close();
    };
  }

  /**
   * Asks the clients of these nights whether they are alive. A question makes the version of a
   * claim odd, and its client answers by making it even again.
   *
   * @return the nights whose claims have lapsed without an answer
   */
  Set<String> lost(Set<String> nights) throws InterruptedException {
    Set<String> silent = new HashSet<>(nights);
    Map<String, Integer> questions = new HashMap<>();
    long end = System.nanoTime() + timeToLapse().toNanos();
    while (true) {
      session.sync();
      Set<String> claimed = new HashSet<>();
      for (String path : session.children(Paths.CLAIMS)) {
        Stat claim = silent.contains(nightOf(path)) ? session.stat(path) : null;
        if (claim == null) {
          continue;
        }
        claimed.add(nightOf(path));
        int question = questions.computeIfAbsent(path, it -> claim.getVersion() | 1);
        if (claim.getVersion() > question) {
          silent.remove(nightOf(path));
        } else if (claim.getVersion() < question) {
          touch(path, claim);
        }
      }
      if (Collections.disjoint(claimed, silent) || System.nanoTime() - end >= 0) {
        silent.removeAll(claimed);
        return silent;
      }
      Thread.sleep(LOOK_MILLIS);
    }
  }

  private void answer(String path) {
    Stat claim = session.stat(path);
    if (claim != null && claim.getVersion() % 2 == 1) {
      touch(path, claim);
    }
  }

  private void touch(String path, Stat claim) {
    session.tryWrite(List.of(session.set(path, new byte[0], claim.getVersion())));
  }

  /** Twice the time for which the claim of a killed process lasts. */
  private Duration timeToLapse() {
    return Duration.ofMillis(2L * session.retrying(ZooKeeper::getSessionTimeout));
  }

  /** Their ids. A night may be claimed before it is submitted. */
  List<String> nights() {
    session.sync();
    return session.children(Paths.CLAIMS).stream().map(Claims::nightOf).toList();
  }

  private static String nightOf(String path) {
    String claim = Paths.nameOf(path);
    return claim.substring(0, claim.lastIndexOf(SEPARATOR));
  }
}
