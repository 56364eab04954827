package carpool.chaos.testbed;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import carpool.cli.host.Folders;
import carpool.link.Digest;
import carpool.metadata.spec.DataFolder;
import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.StoredFile;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * A node's folder, as a file system in memory that only this mount namespace sees. Logs are spared
 * by every fault but a full disk, so that they tell the whole story. A second data folder is
 * another such file system. Only the first becomes full or read-only.
 */
public final class NodeDisk {
  private static final int FLIPS_A_FOLDER = 6;

  /** Or mount would repeat the owner's outer id, which a user's namespace does not know. */
  private static final String REMOUNT = "mount --options-mode ignore -o remount";

  private static final String MOVE_MOUNT = "mount --bind \"$1\" \"$2\"; umount --lazy \"$1\"";

  private final NodeSpec node;
  private final Path oldCopy;
  private volatile boolean backedUp;

  NodeDisk(NodeSpec node, Path oldCopy) throws IOException, InterruptedException {
    this.node = node;
    this.oldCopy = oldCopy;
    for (Path root : roots()) {
      Shell.run(
          "mkdir -p \"$1\"; mount -t tmpfs -o size=$2,mode=700 disk \"$1\"",
          root,
          node.diskBytes());
    }
    Files.createDirectory(node.logs());
  }

  /** Copies the folders as a backup program would: file by file, while the node runs. */
  public void backUp() throws IOException, InterruptedException {
    Shell.run("rm -rf \"$1\"; mkdir \"$1\"", oldCopy);
    for (Path root : roots()) {
      Shell.run("cp -a \"$1\" \"$2\" || true; rm -rf \"$2/logs\"", root, copyOf(root));
    }
    backedUp = !files(oldCopy).isEmpty();
  }

  /** Whether there is anything to {@link #restore}. */
  public boolean isBackedUp() {
    return backedUp;
  }

  /** Returns how many files it deleted. */
  public int wipe() throws IOException {
    int files = filesIn(DataFolder::root).size() - files(node.logs()).size();
    for (Path root : roots()) {
      for (Path entry : Folders.list(root)) {
        if (!entry.equals(node.logs())) {
          Folders.delete(entry);
        }
      }
    }
    return files;
  }

  /** Returns how many files it put back. */
  public int restore() throws IOException, InterruptedException {
    wipe();
    for (Path root : roots()) {
      Shell.run("cp -a \"$1/.\" \"$2\"", copyOf(root), root);
    }
    return files(oldCopy).size();
  }

  /** Returns how many files went with the disk. */
  public int unmountSecond() throws IOException, InterruptedException {
    Shell.run(MOVE_MOUNT, roots().get(1), Files.createDirectories(shelf()));
    return files(shelf()).size();
  }

  public void mountSecondAgain() throws IOException, InterruptedException {
    Shell.run(MOVE_MOUNT, shelf(), roots().get(1));
  }

  private Path shelf() {
    return Path.of(oldCopy + "-unmounted");
  }

  private List<Path> roots() {
    return node.dataFolders().stream().map(DataFolder::root).toList();
  }

  private Path copyOf(Path root) {
    return oldCopy.resolve("disk" + roots().indexOf(root));
  }

  private List<File> filesIn(Function<DataFolder, Path> subfolder) {
    return node.dataFolders().stream().map(subfolder).flatMap(it -> files(it).stream()).toList();
  }

  /** Leaves no free block, and returns whether a write then failed. */
  public boolean fill() throws IOException, InterruptedException {
    // A tmpfs cannot shrink below its use, which may be growing.
    String said =
        Shell.run(
            """
            until $2,size=$(($(df -k --output=used "$1" | tail -1) + 1024))k "$1"
            do sleep 0.01; done
            LC_ALL=C cat /dev/zero >"$1/ballast" || true""",
            node.dir(),
            REMOUNT);
    return said.contains("No space left");
  }

  public void makeRoom() throws IOException, InterruptedException {
    Shell.run("rm -f \"$1/ballast\"; $2,size=$3 \"$1\"", node.dir(), REMOUNT, node.diskBytes());
  }

