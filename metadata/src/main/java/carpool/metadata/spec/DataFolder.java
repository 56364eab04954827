package carpool.metadata.spec;

import carpool.link.Digest;
import java.io.IOException;
import java.nio.file.AtomicMoveNotSupportedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;

/**
 * One of the folders in which a node keeps data, usually one on each disk. Each of its three
 * subfolders may be a mount or a link, so no file is ever renamed from one file system to another.
 */
public record DataFolder(Path root) {
  public static final String STAGING_IN_BLOBS = ".staging";

  public Path blobs() {
    return root.resolve("blobs");
  }

  public Path blob(Digest digest) {
    return blobs().resolve(digest.hex());
  }

  public Path stages() {
    return root.resolve("stages");
  }

  public Path scratch() {
    return root.resolve("scratch");
  }

  /** It is made when it is first needed, and the node works without it. */
  public Path receipts() {
    return root.resolve("receipts");
  }

  public Path executorTemp() {
    return scratch().resolve("executor").toAbsolutePath();
  }

  /** Has a folder for each executor of a program, by its id. */
  public Path programsTemp() {
    return scratch().resolve("programs").toAbsolutePath();
  }

  public List<Path> subfolders() {
    return List.of(blobs(), stages(), scratch());
  }

  /**
   * Where to write a file that is to become a blob: in {@link #scratch}, unless that is on another
   * mount than {@link #blobs}.
   */
  public Path staging() {
    // Linux compares the mounts before it looks for the file. Device numbers would miss bind
    // mounts.
    String absent = ".no-such-file";
    try {
      Files.move(
          scratch().resolve(absent), blobs().resolve(absent), StandardCopyOption.ATOMIC_MOVE);
    } catch (AtomicMoveNotSupportedException otherMount) {
      return blobs().resolve(STAGING_IN_BLOBS);
    } catch (IOException expected) {
      // Both are on one mount.
    }
    return scratch();
  }
}
