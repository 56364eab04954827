package carpool.node.store;

import carpool.metadata.spec.DataFolder;
import carpool.shuffle.worker.storage.FolderSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Folders grouped by their file systems, so that shared space is counted once. */
public final class FileSystems {
  private final Map<Long, List<Path>> byDevice = new LinkedHashMap<>();

  public FileSystems(List<Path> folders) throws IOException {
    for (Path folder : folders) {
      byDevice.computeIfAbsent(deviceOf(folder), device -> new ArrayList<>()).add(folder);
    }
  }

  public static FileSystems ofBlobs(List<DataFolder> folders) throws IOException {
    return new FileSystems(folders.stream().map(DataFolder::blobs).toList());
  }

  public static long deviceOf(Path path) throws IOException {
    return (Long) Files.getAttribute(path, "unix:dev");
  }

  /** The first folder on each. */
  public List<Path> oneFolderEach() {
    return byDevice.values().stream().map(folders -> folders.get(0)).toList();
  }

  public long totalBytes() {
    return oneFolderEach().stream().mapToLong(folder -> folder.toFile().getTotalSpace()).sum();
  }

  Volume volume() {
    return new Volume(byDevice.keySet().iterator().next(), freeBytes());
  }

  /** As if they were one. {@link Disk} deducts one reserve, so those of the others go here. */
  public long freeBytes() {
    long roomBytes = 0;
    long reserveBytes = 0;
    for (List<Path> folders : byDevice.values()) {
      // A folder that was deleted is made again with its next file.
      Path measured =
          folders.stream().filter(Files::exists).findFirst().orElse(folders.get(0).getParent());
      long room = byDevice.size() == 1 ? 0 : FolderSet.roomBytes(measured);
      roomBytes += room;
      reserveBytes = Math.max(reserveBytes, measured.toFile().getUsableSpace() - room);
    }
    return roomBytes + reserveBytes;
  }
}
