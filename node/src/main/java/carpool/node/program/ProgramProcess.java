package carpool.node.program;

import carpool.link.Threads;
import carpool.metadata.common.UserError;
import carpool.node.process.Descendants;
import carpool.node.program.ProgramCall.Ending;
import carpool.node.program.ProgramCall.Shape;
import carpool.node.program.SliceStore.Slice;
import carpool.shuffle.worker.storage.Folders;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A program's JVM, whose pipes lead to a {@link Mailbox}. On those a message is its number, its
 * length and its bytes. The JVM and all that it has started end when this process does, however
 * that happens. Thread-safe.
 */
final class ProgramProcess {
  private static final Logger LOG = LoggerFactory.getLogger(ProgramProcess.class);

  private static final long MIN_FREE_BYTES = 1L << 20;
  private static final long DISK_CHECK_MILLIS = 3000;
  private static final long LAST_WORDS_MILLIS = 3000;

  private static final Path UNREADABLE = Path.of("/proc/self/clear_refs");

  final Mailbox mailbox = new Mailbox();

  private final Shape shape;
  private final String site;
  private final SliceStore store;
  private final Path scratch;
  private final SubstituteFolder substitute;
  private final Optional<Map<String, Object>> folderAtStart;
  private final ProcessTreeGuard guard;
  private final Process process;
  private final ExecutorService replying = Threads.pool("program-replies", 1);
  private volatile String killedBecause;

  /**
   * @param parent gets its folder for temporary files
   * @param command gives the JVM's command line for that folder
   * @param isWatched whether it is killed if this process stalls, since another try may then start
   */
  ProgramProcess(
      Shape shape,
      Path parent,
      Function<Path, List<String>> command,
      SliceStore store,
      String site,
      boolean isWatched)
      throws IOException {
    this.shape = shape;
    this.site = site;
    this.store = store;
    // On a full disk the process does not fail at once: it waits a minute for ZooKeeper.
    if (isDiskFull(Files.createDirectories(parent))) {
      throw new IOException("its node's disk is full");
    }
    scratch = Files.createTempDirectory(parent, "application");
    substitute = new SubstituteFolder(scratch);
    folderAtStart = identityOf(shape.folder());
    guard = new ProcessTreeGuard();
    try {
      if (isWatched) {
        guard.killIfWeStallFor(ProgramSupervisor.LEASE);
      }
      Path folder =
          folderAtStart.isEmpty() ? substitute.create(shape.folder()) : Path.of(shape.folder());
      List<String> words =
          Stream.concat(movingChannelAside(shape), command.apply(scratch).stream()).toList();
      ProcessBuilder builder = new ProcessBuilder(guard.guarded(words)).directory(folder.toFile());
      builder.environment().putAll(shape.variables());
      process = builder.start();
    } catch (IOException | RuntimeException e) {
      guard.close();
      deleteScratch();
      throw e;
    }
    Thread requests = Threads.start("program-requests", this::readRequests);
    Thread errors = Threads.start("program-errors", this::readErrors);
    Threads.start("program-end", () -> awaitEnd(requests, errors));
  }

  /**
   * To descriptors 3 and 4, where nothing that the program or its children print can reach it. An
   * input that is missing becomes a file that nobody can read, even root through {@code
   * /dev/stdin}. A folder would do that too, but Python does not start with one as its input.
   */
  private static Stream<String> movingChannelAside(Shape shape) {
    boolean refusesInput = shape.missesInput() && Files.exists(UNREADABLE);
    String input = refusesInput ? "0>" + UNREADABLE : "</dev/null";
    return Stream.of("/bin/sh", "-c", "exec \"$@\" 3<&0 4>&1 " + input + " >&2", "sh");
  }

  boolean isAlive() {
    return process.isAlive();
  }

  /** Its folder may have been replaced by another of that name. */
  boolean isFresh() {
    return process.isAlive()
        && Files.isDirectory(scratch)
        && !isDiskFull(scratch)
        && identityOf(shape.folder()).equals(folderAtStart);
  }

  /** It does not block, and deletes the slices. */
  void reply(long number, List<Slice> slices) {
    try {
      replying.execute(() -> writeReply(number, slices));
    } catch (RejectedExecutionException closed) {
      Mailbox.delete(slices);
    }
  }

  /**
   * @param because null if the driver has asked for it
   */
  void kill(String because) {
    if (process.isAlive() && killedBecause == null) {
      killedBecause = because;
    }
    Descendants.killWith(process);
    guard.close();
  }

  /** Returns once it cannot be running any more. */
  void close() throws InterruptedException {
    kill(null);
    process.waitFor();
    replying.shutdown();
    mailbox.close();
    deleteScratch();
  }

