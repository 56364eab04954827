package carpool.node.store;

import carpool.link.Digest;
import carpool.metadata.Inventory;
import carpool.metadata.Pool;
import carpool.metadata.client.CatalogIdentity;
import carpool.metadata.client.CatalogIdentity.Stamp;
import carpool.metadata.common.DurableFiles;
import carpool.metadata.common.UserError;
import carpool.metadata.common.WrongCatalogException;
import carpool.metadata.spec.DataFolder;
import carpool.metadata.spec.NodeFolder;
import carpool.metadata.spec.NodeFolder.Label;
import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.PoolSpec;
import carpool.metadata.spec.StoredFile;
import carpool.node.store.BlobStore.Blob;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ties a node's folders to one catalog, and keeps the node from joining, or deleting by, one that
 * is empty, another pool's, or older than any of those folders. See {@link CatalogIdentity}.
 * Thread-safe.
 */
public final class CatalogGuard {
  private static final Logger LOG = LoggerFactory.getLogger(CatalogGuard.class);

  /** Why the node raises its stamp. */
  private enum Occasion {
    /** It takes a catalog for its own, whatever the labels say. */
    ADOPTION,
    /** It has found the catalog fit to join, but cannot go on with its labels as they are. */
    REJOINING,
    /** It has stored a blob, or seen its files change. */
    OWN_FILES,
    /** A change is about to be confirmed. */
    WITNESSING
  }

  private final Path poolDir;
  private final NodeSpec self;
  private final NodeFolder folder;
  private final DataFolderLabels dataLabels;
  private final UnknownBlobs unknownBlobs;

  /** Found in folders without a stamp, and not yet looked up in a catalog. */
  private final Set<Digest> unjudgedBlobs = new HashSet<>();

  private volatile BlobStore store;
  private Label label;
  private BlobStore stampedStore;
  private long stampedClaims;
  private int heldFilesHash;
  private boolean heldFilesChanged;
  private boolean holdsFiles;

  /**
   * @param label from {@link #claimFolder}
   */
  public CatalogGuard(Path poolDir, NodeSpec self, Label label, BlobStore store) {
    this.poolDir = poolDir;
    this.self = self;
    this.label = label;
    this.store = store;
    stampedStore = store;
    folder = new NodeFolder(self);
    dataLabels = new DataFolderLabels(self, label.pool());
    dataLabels.use(store.folders());
    unknownBlobs = new UnknownBlobs(folder);
    noteUnstampedBlobs(store);
  }

  /**
   * Labels the folder, which the caller has locked, as this node's.
   *
   * @throws UserError if it is another's
   */
  public static Label claimFolder(Path poolDir, PoolSpec spec, NodeSpec self) throws IOException {
    NodeFolder folder = new NodeFolder(self);
    folder.requireOwn(spec);
    Optional<Label> old = folder.label();
    Optional<Label> own = old.filter(it -> it.node() == self.id());
    Label label =
        new Label(
            spec.id(),
            poolDir.toAbsolutePath().toString(),
            self.id(),
            old.map(Label::catalog).orElse(null),
            own.map(Label::stamp).orElse(0L),
            own.map(Label::witnessed).orElse(0L),
            0);
    if (!old.equals(Optional.of(label))) {
      DurableFiles.syncParents(Path.of(self.dir()));
      save(folder, label);
    }
    return label;
  }

  /** The node has opened its store again, with other folders. */
  public void follow(BlobStore reopened) {
    // Noted first, since a stamp that another thread raises would go to the new folders too.
    noteUnstampedBlobs(reopened);
    store = reopened;
    dataLabels.use(reopened.folders());
  }

  /** A folder from an earlier release, or one that has lost its label, cannot refuse a catalog. */
  private void noteUnstampedBlobs(BlobStore opened) {
    for (DataFolder each : opened.folders()) {
      if (new NodeFolder(self, each.root()).label().map(Label::catalog).isEmpty()) {
        synchronized (this) {
          unjudgedBlobs.addAll(opened.digestsIn(each));
        }
      }
    }
  }

