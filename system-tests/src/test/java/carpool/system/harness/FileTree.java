package carpool.system.harness;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** A folder and all below it. A pool may be making and deleting files there meanwhile. */
public record FileTree(Path root) {
  public FileTree resolve(String name) {
    return new FileTree(root.resolve(name));
  }

  /** Without the hidden list that `get` leaves beside an output's files. */
  public List<Path> files() {
    return walk(root.toFile())
        .filter(file -> file.isFile() && !file.getName().equals(".carpool-files"))
        .map(File::toPath)
        .sorted()
        .toList();
  }

  public long bytes() {
    return files().stream().mapToLong(file -> file.toFile().length()).sum();
  }

  public Path write(String name, String text) {
    Path file = root.resolve(name);
    Unchecked.call(() -> Files.createDirectories(file.getParent()));
    return Unchecked.call(() -> Files.writeString(file, text));
  }

  public void delete() {
    walk(root.toFile()).toList().forEach(File::delete);
  }

  /** The same names, and in each file the same bytes. */
  public void assertIdenticalTo(FileTree expected) {
    assertThat(names()).as("files in %s", root).isNotEmpty().isEqualTo(expected.names());
    for (Path name : names()) {
      long offset =
          Unchecked.call(() -> Files.mismatch(root.resolve(name), expected.root.resolve(name)));
      assertThat(offset).as("first byte that differs in %s", root.resolve(name)).isEqualTo(-1);
    }
  }

  /** Flips a bit in the middle of the file. Returns false if it is empty, or no longer there. */
  public static boolean flipBit(Path file) {
    try (var channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      long middle = channel.size() / 2;
      var bytes = ByteBuffer.allocate(1);
      return channel.read(bytes, middle) == 1
          && channel.write(ByteBuffer.wrap(new byte[] {(byte) (bytes.get(0) ^ 0x10)}), middle) == 1;
    } catch (IOException deleted) {
      return false;
    }
  }

  private List<Path> names() {
    return files().stream().map(root::relativize).toList();
  }

  /** Children come before their folder. Unlike Files.walk, it does not mind one that vanishes. */
  private static Stream<File> walk(File file) {
    File[] children = file.listFiles();
    return children == null
        ? Stream.of(file)
        : Stream.concat(Arrays.stream(children).flatMap(FileTree::walk), Stream.of(file));
  }
}
