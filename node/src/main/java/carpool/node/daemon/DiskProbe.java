package carpool.node.daemon;

import carpool.link.MalformedException;
import carpool.metadata.common.DurableFiles;
import carpool.metadata.common.Json;
import carpool.metadata.common.UserError;
import carpool.metadata.security.PrivateFolders;
import carpool.metadata.spec.DataFolder;
import carpool.metadata.spec.NodeFolder;
import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.PoolSpec;
import carpool.node.checkup.DiskStatus;
import carpool.node.checkup.DiskStatus.State;
import carpool.node.store.Disk;
import carpool.node.store.FileSystems;
import carpool.shuffle.worker.storage.FolderSet;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tests that a data folder is this node's and takes writes. It may block for ever. Thread-safe. */
public final class DiskProbe implements DiskMonitor.Probe {
  private static final Logger LOG = LoggerFactory.getLogger(DiskProbe.class);

  /** Where each data folder's disk was mounted when the node last found its label there. */
  private record MountPoints(Map<String, String> byFolder) {}

  private final Path poolDir;
  private final Supplier<PoolSpec> spec;
  private final NodeSpec self;
  private final Path mountPointsFile;
  private final Map<Object, DataFolder> foldersByInode = new ConcurrentHashMap<>();

  public DiskProbe(Path poolDir, Supplier<PoolSpec> spec, NodeSpec self) {
    this.poolDir = poolDir;
    this.spec = spec;
    this.self = self;
    mountPointsFile = Path.of(self.dir(), "mount-points");
  }

  @Override
  public List<DiskStatus> test(DataFolder folder, boolean isFirst, boolean inUse)
      throws IOException {
    // CatalogGuard looks after the label of the node's own folder.
    if (!folder.root().equals(Path.of(self.dir()))) {
      claim(folder.root(), isFirst, inUse);
    }
    try {
      DurableFiles.overwrite(folder.root().resolve(DiskWatchdog.PROBE_FILE), new byte[1]);
    } catch (IOException e) {
      if (!Disk.isOutOfSpace(e)) {
        throw e;
      }
    }
    for (Path subfolder : folder.subfolders()) {
      PrivateFolders.ensure(subfolder);
      Files.newDirectoryStream(subfolder).close();
      if (!Files.isWritable(subfolder)) {
        throw new UserError(subfolder + " is read-only");
      }
    }
    return new FileSystems(folder.subfolders())
        .oneFolderEach().stream()
            .map(it -> status(it.equals(folder.blobs()) ? folder.root() : it, it))
            .toList();
  }

  private static DiskStatus status(Path shown, Path measured) {
    File file = measured.toFile();
    State state = FolderSet.roomBytes(measured) > 0 ? State.OK : State.FULL;
    return new DiskStatus(
        shown.toString(), state, true, file.getUsableSpace(), file.getTotalSpace(), null);
  }

  private void claim(Path root, boolean isFirst, boolean inUse) throws IOException {
    NodeFolder labelled = new NodeFolder(self, root);
    labelled.requireOwn(spec.get());
    if (labelled.label().isEmpty()) {
      String mountPoint = readMountPoints().get(root.toString());
      if (mountPoint != null && !mountPointOf(root).startsWith(mountPoint)) {
        throw new UserError("no disk is mounted at " + mountPoint);
      }
      if (inUse || !isFirst && !Files.isDirectory(root)) {
        throw new UserError("the folder or its identity file is gone, or cannot be read");
      }
      // A folder that was wiped under this daemon may have got a few more of its files.
      if (!foldersByInode.containsValue(new DataFolder(root))) {
        labelled.requireUnused(spec.get());
      } else if (wasMadeAgainByAWrite(new DataFolder(root))) {
        throw new UserError("the folder vanished while it was in use. Empty it to use it again");
      }
    }
    if (labelled.label().filter(label -> label.node() == self.id()).isEmpty()) {
      PrivateFolders.ensure(root);
      String pool = poolDir.toAbsolutePath().toString();
      labelled.write(new NodeFolder.Label(spec.get().id(), pool, self.id(), null, 0));
    }
    if (!inUse) {
      PrivateFolders.ensure(root);
      requireNoAlias(new DataFolder(root));
      recordMountPoint(root, mountPointOf(root));
    }
  }

  /** A task that was under way creates the missing parents of its file. That replaces no disk. */
  private boolean wasMadeAgainByAWrite(DataFolder folder) throws IOException {
    return !folder.equals(foldersByInode.get(Files.getAttribute(folder.root(), "fileKey")))
        && folder.subfolders().stream().anyMatch(Files::exists);
  }

  /** The store would take the files of a folder that is listed twice for copies of each other. */
  private void requireNoAlias(DataFolder folder) throws IOException {
    DataFolder other =
        foldersByInode.merge(
            Files.getAttribute(folder.root(), "fileKey"),
            folder,
            (earlier, later) -> listed().contains(earlier) ? earlier : later);
    if (!other.equals(folder)) {
      throw new UserError("it is the same folder as " + other.root());
    }
    if (Files.exists(Path.of(self.dir())) && Files.isSameFile(folder.root(), Path.of(self.dir()))) {
      throw new UserError("it is the same folder as " + self.dir());
    }
  }

  private List<DataFolder> listed() {
    return spec.get().node(self.id()).dataFolders();
  }

  private static Path mountPointOf(Path folder) throws IOException {
    Path point = folder;
    while (!Files.exists(point)) {
      point = point.getParent();
    }
    while (point.getParent() != null
        && FileSystems.deviceOf(point.getParent()) == FileSystems.deviceOf(point)) {
      point = point.getParent();
    }
    return point;
  }

  private synchronized Map<String, String> readMountPoints() {
    try {
      MountPoints saved = Json.fromBytes(Files.readAllBytes(mountPointsFile), MountPoints.class);
      return Objects.requireNonNullElse(saved.byFolder(), Map.of());
    } catch (IOException | MalformedException none) {
      return Map.of();
    }
  }

  private synchronized void recordMountPoint(Path root, Path mountPoint) {
    Map<String, String> saved = readMountPoints();
    Map<String, String> current = new HashMap<>(saved);
    current.keySet().retainAll(listed().stream().map(it -> it.root().toString()).toList());
    current.put(root.toString(), mountPoint.toString());
    try {
      if (!current.equals(saved)) {
        DurableFiles.replace(mountPointsFile, Json.toBytes(new MountPoints(current)));
      }
    } catch (IOException e) {
      LOG.warn("cannot write {}: {}", mountPointsFile, e.toString());
    }
  }
}
