package carpool.node.store;

import carpool.link.Digest;
import carpool.link.RefusedException;
import carpool.link.UnreachableException;
import carpool.metadata.spec.StoredFile;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Blocking questions to other nodes, for one pass of background work. A failure is a no, and a node
 * that was silent once is not waited for again. Thread-safe.
 */
public final class Peers {
  private static final Logger LOG = LoggerFactory.getLogger(Peers.class);

  private final StoreClient client;
  private final Set<Integer> silent = ConcurrentHashMap.newKeySet();

  public Peers(StoreClient client) {
    this.client = client;
  }

  /** Asks them all at once. A node serves its blobs before it is a member. */
  public Set<Integer> answering(Set<Integer> nodes) {
    return stats(nodes).keySet();
  }

  /** Of those that answer. */
  public Map<Integer, StoreStats> stats(Set<Integer> nodes) {
    Map<Integer, CompletableFuture<StoreStats>> answers = new HashMap<>();
    nodes.forEach(node -> answers.put(node, client.stats(node)));
    return nodes.stream()
        .filter(node -> yes(node, answers.get(node).thenApply(stats -> true)))
        .collect(Collectors.toMap(node -> node, node -> answers.get(node).join()));
  }

  public boolean holdsIntact(int node, Digest digest) {
    return !silent.contains(node) && yes(node, client.verify(node, digest));
  }

  /** Whether the node now has a verified, synced copy. */
  public boolean copy(int node, StoredFile file) {
    return !silent.contains(node) && yes(node, client.copy(node, file).thenApply(bytes -> true));
  }

  private boolean yes(int node, CompletableFuture<Boolean> answer) {
    try {
      return Answers.await(answer);
    } catch (UnreachableException e) {
      silent.add(node);
    } catch (RefusedException e) {
      LOG.warn("node {} refused: {}", node, e.getMessage());
    }
    return false;
  }
}