  /**
   * Covers the folder with a read-only view of itself, since Linux remounts no file system that has
   * files open for writing. Returns whether a write then failed.
   */
  public boolean makeReadOnly() throws IOException, InterruptedException {
    String said =
        Shell.run(
            """
            mkdir -p "$2"
            mount --bind "$1" "$2"
            mount --bind "$1/logs" "$2/logs"
            mount --options-mode ignore -o remount,bind,ro "$2"
            mount --rbind "$2" "$1"
            umount --lazy "$2"
            LC_ALL=C touch "$1/probe" || true""",
            node.dir(),
            oldCopy + "-view");
    return said.contains("Read-only file system");
  }

  public void makeWritable() throws IOException, InterruptedException {
    Shell.run("umount --lazy \"$1\"", node.dir());
  }

  /**
   * Damages some blobs, some shuffle data and some of the tasks' temporary files, keeping lengths
   * and times. Returns how many.
   */
  public int flipBits(Random random) {
    int flipped = 0;
    for (List<File> kind :
        List.of(filesIn(DataFolder::blobs), filesIn(DataFolder::stages), filesOfTasks())) {
      List<File> files = new ArrayList<>(kind);
      Collections.shuffle(files, random);
      for (File file : files.subList(0, Math.min(FLIPS_A_FOLDER, files.size()))) {
        flipped += flipBit(file, random) ? 1 : 0;
      }
    }
    return flipped;
  }

  /**
   * The executor's temporary files, and the outputs and copies that are being written. Not the
   * native libraries that it has unpacked and is running.
   */
  private List<File> filesOfTasks() {
    List<Path> scratches = node.dataFolders().stream().map(DataFolder::scratch).toList();
    Stream<File> drafts =
        filesIn(DataFolder::scratch).stream()
            .filter(file -> scratches.contains(file.toPath().getParent()));
    return Stream.concat(filesIn(DataFolder::executorTemp).stream(), drafts)
        .filter(file -> !file.getName().contains(".so"))
        .toList();
  }

  /** Damages one of ZooKeeper's logs or snapshots, or returns 0. A log's padding is spared. */
  public int flipKeeperBits(Random random) throws IOException {
    List<File> files =
        files(node.zooKeeper().resolve("data")).stream()
            .filter(file -> file.getName().matches("(log|snapshot)\\.[0-9a-f]+"))
            .toList();
    if (files.isEmpty()) {
      return 0;
    }
    Path file = files.get(random.nextInt(files.size())).toPath();
    byte[] bytes = Files.readAllBytes(file);
    int used = bytes.length;
    while (used > 0 && bytes[used - 1] == 0) {
      used--;
    }
    if (used == 0) {
      return 0;
    }
    bytes[random.nextInt(used)] ^= (byte) (1 << random.nextInt(8));
    Files.write(file, bytes);
    return 1;
  }

  /** Takes the folder away in one step, since its server is running. Returns how many files. */
  public int wipeKeeper() throws IOException {
    Path gone = Files.move(node.zooKeeper(), Path.of(node.dir(), "wiped"));
    int files = files(gone).size();
    Folders.delete(gone);
    return files;
  }

  boolean holdsIntact(StoredFile file) {
    return node.dataFolders().stream().anyMatch(folder -> holdsIntact(folder, file));
  }

  private static boolean holdsIntact(DataFolder folder, StoredFile file) {
    try {
      return Digest.of(folder.blob(file.digest())).equals(file.digest());
    } catch (IOException absent) {
      return false;
    }
  }

  private static boolean flipBit(File file, Random random) {
    long modifiedMillis = file.lastModified();
    try (var channel = FileChannel.open(file.toPath(), READ, WRITE)) {
      long offset = random.nextLong(Math.max(1, channel.size()));
      ByteBuffer one = ByteBuffer.allocate(1);
      if (channel.read(one, offset) != 1) {
        return false;
      }
      channel.write(one.put(0, (byte) (one.get(0) ^ 1 << random.nextInt(8))).flip(), offset);
      return file.setLastModified(modifiedMillis);
    } catch (IOException deleted) {
      return false;
    }
  }

  /** Unlike Files.walk, it does not mind a file that vanishes meanwhile. */
  private static List<File> files(Path path) {
    File[] children = path.toFile().listFiles();
    return children == null
        ? Stream.of(path.toFile()).filter(File::isFile).toList()
        : Arrays.stream(children).sorted().flatMap(file -> files(file.toPath()).stream()).toList();
  }
}
