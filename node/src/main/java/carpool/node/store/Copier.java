package carpool.node.store;

import carpool.link.Calls;
import carpool.link.Digest;
import carpool.link.Meter;
import carpool.link.RefusedException;
import carpool.metadata.spec.StoredFile;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Brings blobs from other nodes into this node's store. Thread-safe. */
public final class Copier {
  private final int self;
  private final BlobStore store;
  private final Fetcher fetcher;
  private final Meter fetched = new Meter();
  private final Map<Digest, CompletableFuture<Void>> underWay = new ConcurrentHashMap<>();

  public Copier(int self, BlobStore store, Calls calls) {
    this.self = self;
    this.store = store;
    this.fetcher = new Fetcher(calls);
  }

  /**
   * Blocks until the store has an intact, durable copy. Callers who want the same blob take turns,
   * so it crosses the link once.
   *
   * @return the bytes that this put on the link
   * @throws RefusedException as {@link StoreClient#copy} is refused
   */
  public long copy(StoredFile file) throws IOException {
    CompletableFuture<Void> mine = new CompletableFuture<>();
    CompletableFuture<Void> earlier = underWay.put(file.digest(), mine);
    try {
      if (earlier != null) {
        earlier.join();
      }
      return store.confirm(file.digest(), BlobStore.Claimant.ANY) ? 0 : fetch(file);
    } finally {
      underWay.remove(file.digest(), mine);
      mine.complete(null);
    }
  }

  /** All that copying has put on the link so far. */
  public long fetchedBytes() {
    return fetched.bytes();
  }

  private long fetch(StoredFile file) throws IOException {
    Meter meter = new Meter(fetched);
    StoredFile elsewhere =
        file.withHolders(file.holders().stream().filter(node -> node != self).distinct().toList());
    try (BlobStore.Draft draft = store.draft(file.digest(), file.bytes())) {
      fetcher.fetch(elsewhere, draft.path(), meter);
      draft.install(BlobStore.Claimant.ANY);
    }
    return meter.bytes();
  }
}
