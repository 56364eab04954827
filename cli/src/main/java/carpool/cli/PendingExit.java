package carpool.cli;

import carpool.cli.host.Folders;
import carpool.link.Threads;
import carpool.pool.Journal;
import carpool.pool.Json;
import carpool.pool.jobs.RetryState;
import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.type.TypeReference;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Collections;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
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

  /** A child that works for a command has that command's id. */
  private static final String COMMAND = System.getProperty(PROPERTY, UUID.randomUUID().toString());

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
   * Call it before a submission of these jobs. The files of other nights are left alone, since
   * their commands may be alive and about to exit.
   */
  void takeBack(Collection<String> jobs, Consumer<Map<String, RetryState>> restore)
      throws IOException {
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
      if (!Collections.disjoint(jobs, programs.keySet())) {
        restore.accept(programs);
        Files.deleteIfExists(file);
      }
    }
  }
}
