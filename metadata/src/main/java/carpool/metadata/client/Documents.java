package carpool.metadata.client;

import carpool.link.MalformedException;
import carpool.metadata.common.Envelope;
import carpool.metadata.common.Page;
import carpool.metadata.common.UnavailableException;
import carpool.metadata.common.ZnodePaths;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.apache.zookeeper.data.Stat;

/**
 * Values of any size in ZooKeeper, changed atomically and fetched only when they have changed.
 * Reads are as fresh as the server that we are connected to: see {@link Session#barrier}.
 */
public final class Documents {
  private static final Duration ABANDONED_AFTER = Duration.ofHours(6);

  private final Session session;
  private final Writer writer;
  private final Witnesses witnesses;
  private final PageCache pageCache;
  private Map<String, Document<?>> cache = new ConcurrentHashMap<>();
  private long cacheSessionId;

  public Documents(Session session, Writer writer, Witnesses witnesses) {
    this.witnesses = witnesses;
    this.session = session;
    this.writer = writer;
    pageCache = new PageCache(session);
  }

  public <T> Document<T> read(String path, Class<T> type) {
    return read(List.of(path), type).get(path);
  }

  /** By path. */
  public <T> Map<String, Document<T>> read(List<String> paths, Class<T> type) {
    Map<String, Document<?>> known = cache();
    Map<String, Stat> stats = session.stats(paths.stream().filter(known::containsKey).toList());
    Map<String, Integer> versions = new HashMap<>();
    for (String path : paths) {
      Stat stat = stats.get(path);
      versions.put(path, stat == null ? -1 : stat.getVersion());
    }
    return readExpecting(versions, type);
  }

  /** Asks ZooKeeper only for those that we don't have at the given version, and takes any. */
  public <T> Map<String, Document<T>> readExpecting(Map<String, Integer> versions, Class<T> type) {
    Map<String, Document<?>> known = cache();
    Map<String, Document<T>> documents = new HashMap<>();
    List<String> missing = new ArrayList<>();
    versions.forEach(
        (path, version) -> {
          Document<?> cached = known.get(path);
          if (cached != null && cached.version() == version) {
            documents.put(path, cached.as(type));
          } else {
            missing.add(path);
          }
        });
    documents.putAll(fetch(missing, type));
    return documents;
  }

  /** Like {@link #read(List, Class)}, but cheaper for documents that are known to have changed. */
  <T> Map<String, Document<T>> fetch(List<String> paths, Class<T> type) {
    Map<String, Document<?>> known = cache();
    Map<String, Document<T>> documents = new HashMap<>();
    session.nodes(paths).forEach((path, node) -> documents.put(path, open(path, node, type)));
    documents.values().forEach(document -> remember(known, document));
    return documents;
  }

  /**
   * Deletes a document's node and parts, without fetching them. Its versions would start afresh, so
   * this is only for raw bytes, which are never cached, or for a path that is never used again.
   */
  public void erase(Transaction transaction, String path) {
    Session.Node node = session.nodes(List.of(path)).get(path);
    if (node != null) {
      Envelope envelope = Envelope.parse(node.data());
      delete(transaction, new Document<>(path, null, -1, envelope.partPaths(), envelope.pages()));
    }
  }

  /** An {@link #erase} that applies only if the document is still as it was read. */
  public void eraseUnchanged(Transaction transaction, Document<?> document) {
    delete(transaction, document);
    transaction.touchFolderOf(document.path());
  }

  private void delete(Transaction transaction, Document<?> document) {
    transaction.add(session.delete(document.path(), document.version()));
    document.parts().forEach(part -> transaction.add(session.delete(part, -1)));
    for (String page : document.pages().values()) {
      transaction.add(session.delete(ZnodePaths.of(ZnodePaths.PARTS, page), -1));
    }
  }

  /** Spares this client the fetching of every document that has the version which the other has. */
  public void copyCacheOf(Documents other) {
    cache().putAll(other.cache());
    pageCache.addAll(other.pageCache);
  }

  /** Frees the memory of a document that has been erased. */
  void forget(String path) {
    cache().remove(path);
  }

  /**
   * Runs {@code body} and commits what it put, again and again until nothing that it changed was
   * changed meanwhile by another. Linearizable, also when it puts nothing.
   *
   * @param fence null for a client's transaction
   */
  public <R> R transact(Fence fence, Function<Transaction, R> body) {
    long deadline = System.nanoTime() + session.patience().toNanos();
    for (boolean fresh = false; ; fresh = true) {
      Map<String, Document<?>> known = cache();
      Transaction transaction = new Transaction(session, new Staging(session, writer), pageCache);
      R result = body.apply(transaction);
      if (transaction.isEmpty()) {
        // Nothing will check that the reads were fresh, so they count only after a barrier.
        if (fresh) {
          return result;
        }
        writer.write(fence, List.of());
      } else if (transaction.commit(fence)) {
        transaction.written().forEach(document -> remember(known, document));
        return result;
      } else if (fresh && System.nanoTime() - deadline > 0) {
        throw new UnavailableException("others keep changing the same record: try again", null);
      }
    }
  }

  /** A {@link #transact} whose outcome a user is told, and which {@link Witnesses} note first. */
  public <R> R transactAndConfirm(Fence fence, Function<Transaction, R> body) {
    R result = transact(fence, body);
    witnesses.confirm();
    return result;
  }

  public Witnesses witnesses() {
    return witnesses;
  }

  /** Deletes what clients left behind when they died. Safe whatever the clocks say. */
  public void sweep(long nowMillis) {
    long unusedSinceMillis = nowMillis - ABANDONED_AFTER.toMillis();
    Staging.sweep(session, writer, unusedSinceMillis);
    writer.sweep(unusedSinceMillis);
  }

  /** Each session starts afresh: the operator may have restored an older ensemble in between. */
  private Map<String, Document<?>> cache() {
    long sessionId = session.id();
    synchronized (this) {
      if (sessionId != cacheSessionId) {
        cache = new ConcurrentHashMap<>();
        cacheSessionId = sessionId;
      }
      return cache;
    }
  }

  /** Raw bytes are not kept: they are mutable, and their nodes are deleted, so versions repeat. */
  private static void remember(Map<String, Document<?>> known, Document<?> document) {
    if (document.version() >= 0 && !(document.value() instanceof byte[])) {
      known.merge(document.path(), document, (a, b) -> a.version() >= b.version() ? a : b);
    }
  }

  private <T> Document<T> open(String path, Session.Node node, Class<T> type) {
    while (node != null) {
      Envelope envelope = Envelope.parse(node.data());
      byte[] packed = content(envelope);
      Optional<Page.Index> pages = pageCache.load(envelope.pages());
      if (packed != null && pages.isPresent()) {
        T value = envelope.isRemoved() ? null : Envelope.unpack(packed, type, pages.get());
        return new Document<>(
            path, value, node.stat().getVersion(), envelope.partPaths(), envelope.pages());
      }
      long missedZxid = node.stat().getMzxid();
      node = session.nodes(List.of(path)).get(path);
      if (node != null && node.stat().getMzxid() == missedZxid) {
        throw new MalformedException("a part of " + path + " is missing");
      }
    }
    return Document.absent(path);
  }

  /** Null if a part is gone, because the document was replaced while we were reading it. */
  private byte[] content(Envelope envelope) {
    Map<String, Session.Node> parts = session.nodes(envelope.partPaths());
    if (parts.containsValue(null)) {
      return null;
    }
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    packed.writeBytes(envelope.inline());
    envelope.partPaths().forEach(path -> packed.writeBytes(parts.get(path).data()));
    return packed.toByteArray();
  }
}
