package carpool.node.repair;

import carpool.link.Digest;
import carpool.link.RefusedException;
import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.PoolSpec;
import carpool.metadata.spec.StoredFile;
import carpool.node.store.BlobStore;
import carpool.node.store.Copier;
import carpool.node.store.Peers;
import carpool.node.store.StoreClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fetches the blobs that this node is recorded as holding, and lacks or has found corrupt. */
public final class LocalRepair {
  private static final Logger LOG = LoggerFactory.getLogger(LocalRepair.class);

  /**
   * @param awaited the other holders of missing blobs that may yet be had, because a holder did not
   *     answer or fell silent during the fetch
   * @param unstorable the missing blobs that this node's own disk refused, being full or broken
   */
  record Outcome(int mended, int missing, Set<Integer> awaited, Set<Digest> unstorable) {}

  private final NodeSpec self;
  private final Supplier<PoolSpec> pool;
  private final BlobStore store;
  private final Copier copier;
  private final StoreClient client;
  private final ExecutorService threads;
  private volatile List<StoredFile> duties = List.of();

  public LocalRepair(
      Supplier<PoolSpec> pool,
      NodeSpec self,
      BlobStore store,
      Copier copier,
      StoreClient client,
      ExecutorService threads) {
    this.self = self;
    this.pool = pool;
    this.store = store;
    this.copier = copier;
    this.client = client;
    this.threads = threads;
  }

  /** Of the files last given to {@link #mend}. */
  public int missingCopies() {
    return missing().size();
  }

  /** Tries once for each of the files that name this node as a holder. */
  Outcome mend(List<StoredFile> files) throws InterruptedException {
    Set<Digest> seen = new HashSet<>();
    duties =
        files.stream()
            .filter(f -> f.holders().contains(self.id()) && seen.add(f.digest()))
            // A file with two holders is down to its last copy while this node lacks it.
            .sorted(Comparator.comparing(file -> file.holders().size()))
            .toList();
    List<StoredFile> wanted = missing();
    if (wanted.isEmpty()) {
      return new Outcome(0, 0, Set.of(), Set.of());
    }
    // The pod's holders come first. Others are asked only for what those lack: the pod may have
    // hundreds of nodes, and other pods hundreds of holders.
    Set<Integer> nearby = new HashSet<>();
    wanted.forEach(file -> nearby.addAll(file.holders()));
    nearby.retainAll(Set.copyOf(pod()));
    Set<Integer> answering = new HashSet<>(new Peers(client).answering(nearby));
    Set<Digest> unstorable = ConcurrentHashMap.newKeySet();
    Set<Digest> interrupted = ConcurrentHashMap.newKeySet();
    threads.invokeAll(
        wanted.stream()
            .map(file -> fetching(file, answering, false, unstorable, interrupted))
            .toList());
    Set<Integer> elsewhere = new HashSet<>();
    missing().forEach(file -> elsewhere.addAll(file.holders()));
    if (!elsewhere.isEmpty()) {
      elsewhere.addAll(pod());
    }
    elsewhere.removeAll(nearby);
    answering.addAll(new Peers(client).answering(elsewhere));
    threads.invokeAll(
        missing().stream()
            .map(file -> fetching(file, answering, true, unstorable, interrupted))
            .toList());
    List<StoredFile> left = missing();
    int mended = Math.max(0, wanted.size() - left.size());
    LOG.info("fetched {} missing blobs, and {} are still missing", mended, left.size());
    unstorable.removeIf(store::has);
    Set<Integer> awaited = new HashSet<>();
    for (StoredFile file : left) {
      if (!unstorable.contains(file.digest())) {
        file.holders().stream()
            .filter(holder -> interrupted.contains(file.digest()) || !answering.contains(holder))
            .forEach(awaited::add);
      }
    }
    awaited.remove(self.id());
    return new Outcome(mended, left.size(), awaited, unstorable);
  }

  private List<Integer> pod() {
    return pool.get().nodesOf(self.pod()).stream().map(NodeSpec::id).toList();
  }

  private List<StoredFile> missing() {
    return duties.stream().filter(file -> !store.has(file.digest())).toList();
  }

  /**
   * Holders come first, in turns. As a last resort, a neighbour may have a copy that it borrowed.
   */
  private Callable<Void> fetching(
      StoredFile file,
      Set<Integer> answering,
      boolean lastResort,
      Set<Digest> unstorable,
      Set<Digest> interrupted) {
    List<Integer> holders = new ArrayList<>(file.holders());
    Collections.shuffle(holders);
    List<Integer> sources =
        Stream.concat(holders.stream(), pod().stream().filter(node -> lastResort))
            .filter(answering::contains)
            .toList();
    return () -> {
      try {
        copier.copy(file.withHolders(sources));
      } catch (RefusedException | IOException e) {
        if (!(e instanceof RefusedException refused && refused.code() == StoreClient.GONE)) {
          unstorable.add(file.digest());
        } else if (e.getSuppressed().length > 0) {
          interrupted.add(file.digest());
        }
        if (lastResort) {
          LOG.warn("cannot mend blob {}: {}", file.digest(), e.getMessage());
        }
      }
      return null;
    };
  }
}
