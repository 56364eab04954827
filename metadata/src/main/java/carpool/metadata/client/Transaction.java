package carpool.metadata.client;

import carpool.link.Digest;
import carpool.metadata.common.Envelope;
import carpool.metadata.common.Page;
import carpool.metadata.common.UserError;
import carpool.metadata.common.ZnodePaths;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.zookeeper.Op;

/** Changes to documents that apply together, and only if each is still as it was read. */
public final class Transaction {
  /** An upper estimate of what an operation takes besides its path and data. */
  static final int OP_OVERHEAD_BYTES = 64;

  /** ZooKeeper drops the connection of a client that sends 1 MB at once. */
  private static final int MAX_BYTES = 900_000;

  private final Session session;
  private final Staging staging;
  private final PageCache pageCache;
  private final List<Op> ops = new ArrayList<>();
  private final Set<String> folders = new LinkedHashSet<>();
  private final List<Document<?>> written = new ArrayList<>();
  private int dataBytes;

  Transaction(Session session, Staging staging, PageCache pageCache) {
    this.pageCache = pageCache;
    this.session = session;
    this.staging = staging;
  }

  /** Returns the version that the document will have. */
  public <T> int put(Document<T> current, T value) {
    Page.Index index = new Page.Index();
    byte[] packed = Envelope.pack(value, index);
    Map<Digest, String> pages = new LinkedHashMap<>();
    for (Page page : index.byDigest.values()) {
      String kept = current.pages().get(page.digest());
      pages.put(page.digest(), kept != null ? kept : staging.addPart(page.deflated()));
      pageCache.add(page);
    }
    boolean fits = packed.length <= Staging.PART_BYTES - dataBytes;
    Envelope envelope = fits ? new Envelope(packed, List.of()) : staging.add(packed);
    return replace(current, value, envelope.withPages(pages));
  }

  /** The node stays, so that its versions never repeat and an old read can never pass for new. */
  public <T> int remove(Document<T> current) {
    return replace(current, null, Envelope.REMOVED);
  }

  public void add(Op op) {
    ops.add(op);
  }

  /** Tells the readers of a {@link DocumentFolder} that one of its documents is erased. */
  void touchFolderOf(String path) {
    folders.add(ZnodePaths.folderOf(path));
  }

  /** Replaces a node that says all by its name. Some document's version must guard the change. */
  public void rename(String pathOrNull, String newPath) {
    if (!newPath.equals(pathOrNull)) {
      if (pathOrNull != null && session.stat(pathOrNull) != null) {
        ops.add(session.delete(pathOrNull, -1));
      }
      ops.add(session.create(newPath, Session.EMPTY));
    }
  }

  boolean isEmpty() {
    return ops.isEmpty();
  }

  /** The documents as a successful commit leaves them. */
  public List<Document<?>> written() {
    return written;
  }

  /** Has the contract of {@link Writer#write}. */
  boolean commit(Fence fence) {
    if (folders.contains(ZnodePaths.SHARDS)) {
      folders.add(ZnodePaths.TABLES); // See Holdings.
    }
    // A folder's version changes with any document in it, which spares readers asking for each.
    folders.forEach(folder -> ops.add(session.set(folder, Session.EMPTY, -1)));
    if (dataBytes + ops.stream().mapToLong(op -> op.getPath().length() + OP_OVERHEAD_BYTES).sum()
        > MAX_BYTES) {
      throw new UserError(
          "that is too much to record at once: submit fewer jobs together, or insert into"
              + " fewer tables in one statement");
    }
    return staging.commit(fence, ops);
  }

  private <T> int replace(Document<T> current, T value, Envelope envelope) {
    byte[] data = envelope.toBytes();
    dataBytes += data.length;
    ops.add(
        current.version() < 0
            ? session.create(current.path(), data)
            : session.set(current.path(), data, current.version()));
    current.parts().forEach(part -> ops.add(session.delete(part, -1)));
    current
        .pages()
        .forEach(
            (page, part) -> {
              if (!envelope.pages().containsKey(page)) {
                ops.add(session.delete(ZnodePaths.of(ZnodePaths.PARTS, part), -1));
              }
            });
    folders.add(ZnodePaths.folderOf(current.path()));
    int version = current.version() + 1;
    written.add(
        new Document<>(current.path(), value, version, envelope.partPaths(), envelope.pages()));
    return version;
  }
}
