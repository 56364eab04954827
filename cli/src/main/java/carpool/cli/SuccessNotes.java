package carpool.cli;

import carpool.cli.host.Folders;
import carpool.pool.UnavailableException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;

/**
 * Tells the journal that a night's success was reported, which ends that night's retries.
 *
 * <p>If the pool does not answer, it may have the note all the same, and a retry would then run the
 * programs again. So the command still succeeds, and leaves the note for the next one to send.
 */
final class SuccessNotes {
  private final Path unsent;

  SuccessNotes(Path poolDir) {
    unsent = poolDir.resolve("unsent-successes");
  }

  void send(String night, Runnable note) {
    try {
      note.run();
    } catch (UnavailableException silent) {
      System.err.println(
          "warning: this command succeeded, but the pool stopped answering before it could note that."
              + " If the next run has the same arguments and comes from another machine, give it"
              + " --again.");
      try {
        Files.write(Files.createDirectories(unsent).resolve(night), new byte[0]);
      } catch (IOException e) {
        System.err.println("warning: give --again on this machine too, because of this: " + e);
      }
    }
  }

  /** Call it before a submission. {@code note} is given each night's id. */
  void sendUnsent(Consumer<String> note) throws IOException {
    if (Files.isDirectory(unsent)) {
      for (Path file : Folders.list(unsent)) {
        note.accept(file.getFileName().toString());
        Files.deleteIfExists(file);
      }
    }
  }
}