  /**
   * Call this before the node acts on the catalog in any way.
   *
   * @throws WrongCatalogException if it must not
   */
  public synchronized void join(Pool pool) {
    try {
      unknownBlobs.read();
      if (Files.exists(folder.acceptCatalogFile())) {
        LOG.warn("joining whatever catalog ZooKeeper has, as the operator asked");
        List<Integer> all = pool.spec().nodes().stream().map(NodeSpec::id).toList();
        pool.journal().acceptance().accept(self.id(), all);
        // Those that become members after this look say so themselves.
        pool.membership().live().forEach(pool.journal().acceptance()::noteJoined);
        unjudgedBlobs.clear();
        raise(pool, Occasion.ADOPTION);
        Files.deleteIfExists(folder.acceptCatalogFile());
      } else {
        joinIfItFits(pool);
        keepUnlistedBlobs(pool);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void joinIfItFits(Pool pool) {
    List<Label> labels = labels();
    Stamp found = pool.identity().stampOf(self.id());
    if (labels.stream().allMatch(it -> it.catalog() == null)) {
      if (!unjudgedBlobs.isEmpty() && pool.identity().isBlank()) {
        throw new WrongCatalogException("is empty, though " + blobFolders() + " has files");
      }
      raise(pool, Occasion.ADOPTION);
    } else if (store.list().isEmpty() && labels.stream().noneMatch(it -> isOf(found, it))) {
      // Folders without blobs have nothing that another catalog could disown.
      raise(pool, Occasion.ADOPTION);
    } else {
      require(pool, labels, found, Label::witnessed);
      // Stamps that only protect blobs may have been raised in a backup that was tried meanwhile.
      boolean lacksStamps = labels.stream().anyMatch(it -> countOf(it, found) < it.stamp());
      if (lacksStamps && !listsAllBlobs(pool)) {
        throw olderCatalog();
      }
      // Otherwise the stamp stays, since this may be a backup that only other nodes can recognize.
      if (lacksStamps || label.catalog() == null) {
        raise(pool, Occasion.REJOINING);
      }
    }
  }

  private boolean listsAllBlobs(Pool pool) {
    Set<Digest> all = store.list().stream().map(Blob::digest).collect(Collectors.toSet());
    return unlistedAmong(all, pool).stream().allMatch(unknownBlobs::contains);
  }

  private static Set<Digest> unlistedAmong(Set<Digest> blobs, Pool pool) {
    Set<Digest> unlisted = new HashSet<>(blobs);
    pool.holdings()
        .inventory()
        .filesWithDigest(blobs::contains)
        .forEach(file -> unlisted.remove(file.digest()));
    return unlisted;
  }

  /**
   * @throws WrongCatalogException if ZooKeeper no longer has the catalog that the node joined
   */
  public void verify(Pool pool) {
    dataLabels.read();
    synchronized (this) {
      require(pool, labels(), pool.identity().stampOf(self.id()), Label::stamp);
    }
  }

  /** The inventories of a majority of ZooKeeper's servers, each of which has been verified. */
  public List<Inventory> inventoriesOfQuorum(Pool pool) {
    return pool.askQuorum(
        server -> {
          Inventory inventory = server.holdings().inventory();
          verify(server);
          return inventory;
        });
  }

  /** Whether the blob may be another catalog's, and is therefore never deleted. */
  public synchronized boolean isUnknown(Digest blob) {
    return unknownBlobs.contains(blob) || unjudgedBlobs.contains(blob);
  }

  /** Takes note of the files that the catalog now lists on this node. Those are this pool's. */
  public synchronized void holds(List<StoredFile> files) {
    int hash = files.stream().map(StoredFile::digest).toList().hashCode();
    heldFilesChanged |= hash != heldFilesHash && !files.isEmpty();
    heldFilesHash = hash;
    holdsFiles = !files.isEmpty();
    if (!unknownBlobs.isEmpty()) {
      unknownBlobs.removeAll(files.stream().map(StoredFile::digest).collect(Collectors.toSet()));
    }
  }

  /**
   * Raises the node's stamp if it has stored a blob, or seen its files or folders change, since the
   * last time. A backup of the catalog from before then will be refused. Returns whether it did.
   */
  public synchronized boolean stampIfChanged(Pool pool) throws IOException {
    BlobStore current = store;
    long claims = current.claims();
    if (current == stampedStore && claims == stampedClaims && !heldFilesChanged) {
      return false;
    }
    raise(pool, Occasion.OWN_FILES);
    stampedStore = current;
    stampedClaims = claims;
    heldFilesChanged = false;
    if (holdsFiles) {
      CatalogIdentity.remember(poolDir, label.catalog());
    }
    return true;
  }

  public synchronized boolean hasUnstampedBlobs() {
    return store.claims() != stampedClaims;
  }

  /** Raises the node's stamp now. Returns whether its folder has the new one. */
  public synchronized boolean stamp(Pool pool) {
    return raise(pool, Occasion.WITNESSING);
  }

  /**
   * Garbage looks like the files of a table that is newer than this catalog, so both are kept.
   * Returns whether that decision is on disk. No folder may get its first stamp before then.
   */
  private boolean keepUnlistedBlobs(Pool pool) {
    if (!unjudgedBlobs.isEmpty()) {
      Set<Digest> unlisted = unlistedAmong(unjudgedBlobs, pool);
      unknownBlobs.addAll(unlisted);
      unjudgedBlobs.clear();
      if (!unlisted.isEmpty()) {
        LOG.warn(
            "the catalog does not list {} files in {}. They may belong to a newer catalog or to"
                + " another pool, and are kept until you delete {} and restart the node",
            unlisted.size(),
            blobFolders(),
            folder.unknownBlobsFile());
      }
    }
    return unknownBlobs.save();
  }

  private String blobFolders() {
    return store.folders().stream()
        .map(it -> it.blobs().toString())
        .collect(Collectors.joining(", "));
  }

  private boolean raise(Pool pool, Occasion occasion) {
    List<Label> labels = labels();
    List<Long> disks = labels.stream().map(Label::disk).filter(disk -> disk != 0).toList();
    long highest = labels.stream().mapToLong(Label::stamp).max().orElseThrow();
    Optional<Stamp> raised;
    do {
      Stamp found = pool.identity().stampOf(self.id());
      if (occasion != Occasion.ADOPTION) {
        require(
            pool, labels, found, occasion == Occasion.REJOINING ? Label::witnessed : Label::stamp);
      }
      raised = pool.identity().raise(self.id(), found, Math.max(found.count(), highest) + 1, disks);
    } while (raised.isEmpty());
    long count = raised.get().count();
    long witnessed =
        occasion == Occasion.ADOPTION || occasion == Occasion.WITNESSING
            ? count
            : labels.stream().mapToLong(Label::witnessed).max().orElseThrow();
    label = label.withStamp(raised.get().catalog(), count, witnessed);
    folder.requireOwn(pool.spec()); // Another disk may have been mounted here meanwhile.
    if (!keepUnlistedBlobs(pool)) {
      return false;
    }
    dataLabels.write(label, disks);
    return save(folder, label);
  }

  /** Take them before the catalog's stamp, which is raised before they are. */
  private List<Label> labels() {
    return Stream.concat(Stream.of(label), dataLabels.all().stream()).toList();
  }

  private void require(
      Pool pool, List<Label> labels, Stamp found, ToLongFunction<Label> leastCount) {
    if (isOf(found, label) && found.count() < label.witnessed()) {
      // The keepers cannot tell if their whole disks have gone back, and would go on without us.
      pool.journal().acceptance().dispute(self.id(), self.name());
    }
    for (Label each : labels) {
      if (each.catalog() != null && !isOf(found, each)) {
        throw new WrongCatalogException(
            (found.catalog() == null ? "is empty, or older than" : "is not")
                + " the one that lists the files in "
                + blobFolders());
      }
      if (countOf(each, found) < leastCount.applyAsLong(each)) {
        throw olderCatalog();
      }
    }
  }

  private static boolean isOf(Stamp found, Label label) {
    return label.catalog() != null && label.catalog().equals(found.catalog());
  }

  private static long countOf(Label label, Stamp found) {
    return label.disk() == 0 ? found.count() : found.countsByDisk().getOrDefault(label.disk(), 0L);
  }

  private WrongCatalogException olderCatalog() {
    return WrongCatalogException.olderThanSeenBy(self.name());
  }

  /** A node whose disk is full must still serve what it has. An old label only protects less. */
  private static boolean save(NodeFolder folder, Label label) {
    try {
      folder.write(label);
      return true;
    } catch (IOException e) {
      LOG.warn("cannot write {}: {}", folder.labelFile(), e.toString());
      return false;
    }
  }
}
