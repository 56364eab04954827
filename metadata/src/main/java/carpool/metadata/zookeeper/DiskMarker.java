package carpool.metadata.zookeeper;

import carpool.link.Digest;
import carpool.link.MalformedException;
import carpool.link.WireReader;
import carpool.link.WireWriter;
import carpool.metadata.common.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * Tells the folder in which a ZooKeeper server caught up from any copy of that folder.
 *
 * <p>A backup program restores a file's bytes and modification time, but it cannot choose the inode
 * number or the change time. The marker is a checksum over those two of an empty file, so it is
 * valid only in the original folder. A snapshot of the block device keeps both. See
 * journal/zookeeper-restart-with-a-server-down.md.
 *
 * @param owner names the pool and the node
 */
public record DiskMarker(Path folder, LogEnd logEnd, String owner) {
  /**
   * @param diskId is drawn anew whenever the server cannot verify its folder
   * @param serverChanges how many changes of the pool's ZooKeeper servers this one has followed
   */
  public record Contents(long diskId, int serverChanges) {}

  /** Empty if there is no marker, or if the folder was copied, restored or damaged since. */
  public Optional<Contents> read() {
    try {
      WireReader in = new WireReader(Files.readAllBytes(file()));
      Contents contents = new Contents(in.int64(), in.varint32());
      boolean isOriginal = in.digest().equals(checksum(contents)) && !logEnd.wasRestored();
      return isOriginal ? Optional.of(contents) : Optional.empty();
    } catch (IOException | MalformedException unreadable) {
      return Optional.empty();
    }
  }

  /** Durable. The end of the log must have been noted before. */
  public void write(Contents contents) throws IOException {
    if (Files.notExists(anchor())) {
      DurableFiles.sync(Files.createFile(anchor()));
    }
    DurableFiles.overwrite(file(), encode(contents).digest(checksum(contents)).toBytes());
    DurableFiles.sync(folder);
  }

  /** Durable, and works on a full disk. */
  public void delete() throws IOException {
    if (Files.deleteIfExists(file())) {
      DurableFiles.sync(folder);
    }
  }

  private Digest checksum(Contents contents) throws IOException {
    return Digest.of(
        encode(contents)
            .string(owner)
            .int64((Long) Files.getAttribute(logEnd.file(), "unix:ino"))
            .int64((Long) Files.getAttribute(anchor(), "unix:ino"))
            .string(Files.getAttribute(anchor(), "unix:ctime").toString())
            .toBytes());
  }

  private static WireWriter encode(Contents contents) {
    return new WireWriter().int64(contents.diskId()).varint(contents.serverChanges());
  }

  private Path file() {
    return folder.resolve("disk-marker");
  }

  private Path anchor() {
    return folder.resolve("disk-anchor");
  }
}