  private void readRequests() {
    try (var in = new DataInputStream(new BufferedInputStream(process.getInputStream()))) {
      while (readRequest(in)) {
        // Until the process ends.
      }
    } catch (IOException hasEnded) {
      // Its ending says why.
    }
  }

  private boolean readRequest(DataInputStream in) throws IOException {
    long number = in.readLong();
    int length = in.readInt();
    if (number <= 0 || length <= 0 || length > ProgramCall.MAX_MESSAGE_BYTES) {
      kill("it wrote to the descriptor that leads to its driver");
      return false;
    }
    List<Slice> slices = new ArrayList<>();
    try {
      for (int left = length; left > 0; left -= ProgramCall.SLICE_BYTES) {
        byte[] bytes = new byte[Math.min(left, ProgramCall.SLICE_BYTES)];
        in.readFully(bytes);
        slices.add(keep(bytes));
      }
    } catch (IOException e) {
      Mailbox.delete(slices);
      throw e;
    }
    mailbox.addRequest(number, slices);
    return true;
  }

  /** A program cannot go on without one of its messages. */
  Slice keep(byte[] bytes) throws IOException {
    try {
      return store.add(bytes);
    } catch (IOException e) {
      kill("its node could not keep a message: " + e);
      throw e;
    }
  }

  private void writeReply(long number, List<Slice> slices) {
    try {
      // All slices but the last are full.
      byte[] last = read(slices.get(slices.size() - 1));
      DataOutputStream out = new DataOutputStream(process.getOutputStream());
      out.writeLong(number);
      out.writeInt((slices.size() - 1) * ProgramCall.SLICE_BYTES + last.length);
      for (Slice slice : slices.subList(0, slices.size() - 1)) {
        out.write(read(slice));
      }
      out.write(last);
      out.flush();
    } catch (IOException e) {
      kill(null); // Unless it has ended, it would wait for ever.
    } finally {
      Mailbox.delete(slices);
    }
  }

  private byte[] read(Slice slice) throws IOException {
    try {
      return slice.read();
    } catch (IOException e) {
      kill("its node could not read a message: " + e);
      throw e;
    }
  }

  private void readErrors() {
    char[] buffer = new char[8192];
    try (Reader in = new InputStreamReader(process.getErrorStream(), StandardCharsets.UTF_8)) {
      for (int length = in.read(buffer); length >= 0; length = in.read(buffer)) {
        mailbox.addErrors(new String(buffer, 0, length));
        mailbox.awaitRoomForErrors();
      }
    } catch (IOException | InterruptedException hasEnded) {
      // The JDK closes the pipe once the process has ended.
    }
  }

  private void awaitEnd(Thread requests, Thread errors) {
    try {
      boolean diskWasFull;
      boolean diskHadFailed;
      do {
        diskWasFull = isDiskFull(scratch.getParent());
        diskHadFailed = !Files.isWritable(scratch);
      } while (!process.waitFor(DISK_CHECK_MILLIS, TimeUnit.MILLISECONDS));
      guard.close(); // What the program left behind would hold the pipes open.
      requests.join();
      errors.join(LAST_WORDS_MILLIS);
      diskWasFull |= isDiskFull(scratch.getParent());
      diskHadFailed |= !Files.isWritable(scratch);
      String unsaved = unsavedFiles();
      deleteScratch();
      String because =
          guard.killedForAStall()
              ? "its node's daemon did not run for %d s. Look for swapping or a pause on that machine"
                  .formatted(ProgramSupervisor.LEASE.toSeconds())
              : killedBecause;
      mailbox.end(
          new Ending(process.exitValue(), because, diskWasFull, diskHadFailed, unsaved, site));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private String unsavedFiles() {
    try {
      substitute.requireNothingLeft(shape.folder());
      return null;
    } catch (UserError left) {
      return left.getMessage();
    } catch (IOException | UncheckedIOException e) {
      return "the program's working folder cannot be read: " + e;
    }
  }

  private synchronized void deleteScratch() {
    try {
      Folders.delete(scratch);
    } catch (IOException | UncheckedIOException e) {
      LOG.warn("{} stays until the node is restarted: {}", scratch, e.toString());
    }
  }

  private static boolean isDiskFull(Path folder) {
    return folder.toFile().getUsableSpace() < MIN_FREE_BYTES;
  }

  private static Optional<Map<String, Object>> identityOf(String folder) {
    try {
      return Files.isDirectory(Path.of(folder))
          ? Optional.of(Files.readAttributes(Path.of(folder), "unix:dev,ino"))
          : Optional.empty();
    } catch (IOException e) {
      return Optional.empty();
    }
  }
}
