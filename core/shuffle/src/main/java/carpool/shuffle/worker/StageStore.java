package carpool.shuffle.worker;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import carpool.link.Digest;
import carpool.link.MalformedException;
import carpool.link.RefusedException;
import carpool.shuffle.protocol.DiskBudget;
import carpool.shuffle.protocol.Piece;
import carpool.shuffle.protocol.RecoveryListing;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** All that a node holds of one stage, in one folder: map outputs and the inbox. Thread-safe. */
final class StageStore implements Closeable {
  private static final Pattern OUTPUT_NAME = Pattern.compile(MapOutput.PREFIX + "(\\d{1,9})-.*");

  private record Arrival(int input, List<Integer> partitions) {}

  private final Path folder;
  private final DiskBudget budget;
  private final Inbox inbox;

  /** By input, newest first. There is more than one only if the map is not deterministic. */
  private final Map<Integer, List<MapOutput>> outputs = new TreeMap<>();

  private final Map<Arrival, Region> arrivals = new LinkedHashMap<>();
  private final Map<Long, SortedMap<Integer, Digest>> acceptedBySession = new HashMap<>();
  private final Set<Integer> damagedInputs = new HashSet<>();
  private long reservedBytes;
  private boolean deleted;

  /** Opens the folder with whatever an earlier daemon left in it. */
  StageStore(Path folder, DiskBudget budget) throws IOException {
    this.folder = Files.createDirectories(folder);
    this.budget = budget;
    this.inbox = new Inbox(folder);
    try {
      reserve(inbox.bytes());
      for (Path file : Folders.list(folder)) {
        Matcher name = OUTPUT_NAME.matcher(file.getFileName().toString());
        if (name.matches() && !recover(file, Integer.parseInt(name.group(1)))) {
          Files.delete(file);
        }
      }
    } catch (IOException | RefusedException e) {
      delete();
      throw e;
    }
  }

  private boolean recover(Path file, int input) throws IOException {
    try {
      MapOutput output = MapOutput.read(file, input);
      if (!file.endsWith(output.fileName())) {
        return false;
      }
      reserve(output.fileBytes());
      add(output);
      return true;
    } catch (MalformedException e) {
      return false;
    }
  }

  Path folder() {
    return folder;
  }

  Inbox inbox() {
    return inbox;
  }

  synchronized void adopt(Path file, int input) throws IOException {
    MapOutput output = MapOutput.read(file, input);
    reserve(output.fileBytes());
    Files.move(file, folder.resolve(output.fileName()), ATOMIC_MOVE, REPLACE_EXISTING);
    output(input, output.root()).ifPresent(this::remove);
    add(output);
  }

  private void add(MapOutput output) {
    outputs.computeIfAbsent(output.input(), input -> new ArrayList<>()).add(0, output);
  }

  private void remove(MapOutput output) {
    if (!deleted && outputs.get(output.input()).remove(output)) {
      reservedBytes -= output.fileBytes();
      budget.release(output.fileBytes());
    }
  }

  /** Takes room from the node's budget until the stage is deleted. */
  synchronized void reserve(long bytes) throws IOException {
    if (deleted) {
      throw new IOException("the stage has been deleted");
    }
    if (bytes > 0) {
      budget.reserve(bytes);
      reservedBytes += bytes;
    }
  }

  synchronized Optional<MapOutput> output(int input, Digest root) {
    return outputs.getOrDefault(input, List.of()).stream()
        .filter(output -> output.root().equals(root))
        .findFirst();
  }

  /** If this is not the accepted output, what is decoded with it fails verification. */
  synchronized Optional<MapOutput> newestOutput(int input) {
    return outputs.getOrDefault(input, List.of()).stream().findFirst();
  }

  /** Makes room for a bundle that frames will bring. */
  synchronized Region expect(int input, List<Integer> partitions, long bytes) throws IOException {
    reserve(bytes);
    Region region = inbox.allocate(bytes);
    arrivals.put(new Arrival(input, partitions), region);
    return region;
  }

  /** The place where frames have been bringing this bundle, unless it has been claimed. */
  synchronized Optional<Region> arriving(int input, List<Integer> partitions) {
    return Optional.ofNullable(arrivals.get(new Arrival(input, partitions)));
  }

  /** Hands that place over, once, if it is for a bundle of this size. */
  synchronized Optional<Region> claim(int input, List<Integer> partitions, long bytes) {
    return Optional.ofNullable(arrivals.remove(new Arrival(input, partitions)))
        .filter(region -> region.length() == bytes);
  }

  synchronized void accept(long session, int input, Digest root) {
    acceptedBySession.computeIfAbsent(session, key -> new TreeMap<>()).put(input, root);
  }

  synchronized Optional<Piece> piece(int input, Digest root, int partition) {
    return output(input, root)
        .map(output -> output.piece(partition))
        .or(() -> inbox.piece(input, root, partition));
  }

  /** Those of the partition's pieces that are here. The reader checks that they are all. */
  synchronized List<Piece> locate(long session, int partition) {
    return acceptedBySession.getOrDefault(session, new TreeMap<>()).entrySet().stream()
        .flatMap(accepted -> piece(accepted.getKey(), accepted.getValue(), partition).stream())
        .filter(piece -> piece.length() > 0)
        .toList();
  }

  synchronized RecoveryListing holdings(int firstInput) {
    List<RecoveryListing.Received> received = new ArrayList<>(inbox.received());
    arrivals.forEach(
        (bundle, region) -> {
          if (region.missingBytes() < region.length() / 2) {
            received.add(
                new RecoveryListing.Received(
                    bundle.input, RecoveryListing.Received.UNVERIFIED, bundle.partitions));
          }
        });
    return RecoveryListing.page(folder, allOutputs(), received, firstInput);
  }

  private synchronized List<MapOutput> allOutputs() {
    return outputs.values().stream().flatMap(List::stream).toList();
  }

  /** Forgets every piece and map output that no longer matches its digest. */
  void scrub() throws IOException {
    try (OpenFiles files = new OpenFiles()) {
      for (MapOutput output : allOutputs()) {
        if (!output.pieces().stream().allMatch(piece -> piece.isIntact(folder, files))) {
          discard(output);
        }
      }
      for (Piece piece : inbox.pieces()) {
        if (!piece.isIntact(folder, files)) {
          discard(piece);
        }
      }
    }
  }

  private synchronized void discard(MapOutput output) throws IOException {
    remove(output);
    damagedInputs.add(output.input());
    Files.deleteIfExists(folder.resolve(output.fileName()));
  }

  private synchronized void discard(Piece piece) {
    inbox.forget(piece);
    damagedInputs.add(piece.input());
  }

  synchronized boolean wasDamaged(int input) {
    return damagedInputs.contains(input);
  }

  synchronized void delete() throws IOException {
    deleted = true;
    budget.release(reservedBytes);
    reservedBytes = 0;
    close();
    Folders.delete(folder);
  }

  @Override
  public void close() throws IOException {
    inbox.close();
  }
}
