package carpool.node.store;

import carpool.link.Calls;
import carpool.link.Digest;
import carpool.metadata.spec.DataFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/** One node's store on a real disk, with a clock and a file system's free space to play with. */
public final class TestStore {
  public final AtomicLong clockNanos = new AtomicLong();
  final AtomicLong fileSystemFreeBytes = new AtomicLong(1L << 40);
  final Path blobs;
  final Path scratch;
  public final Disk disk;
  public final BlobStore store;
  final Uploads uploads;

  public TestStore(Path dir, long diskBytes) throws IOException {
    blobs = dir.resolve("blobs");
    scratch = dir.resolve("scratch");
    disk =
        new Disk(dir.getFileName().toString(), diskBytes, Long.MAX_VALUE, fileSystemFreeBytes::get);
    store = new BlobStore(List.of(new DataFolder(dir)), disk);
    uploads = new Uploads(store, clockNanos::get);
    disk.enforce();
  }

  StoreService service(int self, Calls calls, Executor copyThreads) {
    return new StoreService(
        store,
        disk,
        uploads,
        new Copier(self, store, calls),
        copyThreads,
        Runnable::run,
        () -> 0,
        () -> true);
  }

  public Digest put(byte[] bytes, BlobStore.Claimant claimant) throws IOException {
    return put(store, bytes, claimant);
  }

  static Digest put(BlobStore store, byte[] bytes, BlobStore.Claimant claimant) throws IOException {
    Digest digest = Digest.of(bytes);
    try (BlobStore.Draft draft = store.draft(digest, bytes.length)) {
      Files.write(draft.path(), bytes);
      draft.install(claimant);
    }
    return digest;
  }

  public Path file(Digest digest) {
    return blobs.resolve(digest.hex());
  }

  public static byte[] randomBytes(int length, long seed) {
    byte[] bytes = new byte[length];
    new Random(seed).nextBytes(bytes);
    return bytes;
  }

  static void flipBit(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 4;
    Files.write(file, bytes);
  }
}
