package carpool.cli.job;

import carpool.cli.night.JobOrder;
import carpool.cli.night.NightOrder;
import carpool.link.Digest;
import carpool.metadata.Pool;
import carpool.metadata.common.UserError;
import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.Night;
import carpool.metadata.jobs.RestartOptions;
import carpool.metadata.spec.StoredFile;
import carpool.node.client.Uploader;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/** Stores the files that a night's jobs bring along, and then submits the night. */
public final class Shipping implements Closeable {
  private static final long MAX_FILE_BYTES = 512L << 20;

  private final Pool pool;
  private final Map<Digest, StoredFile> uploaded = new HashMap<>();
  private final Map<Digest, Path> origins = new HashMap<>();
  private Uploader uploader;

  public Shipping(Pool pool) {
    this.pool = pool;
  }

  /**
   * Stores each file on two nodes, in two pods if there are several, under its own name. A folder
   * goes with all that is in it, under names such as {@code lib/util.py}. They are safe until this
   * is closed, and for good once {@link #submit} has returned.
   *
   * @return in the order given, which becomes that of a class path
   */
  public List<StoredFile> ship(List<Path> paths) throws IOException {
    List<StoredFile> shipped = new ArrayList<>();
    for (Map.Entry<String, Path> file : byName(paths).entrySet()) {
      shipped.add(store(file.getKey(), file.getValue()));
    }
    return shipped;
  }

  /** The night's jobs, each with its files. */
  public List<Job> ship(NightOrder night) throws IOException {
    List<Job> jobs = new ArrayList<>();
    for (JobOrder job : night.jobs()) {
      jobs.add(job.job().withFiles(ship(job.files())));
    }
    return jobs;
  }

  /** What {@link #ship} would return, but with no holders: nothing leaves this machine. */
  public static List<StoredFile> describe(List<Path> paths) throws IOException {
    List<StoredFile> files = new ArrayList<>();
    for (Map.Entry<String, Path> file : byName(paths).entrySet()) {
      Path path = file.getValue();
      files.add(new StoredFile(file.getKey(), Digest.of(path), Files.size(path), 0, List.of()));
    }
    return files;
  }

  /** Whether each of these files, as it is now, is among those that were shipped. */
  public static boolean areAmong(List<Path> paths, List<StoredFile> shipped) throws IOException {
    for (Map.Entry<String, Path> file : byName(paths).entrySet()) {
      Digest digest = Digest.of(file.getValue());
      if (shipped.stream()
          .noneMatch(s -> s.name().equals(file.getKey()) && s.digest().equals(digest))) {
        return false;
      }
    }
    return true;
  }

  /** Returns false, unless {@code replace}, if another night is in its way. */
  public boolean submit(Night night, boolean replace, RestartOptions restarts) throws IOException {
    if (uploader == null) {
      return pool.journal().submit(night, null, replace, restarts);
    }
    AtomicBoolean isRepeated = new AtomicBoolean();
    return Uploader.againIfCollected(
        () -> {
          if (isRepeated.getAndSet(true)) {
            storeAllAgain();
          }
          return uploader.commitWith(
              lease -> {
                List<Job> jobs = night.jobs().stream().map(this::withLatestHolders).toList();
                return pool.journal().submit(night.withJobs(jobs), lease, replace, restarts);
              });
        });
  }

  private void storeAllAgain() throws IOException {
    uploader.close();
    uploader = null;
    Map<Digest, StoredFile> collected = Map.copyOf(uploaded);
    uploaded.clear();
    for (StoredFile file : collected.values()) {
      Path origin = origins.get(file.digest());
      if (!store(file.name(), origin).digest().equals(file.digest())) {
        throw new UserError(origin + " changed while it was shipped. Run this again.");
      }
    }
  }

  /** Taking the lease replaces the holders that were lost since the upload. */
  private Job withLatestHolders(Job job) {
    return job.withFiles(
        job.files().stream()
            .map(
                file ->
                    uploaded.containsKey(file.digest())
                        ? file.withHolders(uploader.latest(uploaded.get(file.digest())).holders())
                        : file)
            .toList());
  }

  @Override
  public void close() {
    if (uploader != null) {
      uploader.close();
    }
  }

  private StoredFile store(String name, Path file) throws IOException {
    if (Files.size(file) > MAX_FILE_BYTES) {
      String advice =
          name.endsWith(".jar")
              ? "Put it in a folder on every node, and start the nodes with CARPOOL_CLASSPATH='FOLDER/*'."
              : "Load it as a table.";
      throw new UserError(file + " is too large to ship with a job. " + advice);
    }
    byte[] bytes = Files.readAllBytes(file);
    Digest digest = Digest.of(bytes);
    if (bytes.length > 0 && !uploaded.containsKey(digest)) {
      if (uploader == null) {
        uploader = new Uploader(pool);
      }
      uploaded.put(digest, uploader.uploadShipped(name, bytes));
      origins.put(digest, file);
    }
    List<Integer> holders = bytes.length > 0 ? uploaded.get(digest).holders() : List.of();
    return new StoredFile(name, digest, bytes.length, 0, holders);
  }

  private static Map<String, Path> byName(List<Path> paths) throws IOException {
    Map<String, Path> files = new LinkedHashMap<>();
    for (Path path : paths) {
      if (!Files.exists(path)) {
        throw new UserError("cannot ship " + path + ": it does not exist.");
      }
      Path root = path.toAbsolutePath().normalize();
      try (Stream<Path> all = Files.walk(root, FileVisitOption.FOLLOW_LINKS)) {
        for (Path file : all.filter(Shipping::isWorthShipping).sorted().toList()) {
          if (!file.toRealPath().startsWith(root.toRealPath())) {
            throw new UserError(
                "cannot ship %s: a link leads from it to %s. If that is meant to go along, name it by itself, or copy it into the folder."
                    .formatted(path, file.toRealPath()));
          }
          Path other = files.put(root.getParent().relativize(file).toString(), file);
          if (other != null && !other.equals(file)) {
            throw new UserError(other + " and " + file + " would have one name. Rename either.");
          }
        }
      }
    }
    return files;
  }

  /** Python rewrites its caches as it pleases, and a job whose files changed is run anew. */
  private static boolean isWorthShipping(Path file) {
    return Files.isRegularFile(file) && !file.getParent().endsWith("__pycache__");
  }
}
