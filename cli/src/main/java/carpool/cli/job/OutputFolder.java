package carpool.cli.job;

import carpool.cli.host.Folders;
import carpool.cli.output.FolderExchange;
import carpool.cli.output.LinkSwitch;
import carpool.cli.output.Replacement;
import carpool.cli.output.StagingFolder;
import carpool.metadata.common.DurableFiles;
import carpool.metadata.common.UserError;
import carpool.node.client.OutputList;
import carpool.node.client.PackedText;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;

/**
 * A folder that gets all of a job's part files or none, even if this process is killed. They are
 * written to a hidden draft, and {@link #publish} syncs them and puts them in place of the earlier
 * output's files in one step. The user's other files there stay. See journal/local-get.md.
 */
public final class OutputFolder implements Closeable {
  private final Path target;
  private final StagingFolder staging;
  private boolean isClosed;

  /** If the folder is itself a link, it is followed: the user named it. No link in it is. */
  public OutputFolder(Path folder) throws IOException {
    target = folder.toFile().getCanonicalFile().toPath();
    Path existing = target;
    while (!Files.exists(existing)) {
      existing = existing.getParent();
    }
    if (!Files.isDirectory(existing)) {
      throw new UserError(existing + " is a file. Name a folder for the output.");
    }
    boolean fitsBeside = existing.equals(target) && FolderExchange.isPossible(target);
    staging = new StagingFolder(fitsBeside ? target.getParent() : existing, target);
    Runtime.getRuntime().addShutdownHook(new Thread(this::discardQuietly));
  }

  /** Where to write the parts. */
  public Path draft() {
    return staging.draft();
  }

  /** When this returns, the new output survives a power loss. */
  public void publish() throws IOException {
    for (Path part : Folders.list(draft())) {
      unpackIfText(part);
    }
    try (Stream<Path> tree = Files.walk(draft())) {
      List<String> files =
          tree.filter(Files::isRegularFile).map(file -> "" + draft().relativize(file)).toList();
      Files.write(draft().resolve(OutputList.FILE), OutputList.contentFor(files));
    }
    try (Stream<Path> tree = Files.walk(draft())) {
      for (Path path : tree.toList()) {
        DurableFiles.sync(path);
      }
    }
    putInPlace();
  }

  /** Synchronized with {@link #close}, so that a signal waits for these few renames. */
  private synchronized void putInPlace() throws IOException {
    if (isClosed) {
      throw new IOException("interrupted before the output was put in " + target);
    }
    if (!Files.exists(target)) {
      DurableFiles.createFolder(target.getParent());
      Files.move(draft(), target, StandardCopyOption.ATOMIC_MOVE);
      DurableFiles.sync(target.getParent());
      return;
    }
    LinkSwitch.finishInterrupted(target);
    var replacement = Replacement.of(draft(), target);
    if (!FolderExchange.tryTo(replacement, staging)) {
      LinkSwitch.apply(replacement, staging);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    isClosed = true;
    staging.close();
  }

  private static void unpackIfText(Path part) throws IOException {
    if (PackedText.isPacked(part)) {
      try (InputStream text = PackedText.open(part)) {
        Files.copy(text, part.resolveSibling(PackedText.plainName(part.getFileName().toString())));
      }
      Files.delete(part);
    }
  }

  private void discardQuietly() {
    try {
      close();
    } catch (IOException stillBeingWritten) {
      System.err.println("carpool: could not delete " + draft());
    }
  }
}
