package carpool.shuffle.worker;

import carpool.link.Digest;
import carpool.link.Frames;
import carpool.link.Meter;
import carpool.link.Transmission;
import carpool.link.UnreachableException;
import carpool.shuffle.health.Loop;
import carpool.shuffle.protocol.DiskBudget;
import carpool.shuffle.protocol.MapReport;
import carpool.shuffle.protocol.Messages;
import carpool.shuffle.protocol.PartitionHandle;
import carpool.shuffle.scale.CountingFiles;
import carpool.shuffle.scale.DiskModel;
import carpool.shuffle.scale.WideStage;
import carpool.shuffle.worker.storage.FolderSet;
import carpool.shuffle.worker.storage.MapOutput;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * The real worker of a {@link WideStage}'s first node, with the real writer and reader of its
 * tasks, on {@link CountingFiles}. Each piece is its input and partition, and then zeros.
 */
public final class MeasuredNode {
  public static final int NODE = 0;

  /** An Ethernet packet, less the link's headers. */
  static final int FRAME_BYTES = 1_400;

  /** A mapper ends its blocks about this often in one of Larkspur's chunks. */
  private static final int BLOCKS_IN_A_PIECE = 32;

  /** The processor time of one kind of the daemon's work. */
  public static final class Work {
    public long nanos;
    public long longestNanos;
  }

  private record Queued(Transmission transmission, CompletableFuture<Void> sent) {}

  public final CountingFiles files;
  public final Map<String, Work> work = new TreeMap<>();
  public long sentBytes;

  private final WideStage stage;
  private final Digest id;
  private final DiskModel disk;
  private final ShuffleWorker worker;
  private final LocalShuffle local;
  private final Queue<Queued> outgoing = new ArrayDeque<>();
  private final byte[] rows;

  /** For the inputs that this node holds. Their checksums must be the real ones. */
  private final Map<Integer, Digest> checksums = new HashMap<>();

  private Runnable onQueued = () -> {};
  private String current;

  public MeasuredNode(
      WideStage stage, Digest id, Loop loop, DiskModel disk, long bufferBytes, long taskBytes) {
    this.stage = stage;
    this.id = id;
    this.disk = disk;
    this.files = new CountingFiles(disk);
    this.rows = new byte[(int) (2 * stage.chunkBytes() / stage.partitions)];
    Path folder = files.root().resolve("stages");
    this.worker =
        new ShuffleWorker(
            NODE,
            FolderSet.of(folder),
            (node, call, meter) ->
                CompletableFuture.failedFuture(
                    new UnreachableException("nothing should be pulled")),
            new Link(),
            new Unlimited(),
            bufferBytes,
            0,
            task -> loop.execute(continuing(task)),
            task -> loop.schedule(ShuffleWorker.LAST_FRAMES_MILLIS, continuing(task)),
            loop::nowMillis);
    this.local =
        new LocalShuffle(
            folder, call -> handle(call).join(), new AtomicLong()::incrementAndGet, taskBytes);
  }

  public CompletableFuture<byte[]> handle(byte[] request) {
    return timed(Messages.decode(request).getBodyCase().name(), () -> worker.handle(request));
  }

  /** Work that a request leaves to another thread counts as that request's. */
  private Runnable continuing(Runnable task) {
    String name = current;
    return () -> timed(name, task);
  }

  private void timed(String name, Runnable task) {
    timed(
        name,
        () -> {
          task.run();
          return null;
        });
  }

  private <T> T timed(String name, Supplier<T> task) {
    current = name;
    disk.setReader("the daemon");
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    T result = task.get();
    long nanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
    Work its = work.computeIfAbsent(name, key -> new Work());
    its.nanos += nanos;
    its.longestNanos = Math.max(its.longestNanos, nanos);
    return result;
  }

  static byte[] stamp(int input, int partition) {
    return ByteBuffer.allocate(2 * Integer.BYTES).putInt(~input).putInt(~partition).array();
  }

  /** A piece's bytes, at the start of an array that the next call overwrites. */
  private byte[] rowsOf(int input, int partition) {
    byte[] stamp = stamp(input, partition);
    System.arraycopy(stamp, 0, rows, 0, stamp.length);
    return rows;
  }

  Digest digestOf(int input, int partition) {
    return Digest.of(rowsOf(input, partition), 0, stage.pieceBytes(input, partition));
  }

  /** Of an input's map output. It is made up if this node could not tell. */
  public Digest checksumOf(int input) {
    if (!stage.holders(input).contains(NODE)) {
      return new Digest(1, input);
    }
    return checksums.computeIfAbsent(
        input,
        key -> {
          Digest[] digests = new Digest[stage.partitions];
          Arrays.setAll(digests, partition -> digestOf(input, partition));
          return Digest.of(MapOutput.footer(stage.pieceBytes(input), digests));
        });
  }

  public MapReport map(int input) {
    disk.setReader("mappers");
    long[] sizes = stage.pieceBytes(input);
    try (MapOutputWriter output = local.newOutput(stage.partitions)) {
      for (int block = 0; block < BLOCKS_IN_A_PIECE; block++) {
        for (int partition = 0; partition < sizes.length; partition++) {
          int from = (int) (sizes[partition] * block / BLOCKS_IN_A_PIECE);
          int to = (int) (sizes[partition] * (block + 1) / BLOCKS_IN_A_PIECE);
          output.append(partition, rowsOf(input, partition), from, to - from);
        }
      }
      return local.keep(id, input, output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Reads a partition as a reducer does, and says whether every byte of it is right. */
  public boolean reduce(PartitionHandle handle) throws IOException {
    byte[] found = new byte[rows.length];
    try (InputStream in = local.open(handle)) {
      disk.setReader("the reducer");
      for (int input = 0; input < stage.inputs(); input++) {
        int bytes = stage.pieceBytes(input, handle.partition());
        int count = in.readNBytes(found, 0, bytes);
        if (!Arrays.equals(found, 0, count, rowsOf(input, handle.partition()), 0, bytes)) {
          return false;
        }
      }
      return in.read() < 0;
    }
  }

  void receive(List<byte[]> frames) {
    timed("receiving frames", () -> frames.forEach(worker::onFrame));
  }

  void whenFramesAreQueued(Runnable action) {
    onQueued = action;
  }

  /** Makes the frames of the node's next transmission, and returns whether it had one. */
  boolean transmit() {
    Queued next = outgoing.poll();
    if (next != null) {
      timed("sending frames", () -> transmit(next));
    }
    return next != null;
  }

  private void transmit(Queued queued) {
    try {
      for (int index = 0; index < queued.transmission.frameCount(); index++) {
        sentBytes += queued.transmission.frame(index).length;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    queued.sent.complete(null);
  }

  private final class Link implements Frames {
    @Override
    public int maxPayloadBytes() {
      return FRAME_BYTES;
    }

    @Override
    public CompletableFuture<Void> send(Transmission transmission, Meter meter) {
      Queued queued = new Queued(transmission, new CompletableFuture<>());
      outgoing.add(queued);
      onQueued.run();
      return queued.sent;
    }
  }

  private static final class Unlimited implements DiskBudget {
    @Override
    public void reserve(long bytes) {}

    @Override
    public void release(long bytes) {}
  }
}
