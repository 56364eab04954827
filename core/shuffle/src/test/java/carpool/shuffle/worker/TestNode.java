package carpool.shuffle.worker;

import carpool.link.Calls;
import carpool.link.Digest;
import carpool.link.Frames;
import carpool.link.Meter;
import carpool.link.RefusedException;
import carpool.link.Transmission;
import carpool.shuffle.protocol.DiskBudget;
import carpool.shuffle.protocol.MapReport;
import carpool.shuffle.protocol.Request;
import carpool.shuffle.protocol.SealedPartition;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** A node whose calls run at once, on the caller's thread, and whose frames go nowhere. */
final class TestNode implements Closeable {
  static final Digest STAGE = new Digest(1, 2);
  static final long SESSION = 5;

  final Path folder;
  final ShuffleWorker exchange;
  final LocalShuffle local;
  final List<byte[]> frames = new ArrayList<>();

  private long freeBytes;

  TestNode(int self, Path folder, long diskBytes, Calls calls) {
    this.folder = folder;
    this.freeBytes = diskBytes;
    this.exchange =
        new ShuffleWorker(
            self,
            folder,
            calls,
            new Recorder(),
            new Budget(),
            Runnable::run,
            Runnable::run,
            () -> 0);
    this.local =
        new LocalShuffle(
            folder, request -> exchange.handle(request).join(), new AtomicLong()::incrementAndGet);
  }

  static byte[] randomBytes(int count, long seed) {
    byte[] bytes = new byte[count];
    new Random(seed).nextBytes(bytes);
    return bytes;
  }

  /** Appends the pieces a little at a time, in turn, as an encoder does. */
  MapReport map(int input, byte[]... pieces) throws IOException {
    int blockBytes = 700_001;
    int longest = Arrays.stream(pieces).mapToInt(piece -> piece.length).max().orElseThrow();
    try (MapOutputWriter output = local.newOutput(pieces.length)) {
      for (int at = 0; at < longest; at += blockBytes) {
        for (int p = 0; p < pieces.length; p++) {
          if (at < pieces[p].length) {
            output.append(p, pieces[p], at, Math.min(blockBytes, pieces[p].length - at));
          }
        }
      }
      return local.keep(STAGE, input, output);
    }
  }

  static Request.Collect collection(MapReport report, int partition, Integer... sources) {
    List<Integer> partitions = List.of(partition);
    Request.Wanted wanted =
        new Request.Wanted(
            report.input(), report.root(), report.bundleBytes(partitions), List.of(sources));
    return new Request.Collect(STAGE, SESSION, partitions, List.of(wanted));
  }

  byte[] ask(Request request) {
    return exchange.handle(request.encode()).join();
  }

  InputStream open(MapReport report, int partition) throws IOException {
    return local.open(sealed(report, partition));
  }

  static SealedPartition sealed(MapReport report, int partition) {
    Digest.Hasher seal = Digest.hasher();
    SealedPartition.include(
        seal, report.input(), report.root(), report.pieceBytes().get(partition));
    return new SealedPartition(STAGE, SESSION, partition, seal.finish());
  }

  Path file(String name) {
    return folder.resolve(STAGE.hex()).resolve(name);
  }

  long freeBytes() {
    return freeBytes;
  }

  @Override
  public void close() throws IOException {
    exchange.close();
  }

  private final class Budget implements DiskBudget {
    @Override
    public void reserve(long bytes) {
      if (bytes < 0) {
        throw new IllegalArgumentException("reserved " + bytes);
      } else if (bytes > freeBytes) {
        throw new RefusedException(FULL, "the disk is full");
      }
      freeBytes -= bytes;
    }

    @Override
    public void release(long bytes) {
      freeBytes += bytes;
    }
  }

  private final class Recorder implements Frames {
    @Override
    public int maxPayloadBytes() {
      return 100;
    }

    @Override
    public CompletableFuture<Void> send(Transmission transmission, Meter meter) {
      try {
        for (int index = 0; index < transmission.frameCount(); index++) {
          frames.add(transmission.frame(index));
        }
      } catch (IOException e) {
        // It ends the transmission, as on the link.
      }
      return CompletableFuture.completedFuture(null);
    }
  }
}
