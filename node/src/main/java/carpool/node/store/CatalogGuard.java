package carpool.node.store;

import carpool.link.Digest;
import carpool.metadata.Inventory;
import carpool.metadata.Pool;
import carpool.metadata.client.CatalogIdentity;
import carpool.metadata.client.CatalogIdentity.Stamp;
import carpool.metadata.common.DurableFiles;
import carpool.metadata.common.UserError;
import carpool.metadata.common.WrongCatalogException;
import carpool.metadata.spec.NodeFolder;
import carpool.metadata.spec.NodeFolder.Label;
import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.PoolSpec;
import carpool.metadata.spec.StoredFile;
import carpool.node.store.BlobStore.Blob;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ties a node's folder to one catalog, and keeps the node from joining, or deleting by, one that is
 * empty, older or another pool's. See {@link CatalogIdentity}. Thread-safe.
 */
public final class CatalogGuard {
  private static final Logger LOG = LoggerFactory.getLogger(CatalogGuard.class);

  private final Path poolDir;
  private final NodeSpec self;
  private final NodeFolder folder;
  private final Set<Digest> blobsAtStart;
  private final Set<Digest> unknownBlobs = new HashSet<>();
  private volatile BlobStore store;
  private Label label;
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
    folder = new NodeFolder(self);
    blobsAtStart = store.list().stream().map(Blob::digest).collect(Collectors.toSet());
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
    Label label =
        new Label(
            spec.id(),
            poolDir.toAbsolutePath().toString(),
            self.id(),
            old.map(Label::catalog).orElse(null),
            old.filter(it -> it.node() == self.id()).map(Label::stamp).orElse(0L));
    if (!old.equals(Optional.of(label))) {
      DurableFiles.syncParents(Path.of(self.dir()));
      save(folder, label);
    }
    return label;
  }

  /** The node has opened its store again, with other folders. */
  public void follow(BlobStore reopened) {
    store = reopened;
  }

  /**
   * Call this before the node acts on the catalog in any way.
   *
   * @throws WrongCatalogException if it must not
   */
  public synchronized void join(Pool pool) {
    try {
      readUnknownBlobs();
      if (Files.exists(folder.acceptCatalogFile())) {
        LOG.warn("joining whatever catalog ZooKeeper has, as the operator asked");
        raise(pool, false);
        Files.deleteIfExists(folder.acceptCatalogFile());
      } else if (label.catalog() == null) {
        adoptBlobs(pool);
        raise(pool, false);
      } else {
        Stamp found = pool.identity().stampOf(self.id());
        if (blobsAtStart.isEmpty() && !label.catalog().equals(found.catalog())) {
          raise(
              pool, false); // A folder without blobs has nothing that another catalog could disown.
        } else {
          // The stamp stays, since this may be a backup that only other nodes can recognize.
          require(found);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    blobsAtStart.clear();
  }

  /**
   * @throws WrongCatalogException if ZooKeeper no longer has the catalog that the node joined
   */
  public synchronized void verify(Pool pool) {
    require(pool.identity().stampOf(self.id()));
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

  /** Whether the blob may be another pool's, and is therefore never deleted. */
  public synchronized boolean isUnknown(Digest blob) {
    return unknownBlobs.contains(blob);
  }

  /** Takes note of the files that the catalog now lists on this node. Those are this pool's. */
  public synchronized void holds(List<StoredFile> files) {
    int hash = files.stream().map(StoredFile::digest).toList().hashCode();
    heldFilesChanged |= hash != heldFilesHash && !files.isEmpty();
    heldFilesHash = hash;
    holdsFiles = !files.isEmpty();
    if (!unknownBlobs.isEmpty()
        && unknownBlobs.removeAll(
            files.stream().map(StoredFile::digest).collect(Collectors.toSet()))) {
      try {
        writeUnknownBlobs();
      } catch (IOException e) {
        LOG.warn("cannot write {}: {}", folder.unknownBlobsFile(), e.toString());
      }
    }
  }

  /**
   * Raises the node's stamp if it has stored a blob, or seen its files change, since the last time.
   * A backup of the catalog from before then will be refused. Returns whether it did.
   */
  public synchronized boolean stampIfChanged(Pool pool) throws IOException {
    long claims = store.claims();
    if (claims == stampedClaims && !heldFilesChanged) {
      return false;
    }
    raise(pool, true);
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
    return raise(pool, true);
  }

  /** The folder is from an earlier release, or has lost its label. Only its blobs say whose. */
  private void adoptBlobs(Pool pool) throws IOException {
    if (blobsAtStart.isEmpty()
        || pool.holdings().inventoryOf(self.id()).filesHeldBy(self.id()).stream()
            .anyMatch(file -> blobsAtStart.contains(file.digest()))) {
      return;
    }
    if (pool.identity().isBlank()) {
      throw new WrongCatalogException("is empty, though " + blobFolders() + " has files");
    }
    unknownBlobs.addAll(blobsAtStart);
    writeUnknownBlobs();
    LOG.warn(
        "the catalog lists none of the {} files in {} on this node. They may be another pool's, and"
            + " are kept until you delete {} and restart the node",
        blobsAtStart.size(),
        blobFolders(),
        folder.unknownBlobsFile());
  }

  private void writeUnknownBlobs() throws IOException {
    String list = unknownBlobs.stream().map(it -> it.hex() + "\n").collect(Collectors.joining());
    DurableFiles.replace(folder.unknownBlobsFile(), list.getBytes(StandardCharsets.UTF_8));
  }

  private void readUnknownBlobs() throws IOException {
    if (Files.exists(folder.unknownBlobsFile())) {
      Files.readAllLines(folder.unknownBlobsFile(), StandardCharsets.ISO_8859_1).stream()
          .filter(line -> line.matches("[0-9a-f]{32}"))
          .map(Digest::parse)
          .forEach(unknownBlobs::add);
    }
  }

  private String blobFolders() {
    return store.folders().stream()
        .map(it -> it.blobs().toString())
        .collect(Collectors.joining(", "));
  }

  private boolean raise(Pool pool, boolean mustMatchLabel) {
    Optional<Stamp> raised;
    do {
      Stamp found = pool.identity().stampOf(self.id());
      if (mustMatchLabel) {
        require(found);
      }
      raised = pool.identity().raise(self.id(), found, Math.max(found.count(), label.stamp()) + 1);
    } while (raised.isEmpty());
    label = label.withStamp(raised.get().catalog(), raised.get().count());
    folder.requireOwn(pool.spec()); // Another disk may have been mounted here meanwhile.
    return save(folder, label);
  }

  private void require(Stamp found) {
    if (!label.catalog().equals(found.catalog())) {
      throw new WrongCatalogException(
          (found.catalog() == null ? "is empty, or older than" : "is not")
              + " the one that lists the files in "
              + blobFolders());
    }
    if (found.count() < label.stamp()) {
      throw new WrongCatalogException(
          "is older than the one that node " + self.name() + " last saw");
    }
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
