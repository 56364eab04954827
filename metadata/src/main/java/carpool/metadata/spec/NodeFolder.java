package carpool.metadata.spec;

import carpool.link.Digest;
import carpool.link.MalformedException;
import carpool.metadata.client.CatalogIdentity;
import carpool.metadata.common.DurableFiles;
import carpool.metadata.common.Json;
import carpool.metadata.common.UserError;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** A node's own folder or one of its data folders, and the label in it that says whose it is. */
public final class NodeFolder {
  /**
   * @param pool the pool's id
   * @param poolDir the pool's folder from which the node was last started
   * @param catalog the id of the catalog that the node has joined, or null
   * @param stamp see {@link CatalogIdentity}
   * @param witnessed the last stamp that the node raised on joining a catalog or as a witness. The
   *     later ones only protect its blobs. An earlier release's label has none, and so all count.
   * @param disk the id of a data folder that has been stamped, and otherwise 0
   */
  public record Label(
      String pool,
      String poolDir,
      int node,
      String catalog,
      long stamp,
      Long witnessed,
      long disk) {
    public Label {
      witnessed = Objects.requireNonNullElse(witnessed, stamp);
    }

    public Label(String pool, String poolDir, int node, String catalog, long stamp) {
      this(pool, poolDir, node, catalog, stamp, stamp, 0);
    }

    public Label withStamp(String newCatalog, long newStamp, long newWitnessed) {
      return new Label(pool, poolDir, node, newCatalog, newStamp, newWitnessed, disk);
    }

    public Label onDisk(long id) {
      return new Label(pool, poolDir, node, catalog, stamp, witnessed, id);
    }
  }

  private final NodeSpec node;
  private final Path dir;

  public NodeFolder(NodeSpec node) {
    this(node, Path.of(node.dir()));
  }

  public NodeFolder(NodeSpec node, Path dir) {
    this.node = node;
    this.dir = dir;
  }

  /** The node's own folder and its data folders. */
  public static Stream<NodeFolder> allOf(NodeSpec node) {
    return Stream.concat(Stream.of(node.dir()), node.dataDirs().stream())
        .distinct()
        .map(dir -> new NodeFolder(node, Path.of(dir)));
  }

  /** Empty if the folder is new, an earlier release made it, or the label is damaged. */
  public Optional<Label> label() {
    try {
      List<String> lines = Files.readAllLines(labelFile());
      return lines.size() == 2 && lines.get(1).equals(checksumOf(lines.get(0)))
          ? Optional.of(Json.fromBytes(lines.get(0).getBytes(StandardCharsets.UTF_8), Label.class))
          : Optional.empty();
    } catch (IOException | MalformedException unreadable) {
      return Optional.empty();
    }
  }

  /** Atomic and durable. Only the daemon that has locked the folder may call this. */
  public void write(Label label) throws IOException {
    String json = new String(Json.toBytes(label), StandardCharsets.UTF_8);
    DurableFiles.replace(
        labelFile(), (json + "\n" + checksumOf(json) + "\n").getBytes(StandardCharsets.UTF_8));
  }

  /**
   * For a node of the pool. The folder of one that has retired may serve a new one.
   *
   * @throws UserError if the label names another pool or another node
   */
  public void requireOwn(PoolSpec pool) {
    Label label = label().orElse(null);
    if (label != null && !label.pool().equals(pool.id())) {
      throw refusal("belongs to another pool, which was last started in " + label.poolDir());
    }
    if (label != null
        && label.node() != node.id()
        && pool.changes().retired().stream().noneMatch(old -> old.id() == label.node())) {
      String owner = pool.has(label.node()) ? pool.node(label.node()).name() : "" + label.node();
      throw refusal("belongs to node " + owner + " of this pool");
    }
  }

  /**
   * For a node that is about to be added to the pool, or whose pool is about to be made.
   *
   * @throws UserError if the folder has any data that is not known to be a retired node's
   */
  public void requireUnused(PoolSpec pool) {
    requireOwn(pool);
    if (label().isEmpty() && pool.changes().retired().stream().noneMatch(this::wasOwnFolderOf)) {
      if (Files.exists(labelFile(), LinkOption.NOFOLLOW_LINKS)) {
        throw refusal("has a file named identity that is damaged, or is not Carpool's");
      }
      for (Path folder : dataFolders()) {
        if (hasFiles(folder)) {
          throw refusal("has files in " + folder.getFileName() + "/ that may be another pool's");
        }
      }
    }
  }

  /** Whether a daemon of any release has run here, although it may have left no label. */
  public boolean hasServedANode() {
    return label().isPresent() || Files.exists(lockFile()) || hasBlobs();
  }

  public Path lockFile() {
    return dir.resolve("daemon.lock");
  }

  /** The first releases wrote no labels, and had no other data folders. */
  private boolean wasOwnFolderOf(NodeSpec retired) {
    boolean isSameMachine =
        retired.address().equals(node.address()) || retired.isOnLoopback() && node.isOnLoopback();
    return isSameMachine && dir.equals(Path.of(retired.dir()));
  }

  public boolean hasBlobs() {
    return hasFiles(new DataFolder(dir).blobs());
  }

  /** The folders whose contents a daemon takes for its own. */
  public List<Path> dataFolders() {
    DataFolder data = new DataFolder(dir);
    return List.of(
        data.blobs(),
        dir.resolve(node.zooKeeper().getFileName()),
        data.stages(),
        data.scratch(),
        data.receipts());
  }

  public Path labelFile() {
    return dir.resolve("identity");
  }

  /** While this file exists, the operator has said that the node may join any catalog. */
  public Path acceptCatalogFile() {
    return dir.resolve("accept-catalog");
  }

  /** While this file exists, the operator has given up on the keepers that do not answer. */
  public Path coldStartFile() {
    return node.zooKeeper().resolve("allow-cold-start");
  }

  /** Lists the blobs that the node's folders had before their stamps, and the catalog lacks. */
  public Path unknownBlobsFile() {
    return dir.resolve("unknown-blobs");
  }

  private UserError refusal(String problem) {
    return new UserError(
        ("the folder %s %s, so node %s cannot use it. Its data was left as it is. Give the node"
                + " its own folder or an empty one. If that pool's pool.json is lost, restore it.")
            .formatted(dir, problem, node.name()));
  }

  private static boolean hasFiles(Path folder) {
    String[] names = folder.toFile().list();
    return names != null
        && !List.of("lost+found", DataFolder.STAGING_IN_BLOBS).containsAll(List.of(names));
  }

  private static String checksumOf(String json) {
    return Digest.of(json.getBytes(StandardCharsets.UTF_8)).hex();
  }
}
