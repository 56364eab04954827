package carpool.node.store;

import carpool.link.Calls;
import carpool.link.Digest;
import carpool.link.Meter;
import carpool.link.RefusedException;
import carpool.link.UnreachableException;
import carpool.link.WireWriter;
import carpool.metadata.spec.StoredFile;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** Reads a blob from its holders. They serve what is on their disks: the verification is here. */
final class Fetcher {
  private static final int WINDOWS_IN_FLIGHT = 3;

  private final Calls calls;

  Fetcher(Calls calls) {
    this.calls = calls;
  }

  /**
   * Tries the holders in order, passing over those that are slow to answer, and blocks until {@code
   * target} holds the verified, unsynced blob. Each holder starts from the beginning, so that wrong
   * bytes have one culprit.
   *
   * @throws RefusedException {@link StoreClient#GONE}, leaving anything in the target. It
   *     suppresses the failure of each holder that may still have a copy.
   */
  void fetch(StoredFile file, Path target, Meter meter) throws IOException {
    List<String> failures = new ArrayList<>();
    List<RuntimeException> unanswered = new ArrayList<>();
    RollCall holders = new RollCall(file.holders(), holder -> window(holder, file, 0, 0, meter));
    while (holders.hasNext()) {
      RollCall.Answer answer = holders.next();
      int holder = answer.holder();
      try (OutputStream out = Files.newOutputStream(target)) {
        Answers.await(answer.reply());
        if (read(holder, file, out, meter).equals(file.digest())) {
          return;
        }
        failures.add("node " + holder + ": its copy is corrupt");
        // Tells the holder, which would otherwise not know until its next scrub.
        new StoreClient(calls).verify(holder, file.digest());
      } catch (RefusedException | UnreachableException e) {
        failures.add("node " + holder + ": " + e.getMessage());
        if (!(e instanceof RefusedException refused)
            || refused.code() == RefusedException.UNEXPECTED) {
          unanswered.add(e);
        }
      }
    }
    var gone =
        new RefusedException(
            StoreClient.GONE,
            "no intact copy of "
                + file.name()
                + " can be reached ("
                + String.join("; ", failures)
                + ")");
    unanswered.forEach(gone::addSuppressed);
    throw gone;
  }

  private Digest read(int holder, StoredFile file, OutputStream out, Meter meter)
      throws IOException {
    Digest.Hasher hasher = Digest.hasher();
    Queue<CompletableFuture<byte[]>> windows = new ArrayDeque<>();
    long asked = 0;
    while (asked < file.bytes() || !windows.isEmpty()) {
      while (asked < file.bytes() && windows.size() < WINDOWS_IN_FLIGHT) {
        long length = Math.min(StoreOp.WINDOW_BYTES, file.bytes() - asked);
        windows.add(window(holder, file, asked, length, meter));
        asked += length;
      }
      byte[] window = Answers.await(windows.remove());
      if (window.length == 0) {
        break; // The holder's copy is too short.
      }
      hasher.put(window, 0, window.length);
      out.write(window);
    }
    return hasher.finish();
  }

  private CompletableFuture<byte[]> window(
      int holder, StoredFile file, long offset, long length, Meter meter) {
    WireWriter request = StoreOp.READ.request().digest(file.digest()).varint(offset);
    return calls.call(holder, request.varint(length).toBytes(), meter);
  }
}
