package carpool.metadata.journal;

import carpool.metadata.client.Document;
import carpool.metadata.client.Documents;
import carpool.metadata.common.ZnodePaths;
import java.util.Collection;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;

/**
 * What {@code up --accept-catalog} does to the jobs. An accepted catalog may be a backup, and the
 * nodes cannot tell if their folders went back with it. So the first node that accepts it fails all
 * unfinished programs, which may have run since. The other nodes then accept it without failing the
 * programs that were submitted in between.
 */
public final class CatalogAcceptance {
  /** The nodes that have not joined since the catalog was last accepted. */
  record Awaited(Set<Integer> nodes) {}

  private final Journal journal;
  private final Documents documents;

  CatalogAcceptance(Journal journal, Documents documents) {
    this.journal = journal;
    this.documents = documents;
  }

  /**
   * A node that is not awaited has joined since the last acceptance, so this is a new one.
   *
   * @param all the pool's nodes
   */
  public void accept(int node, Collection<Integer> all) {
    if (!nodesIn(read()).contains(node)) {
      journal.failUnfinishedPrograms();
    }
    stopAwaiting(node, awaited -> awaited.contains(node) ? awaited : Set.copyOf(all));
  }

  /** For a node that is a member of the pool, and so has nothing left to accept. */
  public void noteJoined(int node) {
    if (nodesIn(read()).contains(node)) {
      stopAwaiting(node, awaited -> awaited);
    }
  }

  private void stopAwaiting(int node, UnaryOperator<Set<Integer>> change) {
    documents.transact(
        null,
        transaction -> {
          Document<Awaited> document = read();
          Set<Integer> nodes = new TreeSet<>(change.apply(nodesIn(document)));
          nodes.remove(node);
          return transaction.put(document, new Awaited(nodes));
        });
  }

  private Document<Awaited> read() {
    return documents.read(ZnodePaths.ACCEPTANCE, Awaited.class);
  }

  private static Set<Integer> nodesIn(Document<Awaited> document) {
    return document.optional().map(Awaited::nodes).orElse(Set.of());
  }
}
