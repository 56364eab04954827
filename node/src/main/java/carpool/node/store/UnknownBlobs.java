package carpool.node.store;

import carpool.link.Digest;
import carpool.metadata.common.DurableFiles;
import carpool.metadata.spec.NodeFolder;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The blobs that a folder had before its first stamp, and that the catalog does not list. They may
 * belong to a newer catalog or to another pool, so the node never deletes them. Not thread-safe.
 */
public final class UnknownBlobs {
  private static final Logger LOG = LoggerFactory.getLogger(UnknownBlobs.class);

  private final NodeFolder folder;
  private final Path file;
  private final Set<Digest> digests = new HashSet<>();
  private boolean isSaved = true;

  UnknownBlobs(NodeFolder folder) {
    this.folder = folder;
    file = folder.unknownBlobsFile();
  }

  /** Those that the node has written down. */
  public static Set<Digest> listedIn(NodeFolder folder) throws IOException {
    Path file = folder.unknownBlobsFile();
    return !Files.exists(file)
        ? Set.of()
        : Files.readAllLines(file, StandardCharsets.ISO_8859_1).stream()
            .filter(line -> line.matches("[0-9a-f]{32}"))
            .map(Digest::parse)
            .collect(Collectors.toSet());
  }

  void read() throws IOException {
    digests.addAll(listedIn(folder));
  }

  boolean contains(Digest blob) {
    return digests.contains(blob);
  }

  void addAll(Collection<Digest> blobs) {
    isSaved &= !digests.addAll(blobs);
  }

  void removeAll(Set<Digest> blobs) {
    if (digests.removeAll(blobs) && isSaved) {
      write(); // If it fails, the file only keeps more.
    }
  }

  boolean isEmpty() {
    return digests.isEmpty();
  }

  /** Returns whether the file now lists them all. A node whose disk is full must go on. */
  boolean save() {
    isSaved = isSaved || write();
    return isSaved;
  }

  private boolean write() {
    String list = digests.stream().map(it -> it.hex() + "\n").collect(Collectors.joining());
    try {
      DurableFiles.replace(file, list.getBytes(StandardCharsets.UTF_8));
      return true;
    } catch (IOException e) {
      LOG.warn("cannot write {}: {}", file, e.toString());
      return false;
    }
  }
}
