package carpool.metadata.common;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** What it takes to survive a power loss. */
public final class DurableFiles {
  private DurableFiles() {}

  /** A reader sees the old content or the new, never a mixture. */
  public static void replace(Path file, byte[] content) throws IOException {
    replace(file, content, file.resolveSibling(file.getFileName() + ".new"));
  }

  /** The same, and only its owner can read the new file. */
  public static void replacePrivately(Path file, byte[] content) throws IOException {
    replace(file, content, Files.createTempFile(file.toAbsolutePath().getParent(), ".carpool", ""));
  }

  /** The same, and a file that was there keeps its owner. */
  public static void replaceKeepingOwner(Path file, byte[] content) throws IOException {
    Path temporary = Files.write(file.resolveSibling(file.getFileName() + ".new"), new byte[0]);
    copyOwner(file, temporary);
    replace(file, content, temporary);
  }

  /**
   * Writes over the start of a small file, which costs one sync and no new block. The content needs
   * a checksum of its own, since a power loss may tear it.
   */
  public static void overwrite(Path file, byte[] content) throws IOException {
    try (FileChannel channel = FileChannel.open(file, CREATE, WRITE)) {
      for (ByteBuffer rest = ByteBuffer.wrap(content); rest.hasRemaining(); ) {
        channel.write(rest);
      }
      channel.force(false);
    }
  }

  /** An operator may be root, and the nodes run as the pool's own user. */
  public static void copyOwner(Path model, Path file) {
    try {
      Object owner = Files.getAttribute(model, "unix:uid");
      if (!owner.equals(Files.getAttribute(file, "unix:uid", NOFOLLOW_LINKS))) {
        Files.setAttribute(file, "unix:uid", owner, NOFOLLOW_LINKS);
      }
    } catch (IOException e) {
      // There is no model yet, or this user may not give files away.
    }
  }

  private static void replace(Path file, byte[] content, Path temporary) throws IOException {
    Files.write(temporary, content);
    sync(temporary);
    Files.move(temporary, file, ATOMIC_MOVE);
    sync(file.toAbsolutePath().getParent());
  }

  public static void sync(Path fileOrFolder) throws IOException {
    try (FileChannel channel = FileChannel.open(fileOrFolder, READ)) {
      channel.force(true);
    }
  }

  /** Syncs every folder above this one that we may read, whoever made it. */
  public static void syncParents(Path folder) throws IOException {
    for (Path above = folder.toRealPath().getParent(); above != null; above = above.getParent()) {
      try {
        sync(above);
      } catch (IOException notOurs) {
        // Such a folder, or one on a read-only file system, was not made for this one just now.
      }
    }
  }

  /** With its parents. It may exist already. */
  public static void createFolder(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      Path parent = folder.toAbsolutePath().getParent();
      createFolder(parent);
      Files.createDirectories(folder);
      sync(parent);
    }
  }
}
