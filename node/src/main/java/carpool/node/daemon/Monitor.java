package carpool.node.daemon;

import carpool.dashboard.LinkLog;
import carpool.dashboard.LinkUse;
import carpool.dashboard.Vitals;
import carpool.link.CallHandler;
import carpool.link.MalformedException;
import carpool.metadata.spec.NodeSpec;
import carpool.node.store.Copier;
import carpool.node.store.Disk;
import carpool.shuffle.worker.ShuffleWorker;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the history of the node's use of the link, and gives its {@link Vitals} to whoever asks. It
 * sends nothing unasked: it stays on the node, in a file that outlasts a restart.
 */
final class Monitor {
  static final long SAMPLE_MILLIS = 1_000;

  private static final Logger LOG = LoggerFactory.getLogger(Monitor.class);

  /** A busy node saves its history after this many samples; any node does when it falls idle. */
  private static final int MAX_UNSAVED_SAMPLES = 30;

  private final ShuffleWorker exchange;
  private final Copier copier;
  private final Path file;
  private final LinkLog log;
  private final LinkUse beforeStart;
  private LinkUse sampled;
  private int unsavedSamples;

  Monitor(NodeSpec self, ShuffleWorker exchange, Copier copier) {
    this.exchange = exchange;
    this.copier = copier;
    file = self.logs().resolve("link-use");
    log = restore(file);
    beforeStart = log.latest();
    sampled = beforeStart;
  }

  CallHandler service(Disk disk, IntSupplier missingCopies) {
    return request -> {
      LinkUse total = total();
      log.add(System.currentTimeMillis(), total);
      long memoryBytes = residentBytes(Path.of("/proc/self"));
      Vitals vitals = new Vitals(disk.usedBytes(), memoryBytes, missingCopies.getAsInt(), total);
      return CompletableFuture.completedFuture(vitals.answer(request, log));
    };
  }

  /** Call it from one thread, every {@link #SAMPLE_MILLIS}. */
  void sample() throws IOException {
    LinkUse total = total();
    boolean isIdle = total.equals(sampled);
    sampled = total;
    log.add(System.currentTimeMillis(), total);
    if (isIdle ? unsavedSamples > 0 : ++unsavedSamples >= MAX_UNSAVED_SAMPLES) {
      unsavedSamples = 0;
      Path draft = Files.createDirectories(file.getParent()).resolve(file.getFileName() + ".new");
      Files.move(Files.write(draft, log.encode()), file, StandardCopyOption.ATOMIC_MOVE);
    }
  }

  private LinkUse total() {
    ShuffleWorker.Traffic traffic = exchange.traffic();
    long copyBytes = copier.fetchedBytes() + traffic.twinFrames().bytes();
    return beforeStart.plus(
        new LinkUse(traffic.frames().bytes(), traffic.pulls().bytes(), copyBytes));
  }

  private static LinkLog restore(Path file) {
    try {
      return Files.exists(file) ? LinkLog.decode(Files.readAllBytes(file)) : new LinkLog();
    } catch (IOException | MalformedException e) {
      LOG.warn("The history of link use starts afresh: {}", e.toString());
      return new LinkLog();
    }
  }

  /**
   * Of a process and its descendants. {@link ProcessHandle#descendants} would read every process of
   * the host, which hundreds of daemons cannot all do at once.
   */
  private static long residentBytes(Path process) {
    long bytes = 0;
    for (String line : lines(process.resolve("status"))) {
      if (line.startsWith("VmRSS:")) {
        bytes += Long.parseLong(line.replaceAll("\\D", "")) << 10;
      }
    }
    File[] threads = process.resolve("task").toFile().listFiles();
    for (File thread : threads == null ? new File[0] : threads) {
      for (String children : lines(thread.toPath().resolve("children"))) {
        for (String pid : children.split(" ")) {
          bytes += residentBytes(Path.of("/proc", pid));
        }
      }
    }
    return bytes;
  }

  private static List<String> lines(Path file) {
    try {
      return Files.readAllLines(file);
    } catch (IOException hasEnded) {
      return List.of();
    }
  }
}
