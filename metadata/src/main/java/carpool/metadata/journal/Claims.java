package carpool.metadata.journal;

import carpool.metadata.client.Documents;
import carpool.metadata.client.Presence;
import carpool.metadata.client.Session;
import carpool.metadata.client.Watches;
import carpool.metadata.common.Subscription;
import carpool.metadata.common.ZnodePaths;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/** Which nights a client is waiting for, or fetching an output of. Thread-safe. */
final class Claims {
  private static final String SEPARATOR = "@";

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
    String path = ZnodePaths.of(ZnodePaths.CLAIMS, night + SEPARATOR + UUID.randomUUID());
    Presence presence = Presence.establish(session, documents, watches, path);
    return presence::close;
  }

  /** Empty if another client claims the same. Of two that try at once, at most one succeeds. */
  Optional<Subscription> claimAlone(String name) {
    Subscription claim = claim(name);
    if (Collections.frequency(nights(), name) == 1) {
      return Optional.of(claim);
    }
    claim.close();
    return Optional.empty();
  }

  /** Their ids. A night may be claimed before it is submitted. */
  List<String> nights() {
    session.sync();
    return session.children(ZnodePaths.CLAIMS).stream().map(Claims::nightOf).toList();
  }

  private static String nightOf(String path) {
    String claim = ZnodePaths.nameOf(path);
    return claim.substring(0, claim.lastIndexOf(SEPARATOR));
  }
}
