package carpool.cli;

import carpool.cli.host.Deadline;
import carpool.cli.host.Folders;
import carpool.link.Threads;
import carpool.pool.Journal;
import carpool.pool.Json;
import carpool.pool.UserError;
import carpool.pool.jobs.RetryState;
import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.type.TypeReference;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Collections;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ExitCode;

/**
 * A file in the pool's folder that lasts from just before a command notes its night's success in
 * the journal until that command exits. If a submission finds one, nobody has seen the status 0. So
 * it takes the note back, and is judged as a retry.
 *
 * <p>The file is not synced. If a power cut leaves it empty, the note stands.
 */
final class PendingExit {
  private static final String PROPERTY = "carpool.command";

  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final long LOOK_MILLIS = 20;
  private static final Pattern PROCESS = Pattern.compile("_(([0-9]{1,18})_[0-9]+)$");

  /** A child that works for a command has that command's id, which ends with its process's. */
  private static final String COMMAND =
      System.getProperty(PROPERTY, UUID.randomUUID() + "_" + idOf(ProcessHandle.current()));

  private final Path folder;

  PendingExit(Path poolDir) {
    folder = poolDir.resolve("pending-exits");
  }

  /** For the JVM of a child. It leaves its file to this process, which exits after it. */
  static String flagForChild() {
    return "-D" + PROPERTY + "=" + COMMAND;
  }

  /** Call it before {@link Journal#noteSuccess}, with what that will change. */
  void begin(Map<String, RetryState> programs) {
    try {
      if (!programs.isEmpty()) {
        Files.write(Files.createDirectories(folder).resolve(COMMAND), Json.toBytes(programs));
      }
    } catch (IOException readOnlyOrFull) {
      // The night has succeeded all the same, and the file matters only if the command is killed.
    }
  }

  /** Ends the process at once with status 0 if this command has a file, and otherwise returns. */
  void end() {
    Path file = folder.resolve(COMMAND);
    if (System.getProperty(PROPERTY) == null && Files.exists(file)) {
      Threads.stopIo();
      System.out.flush();
      System.err.flush();
      Runtime runtime = Runtime.getRuntime();
      // Nothing that takes time may come between these two, and so no shutdown hook runs.
      file.toFile().delete();
      runtime.halt(ExitCode.OK);
    }
  }

  /**
   * Call it before a submission of these jobs. It waits for a command that is still alive on this
   * machine, since that may yet exit with 0. The files of other nights are left alone.
   */
  void takeBack(Collection<String> jobs, Consumer<Map<String, RetryState>> restore)
      throws IOException, InterruptedException {
    if (!Files.isDirectory(folder)) {
      return;
    }
    for (Path file : Folders.list(folder)) {
      Map<String, RetryState> programs;
      try {
        programs = Json.MAPPER.readValue(Files.readAllBytes(file), new TypeReference<>() {});
      } catch (NoSuchFileException | JacksonException exitedOrNotYetWritten) {
        continue;
      }
      if (!Collections.disjoint(jobs, programs.keySet()) && outlastsItsCommand(file)) {
        restore.accept(programs);
        Files.deleteIfExists(file);
      }
    }
  }

  private static boolean outlastsItsCommand(Path file) throws InterruptedException {
    String command = file.getFileName().toString();
    Matcher process = PROCESS.matcher(command);
    if (process.find() && !command.equals(COMMAND)) {
      long pid = Long.parseLong(process.group(2));
      Deadline due = Deadline.after(PATIENCE);
      while (isAlive(pid, process.group(1))) {
        if (due.hasPassed()) {
          throw new UserError(
              "nothing was submitted, because an earlier run of these programs (process %d) has succeeded and has not exited. Resume it or kill it."
                  .formatted(pid));
        }
        Thread.sleep(LOOK_MILLIS);
      }
    }
    return Files.exists(file);
  }

  /** One that has ended is listed until its parent reaps it, but without a command line. */
  private static boolean isAlive(long pid, String id) {
    return ProcessHandle.of(pid)
        .filter(process -> idOf(process).equals(id) && process.info().commandLine().isPresent())
        .isPresent();
  }

  /** A pid alone may be used again, or be that of another container's process. */
  private static String idOf(ProcessHandle process) {
    return process.pid() + "_" + process.info().startInstant().orElse(Instant.EPOCH).toEpochMilli();
  }
}
