package carpool.chaos.testbed;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Gives each machine of the testbed a wall clock of its own, without touching the host's. Its
 * processes load libfaketime, which adds to the time an offset that it reads from a file every
 * second. As on a real machine whose clock is set, the monotonic clock is not affected.
 */
public final class Clocks {
  private static final String LIBRARY = "faketime/libfaketimeMT.so.1";

  private final Path folder;
  private final Optional<Path> library;

  /**
   * @param settable false to leave every process on the host's clock
   */
  Clocks(Path folder, boolean settable) throws IOException, InterruptedException {
    this.folder = Files.createDirectories(folder);
    this.library = settable ? findLibrary() : Optional.empty();
    if (library.isPresent()) {
      // Each process that is killed leaves a file of the library's there.
      Shell.run("mount -t tmpfs chaos /dev/shm");
    }
  }

  /** Looks where the distributions' packages and `make install` put it. */
  public static Optional<Path> findLibrary() {
    String architecture = System.getProperty("os.arch").replace("amd64", "x86_64");
    return Stream.of(
            "/usr/lib/" + architecture + "-linux-gnu", "/usr/lib64", "/usr/lib", "/usr/local/lib")
        .map(lib -> Path.of(lib, LIBRARY))
        .filter(Files::exists)
        .findFirst();
  }

  /** What to put before a command, for it to have the clock of the machine on that switch port. */
  List<String> wrapper(int port) {
    return library
        .map(
            path ->
                List.of(
                    "env",
                    "LD_PRELOAD=" + path,
                    "FAKETIME_TIMESTAMP_FILE=" + file(port),
                    "FAKETIME_CACHE_DURATION=1",
                    "FAKETIME_DONT_FAKE_MONOTONIC=1",
                    "FAKETIME_FORCE_MONOTONIC_FIX=0",
                    "NO_FAKE_STAT=1"))
        .orElse(List.of());
  }

  /**
   * Puts the machine's clock so far ahead of the true time. Its processes follow within a second.
   */
  public void set(int port, Duration offset) throws IOException {
    Path draft =
        Files.writeString(folder.resolve(port + ".new"), "%+d%n".formatted(offset.toSeconds()));
    Files.move(draft, file(port), StandardCopyOption.ATOMIC_MOVE);
  }

  /** Asks a new process on the machine for the time, and returns how far ahead it is. */
  public Duration measureOffset(int port) throws IOException, InterruptedException {
    long seconds = Long.parseLong(Shell.run("\"$@\" date +%s", wrapper(port).toArray()));
    return Duration.ofSeconds(seconds - Instant.now().getEpochSecond());
  }

  /**
   * Whether the process really takes its time from the machine's clock. False once it has ended.
   */
  public boolean governs(int port, ProcessHandle process) {
    Path proc = Path.of("/proc/" + process.pid());
    try {
      return contains(proc.resolve("maps"), "libfaketime")
          && contains(proc.resolve("environ"), file(port) + "\0");
    } catch (IOException ended) {
      return false;
    }
  }

  /**
   * Returns a command that runs the interpreter on the host's clock. Under libfaketime 0.9.10,
   * Python's {@code time.sleep} fails with EINVAL. The JVMs that a program talks to still have
   * their machine's.
   */
  public String exempt(String interpreter) throws IOException {
    if (library.isEmpty()) {
      return interpreter;
    }
    String script =
        "#!/bin/sh\nunset LD_PRELOAD\nexec '%s' \"$@\"\n"
            .formatted(interpreter.replace("'", "'\\''"));
    Path wrapper = Files.writeString(folder.resolve("python"), script);
    return Files.setPosixFilePermissions(wrapper, PosixFilePermissions.fromString("rwx------"))
        .toString();
  }

  private static boolean contains(Path file, String text) throws IOException {
    return new String(Files.readAllBytes(file), StandardCharsets.ISO_8859_1).contains(text);
  }

  private Path file(int port) {
    return folder.resolve("port" + port);
  }
}
