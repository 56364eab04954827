package carpool.metadata.journal;

import carpool.metadata.client.Document;
import carpool.metadata.client.Documents;
import carpool.metadata.client.Session;
import carpool.metadata.common.WrongCatalogException;
import carpool.metadata.common.ZnodePaths;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.apache.zookeeper.data.Stat;

/**
 * What {@code up --accept-catalog} does to the jobs. An accepted catalog may be a backup, and the
 * nodes cannot tell if their folders went back with it. So the first node that accepts it fails all
 * unfinished programs, which may have run since. The other nodes then accept it without failing the
 * programs that were submitted in between.
 *
 * <p>A witness that finds a confirmed change missing <i>disputes</i> the catalog, since it may be
 * the only node that can tell. No command or driver uses it from then on, until it is accepted.
 */
public final class CatalogAcceptance {
  /**
   * @param nodes those that have not joined since the catalog was last accepted
   * @param stampVersions by node, as they were then. Empty if it was never accepted.
   * @param disputedBy a node's name, or null
   */
  record Awaited(Set<Integer> nodes, Map<Integer, Integer> stampVersions, String disputedBy) {
    Awaited {
      stampVersions = stampVersions == null ? Map.of() : Map.copyOf(stampVersions);
    }

    Awaited without(int node) {
      Set<Integer> rest = new TreeSet<>(nodes);
      rest.remove(node);
      return new Awaited(rest, stampVersions, disputedBy);
    }
  }

  private final Journal journal;
  private final Session session;
  private final Documents documents;

  CatalogAcceptance(Journal journal, Session session, Documents documents) {
    this.session = session;
    this.journal = journal;
    this.documents = documents;
  }

  /**
   * A node that is not awaited has joined since the last acceptance, so this is a new one.
   *
   * @param all the pool's nodes
   */
  public void accept(int node, Collection<Integer> all) {
    Predicate<Awaited> isNew = it -> !it.nodes().contains(node) || it.disputedBy() != null;
    if (isNew.test(awaitedIn(read()))) {
      journal.failUnfinishedPrograms();
    }
    update(now -> (isNew.test(now) ? acceptedNow(all) : now).without(node));
  }

  private Awaited acceptedNow(Collection<Integer> all) {
    Map<Integer, Integer> versions = new HashMap<>();
    all.forEach(node -> versions.put(node, stampVersionOf(node)));
    return new Awaited(Set.copyOf(all), versions, null);
  }

  /** It does nothing for a node that has been away since the operator accepted this catalog. */
  public void dispute(int node, String name) {
    update(
        now ->
            Objects.equals(now.stampVersions().get(node), stampVersionOf(node))
                ? now
                : new Awaited(now.nodes(), now.stampVersions(), name));
  }

  private int stampVersionOf(int node) {
    Stat stamp = session.stat(ZnodePaths.of(ZnodePaths.STAMPS, node));
    return stamp == null ? -1 : stamp.getVersion();
  }

  /**
   * @throws WrongCatalogException if a node has disputed the catalog
   */
  public void requireUndisputed() {
    String node = awaitedIn(read()).disputedBy();
    if (node != null) {
      throw WrongCatalogException.olderThanSeenBy(node);
    }
  }

  /** For a node that is a member of the pool, and so has nothing left to accept. */
  public void noteJoined(int node) {
    if (awaitedIn(read()).nodes().contains(node)) {
      update(now -> now.without(node));
    }
  }

  private void update(UnaryOperator<Awaited> change) {
    documents.transact(
        null,
        transaction -> {
          Document<Awaited> document = read();
          return transaction.put(document, change.apply(awaitedIn(document)));
        });
  }

  private Document<Awaited> read() {
    return documents.read(ZnodePaths.ACCEPTANCE, Awaited.class);
  }

  private static Awaited awaitedIn(Document<Awaited> document) {
    return document.optional().orElse(new Awaited(Set.of(), null, null));
  }
}
