package carpool.node.process;

import carpool.link.Threads;
import carpool.metadata.spec.DataFolder;
import carpool.metadata.spec.SparkSite;
import carpool.node.store.BlobStore;
import carpool.shuffle.worker.storage.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Where an executor spills, and where it finds its daemon. It is replaced when this changes.
 *
 * @param spillFolders in those of the data folders that have room
 * @param socket null for an executor that serves several nodes
 */
public record ExecutorFiles(List<DataFolder> folders, List<Path> spillFolders, Path socket) {
  /** A task keeps its file as soon as it is written, so one this old was a dead executor's. */
  private static final long ORPHAN_AGE_MILLIS = TimeUnit.MINUTES.toMillis(1);

  private static final long CLEAN_TIMEOUT_SECONDS = 30;

  public static ExecutorFiles inFolderOf(SparkSite site) {
    return new ExecutorFiles(
        List.of(new DataFolder(Path.of(site.dir()))), List.of(Jvm.executorTemp(site)), null);
  }

  /** For a program's executor: folders of its own, on the same disks. */
  public ExecutorFiles ofProgram(String executorId) {
    List<Path> own =
        folders.stream()
            .filter(folder -> spillFolders.contains(folder.executorTemp()))
            .map(folder -> folder.programsTemp().resolve(executorId))
            .toList();
    return new ExecutorFiles(folders, own, socket);
  }

  /** Takes its other temporary files. */
  public Path temp() {
    return spillFolders.get(0);
  }

  /** Deletes what the last executor left. It gives up on a disk that hangs. */
  public void clean() throws IOException {
    FutureTask<Void> cleaning = new FutureTask<>(this::cleanNow);
    Threads.start("clean-scratch", cleaning);
    try {
      cleaning.get(CLEAN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (ExecutionException | TimeoutException e) {
      throw new IOException("cannot empty " + spillFolders(), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException(e);
    }
  }

  private Void cleanNow() throws IOException {
    for (DataFolder folder : folders) {
      if (Files.exists(folder.executorTemp())) {
        Folders.empty(folder.executorTemp());
      }
      Path staging = folder.staging();
      for (Path entry : Files.exists(staging) ? Folders.list(staging) : List.<Path>of()) {
        if (BlobStore.isScratchName(entry.getFileName().toString())
            && Files.isRegularFile(entry)
            && System.currentTimeMillis() - entry.toFile().lastModified() > ORPHAN_AGE_MILLIS) {
          Files.deleteIfExists(entry);
        }
      }
    }
    return null;
  }
}
