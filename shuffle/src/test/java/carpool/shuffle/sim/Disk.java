package carpool.shuffle.sim;

import carpool.link.Digest;
import carpool.link.RefusedException;
import carpool.shuffle.output.FinishedParts;
import carpool.shuffle.protocol.DiskBudget;
import carpool.shuffle.worker.storage.Folders;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** A machine's disk: the exchange's real files, in memory, and a model of the blob store. */
final class Disk implements DiskBudget {
  /** A map output that was written and has not been harmed. */
  record Mapped(Digest stage, int input, Digest checksum) {}

  final Path stages;
  final Set<Mapped> mapped = new HashSet<>();
  final Map<Digest, List<FinishedParts.Found>> receipts = new HashMap<>();
  int fullnesses;

  private final Events events;
  private final Map<Digest, byte[]> blobs = new LinkedHashMap<>();
  private final Map<Digest, Long> lostAtMillis = new HashMap<>();
  private long reservedBytes;

  Disk(Events events, Path stages) {
    this.events = events;
    this.stages = stages;
  }

  @Override
  public void reserve(long bytes) {
    refuseIfFull();
    reservedBytes += bytes;
  }

  private void refuseIfFull() {
    if (fullnesses > 0) {
      throw new RefusedException(FULL, "the disk is full");
    }
  }

  @Override
  public void release(long bytes) {
    reservedBytes -= bytes;
  }

  long reservedBytes() {
    return reservedBytes;
  }

  void sync(byte[] blob) {
    refuseIfFull();
    blobs.put(Digest.of(blob), blob);
  }

  void addReceipt(Digest list, FinishedParts.Found part) {
    receipts.computeIfAbsent(list, key -> new ArrayList<>()).add(part);
  }

  Optional<byte[]> intact(Digest blob) {
    return Optional.ofNullable(blobs.get(blob)).filter(bytes -> Digest.of(bytes).equals(blob));
  }

  /** Was it synced here, and not taken away before this time? Rot is for the store to find. */
  boolean kept(Digest blob, long untilMillis) {
    return blobs.containsKey(blob)
        || lostAtMillis.getOrDefault(blob, Long.MIN_VALUE) >= untilMillis;
  }

  /** Returns what puts the disk back as it is now. */
  Runnable backUp() {
    Map<Path, byte[]> oldFiles = new TreeMap<>();
    files().forEach(file -> oldFiles.put(file, read(file)));
    Map<Digest, byte[]> oldBlobs = new LinkedHashMap<>(blobs);
    return () -> {
      wipe();
      oldFiles.forEach(Disk::write);
      blobs.putAll(oldBlobs);
    };
  }

  void wipe() {
    blobs.keySet().forEach(blob -> lostAtMillis.put(blob, events.nowMillis()));
    blobs.clear();
    receipts.clear();
    mapped.clear();
    Io.run(() -> Folders.delete(stages));
  }

  /** The exchange syncs nothing, so any of its files may be cut short. */
  void losePower() {
    mapped.clear();
    for (Path file : files()) {
      byte[] bytes = read(file);
      if (events.chance(0.5)) {
        write(file, Arrays.copyOf(bytes, events.random.nextInt(bytes.length + 1)));
      }
    }
  }

  /** Flips a bit in each file and blob, with this probability. */
  void rot(double probability) {
    for (Path file : files()) {
      if (events.chance(probability)) {
        write(file, events.flipBit(read(file), 0));
      }
    }
    blobs.replaceAll(
        (name, bytes) -> events.chance(probability) ? events.flipBit(bytes, 0) : bytes);
  }

  List<Path> files() {
    return Io.get(
        () -> {
          try (Stream<Path> all = Files.walk(Files.createDirectories(stages))) {
            return all.filter(Files::isRegularFile).sorted().toList();
          }
        });
  }

  private static byte[] read(Path file) {
    return Io.get(() -> Files.readAllBytes(file));
  }

  private static void write(Path file, byte[] bytes) {
    Io.run(() -> Files.write(Files.createDirectories(file.getParent()).resolve(file), bytes));
  }
}
