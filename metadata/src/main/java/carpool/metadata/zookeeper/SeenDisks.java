package carpool.metadata.zookeeper;

import carpool.link.Digest;
import carpool.link.MalformedException;
import carpool.link.WireReader;
import carpool.link.WireWriter;
import carpool.metadata.common.DurableFiles;
import carpool.metadata.zookeeper.ServerStatus.DiskVersion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a ZooKeeper server has last heard of the other servers' disks. It exposes one that returns
 * with an earlier disk, or with a snapshot of its block device. Not thread-safe.
 */
final class SeenDisks {
  private static final Logger LOG = LoggerFactory.getLogger(SeenDisks.class);

  private final Path file;
  private final Map<Integer, DiskVersion> byServer = new HashMap<>();
  private boolean isSaved = true;

  SeenDisks(Path file) {
    this.file = file;
  }

  /** Adds what an earlier process saved, and forgets nodes that no longer run a server. */
  void load(List<Integer> servers) {
    try {
      WireReader in = new WireReader(Files.readAllBytes(file));
      byte[] saved = in.bytes();
      if (Digest.of(saved).equals(in.digest())) {
        new WireReader(saved)
            .list(DiskVersion::read)
            .forEach(disk -> byServer.putIfAbsent(disk.server(), disk));
      }
    } catch (IOException | MalformedException e) {
      LOG.debug("cannot read {}: {}", file, e.toString());
    }
    byServer.keySet().retainAll(servers);
  }

  List<DiskVersion> all() {
    return List.copyOf(byServer.values());
  }

  /** Durable on return, unless the disk refuses the write. The next call then tries again. */
  void record(DiskVersion disk) {
    DiskVersion known = byServer.get(disk.server());
    if (known == null || !known.includes(disk)) {
      byServer.put(disk.server(), disk);
      isSaved = false;
    }
    if (!isSaved) {
      byte[] list = new WireWriter().list(byServer.values(), DiskVersion::write).toBytes();
      try {
        DurableFiles.overwrite(
            file, new WireWriter().bytes(list).digest(Digest.of(list)).toBytes());
        isSaved = true;
      } catch (IOException e) {
        LOG.debug("cannot write {}: {}", file, e.toString());
      }
    }
  }
}
