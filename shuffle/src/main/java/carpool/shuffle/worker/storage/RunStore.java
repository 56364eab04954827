package carpool.shuffle.worker.storage;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import carpool.link.Digest;
import carpool.link.MalformedException;
import carpool.link.RefusedException;
import carpool.shuffle.protocol.ChunkSpan;
import carpool.shuffle.protocol.DiskBudget;
import carpool.shuffle.protocol.DiskCache;
import carpool.shuffle.protocol.KeptRun;
import carpool.shuffle.protocol.Messages;
import carpool.shuffle.protocol.RunKey;
import carpool.shuffle.retention.RunRetention;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of runs that a node keeps for later nights. A file's name says all that is known of it,
 * so the folder is the only record. Nothing is synced or read here: a task verifies what it reads,
 * and drops a file that is damaged.
 *
 * <p>They are a cache. Only the files of a family that is in use are safe from eviction, and of
 * those only the ones whose shuffle is no longer here to make them again. Thread-safe. It calls
 * neither the budget's {@code reserve} nor {@code isShuffleHere} under its own lock.
 */
public final class RunStore implements DiskCache {
  /** Beside the stages' folders. It has a folder for each family. */
  public static final String FOLDER = "runs";

  private static final Logger LOG = LoggerFactory.getLogger(RunStore.class);
  private static final Pattern FILE_NAME =
      Pattern.compile(
          "(\\d{1,9}-){2}\\d{1,18}-(\\p{XDigit}{32}-){4}\\d{1,9}-\\p{XDigit}{1,16}-\\p{XDigit}{32}");

  private static final class Entry {
    final KeptRun run;
    final Path file;
    long usedAtMillis;

    Entry(KeptRun run, Path file, long usedAtMillis) {
      this.run = run;
      this.file = file;
      this.usedAtMillis = usedAtMillis;
    }
  }

  /** The runs of one stage. */
  private static final class Family {
    final SortedMap<Integer, Map<ByteString, Entry>> byPartition = new TreeMap<>();
    final Map<ByteString, Long> bytesByShuffle = new HashMap<>();
    long usedAtMillis;

    Stream<Entry> entries() {
      return byPartition.values().stream().flatMap(bySlice -> bySlice.values().stream());
    }
  }

  /** The files of a family that came from one shuffle. They are evicted together. */
  private record Group(Digest family, ByteString shuffle, long bytes, boolean isInUse) {}

  private final FolderSet folders;
  private final DiskBudget budget;
  private final Predicate<Digest> isShuffleHere;
  private final LongSupplier clockMillis;
  private final Map<Digest, Family> families = new HashMap<>();
  private final Set<Digest> inUse = new HashSet<>();
  private int files;

  /**
   * @param folders those of the stages
   * @param clockMillis the time since the epoch, which files' times are compared with
   */
  public RunStore(
      FolderSet folders,
      DiskBudget budget,
      Predicate<Digest> isShuffleHere,
      LongSupplier clockMillis) {
    this.folders = folders;
    this.budget = budget;
    this.isShuffleHere = isShuffleHere;
    this.clockMillis = clockMillis;
  }

  /** Of the run's file, within the folder of the stages on its disk. */
  public static String pathOf(Digest family, KeptRun run) {
    return "%s/%s/%d-%d-%d-%s-%s-%s-%s-%d-%x-%s"
        .formatted(
            FOLDER,
            family.hex(),
            Messages.unsigned(run.getKey().getPartition()),
            Messages.unsigned(run.getChunks()),
            Messages.length(run.getRows()),
            Messages.digest(run.getKey().getSlice()).hex(),
            Messages.digest(run.getFirstChunk()).hex(),
            Messages.digest(run.getStage()).hex(),
            Messages.digest(run.getShuffle()).hex(),
            Messages.unsigned(run.getSpanChunks()),
            run.getSpanHash(),
            Messages.digest(run.getDigest()).hex());
  }

  private static KeptRun runOf(Path file) throws IOException {
    String name = file.getFileName().toString();
    String[] fields = name.split("-");
    if (!FILE_NAME.matcher(name).matches()) {
      throw new MalformedException("it is not named as a run is");
    }
    if (Files.size(file) == 0) {
      throw new MalformedException("it is empty, as after a power cut");
    }
    List<ByteString> digests =
        Stream.of(fields).skip(3).limit(4).map(Digest::parse).map(Messages::bytes).toList();
    return KeptRun.newBuilder()
        .setKey(
            RunKey.newBuilder().setPartition(Integer.parseInt(fields[0])).setSlice(digests.get(0)))
        .setChunks(Integer.parseInt(fields[1]))
        .setRows(Long.parseLong(fields[2]))
        .setFirstChunk(digests.get(1))
        .setStage(digests.get(2))
        .setShuffle(digests.get(3))
        .setSpanChunks(Integer.parseInt(fields[7]))
        .setSpanHash(Long.parseUnsignedLong(fields[8], 16))
        .setDigest(Messages.bytes(Digest.parse(fields[9])))
        .setBytes(Files.size(file))
        .build();
  }

  /** Opens what an earlier daemon left, and deletes whatever else is in the folder. */
  public void recover() throws IOException {
    for (Path disk : folders.all()) {
      if (Files.isDirectory(disk.resolve(FOLDER))) {
        for (Path family : Folders.list(disk.resolve(FOLDER))) {
          if (Files.isDirectory(family)
              && family.getFileName().toString().matches("[0-9a-f]{32}")) {
            for (Path file : Folders.list(family)) {
              recover(Digest.parse(family.getFileName().toString()), file);
            }
          } else {
            Folders.delete(family);
          }
        }
      }
    }
  }

  private void recover(Digest family, Path file) throws IOException {
    try {
      Entry entry = new Entry(runOf(file), file, Files.getLastModifiedTime(file).toMillis());
      budget.reserve(entry.run.getBytes());
      add(family, entry);
    } catch (IOException | MalformedException | RefusedException e) {
      LOG.warn("Gave up the kept run {}: {}", file, e.toString());
      Folders.delete(file);
    }
  }

  /**
   * Takes over a file from the incoming folder of one disk. It stays on that disk. If the node has
   * one of the same key, which a task may be about to open, the new one is deleted instead.
   *
   * @throws RefusedException if there is no room for it
   */
  public void adopt(Digest family, KeptRun run, Path file) throws IOException {
    KeptRun sized = run.toBuilder().setBytes(Files.size(file)).build();
    Path target = file.getParent().getParent().resolve(pathOf(family, sized));
    while (count() >= RunRetention.MAX_FILES) {
      if (!evictOldest()) {
        throw new RefusedException(DiskBudget.FULL, "the node keeps as many runs as it can");
      }
    }
    budget.reserve(sized.getBytes());
    synchronized (this) {
      try {
        if (use(family, sized.getKey())) {
          Files.delete(file);
          budget.release(sized.getBytes());
          return;
        }
        Folders.create(target.getParent());
        Files.move(file, target, ATOMIC_MOVE);
      } catch (IOException e) {
        budget.release(sized.getBytes());
        throw e;
      }
      add(family, new Entry(sized, target, clockMillis.getAsLong()));
    }
  }

  private synchronized int count() {
    return files;
  }

  private synchronized void add(Digest id, Entry entry) {
    drop(id, entry.run.getKey());
    Family family = families.computeIfAbsent(id, key -> new Family());
    family
        .byPartition
        .computeIfAbsent(entry.run.getKey().getPartition(), key -> new HashMap<>())
        .put(entry.run.getKey().getSlice(), entry);
    family.bytesByShuffle.merge(entry.run.getShuffle(), entry.run.getBytes(), Long::sum);
    family.usedAtMillis = Math.max(family.usedAtMillis, entry.usedAtMillis);
    files++;
  }

  /** The runs of whole partitions from this one on, until there are at least {@code enough}. */
  public synchronized List<KeptRun> list(Digest id, int firstPartition, int enough) {
    inUse.add(id);
    List<KeptRun> runs = new ArrayList<>();
    for (Map<ByteString, Entry> bySlice : family(id).byPartition.tailMap(firstPartition).values()) {
      if (runs.size() >= enough) {
        break;
      }
      bySlice.values().forEach(entry -> runs.add(entry.run));
    }
    return runs;
  }

  /** The runs of one partition. Those whose files have vanished are forgotten. */
  public synchronized List<KeptRun> ofPartition(Digest id, int partition) {
    List<KeptRun> runs = new ArrayList<>();
    for (Entry entry : List.copyOf(bySlice(id, partition).values())) {
      if (Files.exists(entry.file)) {
        runs.add(entry.run);
      } else {
        remove(id, entry);
      }
    }
    return runs;
  }

  /** Puts off the run's expiry. Returns false if it is not here. */
  public synchronized boolean use(Digest id, RunKey key) {
    Entry entry = bySlice(id, key.getPartition()).get(key.getSlice());
    if (entry == null) {
      return false;
    }
    entry.usedAtMillis = family(id).usedAtMillis = clockMillis.getAsLong();
    try {
      Files.setLastModifiedTime(entry.file, FileTime.fromMillis(entry.usedAtMillis));
      return true;
    } catch (IOException e) {
      remove(id, entry);
      return false;
    }
  }

  public synchronized Optional<KeptRun> find(Digest id, RunKey key) {
    return Optional.ofNullable(bySlice(id, key.getPartition()).get(key.getSlice()))
        .map(entry -> entry.run);
  }

  public synchronized void drop(Digest id, RunKey key) {
    Entry entry = bySlice(id, key.getPartition()).get(key.getSlice());
    if (entry != null) {
      remove(id, entry);
    }
  }

  private void dropAll(Digest id) {
    family(id).entries().toList().forEach(entry -> remove(id, entry));
  }

  /** Deletes the unused families whose tables have other tags. */
  public synchronized void keepOnlyTables(Collection<Integer> tags) {
    Set<Integer> stored = Set.copyOf(tags);
    List.copyOf(families.keySet()).stream()
        .filter(id -> !inUse.contains(id) && !stored.contains(RunRetention.tableOf(id)))
        .forEach(this::dropAll);
  }

  /** Those of all the runs. A kept result has none. */
  public synchronized Set<ChunkSpan> spans() {
    Set<ChunkSpan> all = new HashSet<>();
    families.forEach((id, family) -> family.entries().forEach(it -> all.add(spanOf(id, it.run))));
    all.removeIf(span -> span.getChunks() == 0);
    return all;
  }

  /** Deletes the runs that have these spans, also of a family that is in use. */
  public synchronized void dropSpans(Set<ChunkSpan> spans) {
    for (Digest id : List.copyOf(families.keySet())) {
      family(id)
          .entries()
          .filter(entry -> spans.contains(spanOf(id, entry.run)))
          .toList()
          .forEach(entry -> remove(id, entry));
    }
  }

  private static ChunkSpan spanOf(Digest family, KeptRun run) {
    return ChunkSpan.newBuilder()
        .setTable(RunRetention.tableOf(family))
        .setFirstChunk(run.getFirstChunk())
        .setChunks(run.getSpanChunks())
        .setHash(run.getSpanHash())
        .build();
  }

  /** Notes which families are in use, and deletes the runs of others that have expired. */
  public synchronized void sweep(Collection<Digest> used) {
    inUse.clear();
    inUse.addAll(used);
    long oldestMillis = clockMillis.getAsLong() - RunRetention.MAX_IDLE.toMillis();
    for (Digest id : List.copyOf(families.keySet())) {
      if (!inUse.contains(id)) {
        family(id)
            .entries()
            .filter(it -> it.usedAtMillis < oldestMillis)
            .toList()
            .forEach(entry -> remove(id, entry));
      }
    }
  }

  /** Of all the files, in use or not. */
  public long bytes() {
    return groups().stream().mapToLong(Group::bytes).sum();
  }

  @Override
  public long evictableBytes() {
    return groups().stream().filter(this::isEvictable).mapToLong(Group::bytes).sum();
  }

  @Override
  public boolean evictOldest() {
    Optional<Group> oldest = groups().stream().filter(this::isEvictable).findFirst();
    oldest.ifPresent(this::evict);
    return oldest.isPresent();
  }

  private boolean isEvictable(Group group) {
    return !group.isInUse || isShuffleHere.test(Messages.digest(group.shuffle));
  }

  /** Those of the family that has been unused for longest come first. */
  private synchronized List<Group> groups() {
    List<Group> groups = new ArrayList<>();
    families.keySet().stream()
        .sorted(Comparator.comparing(id -> family(id).usedAtMillis))
        .forEach(
            id ->
                family(id)
                    .bytesByShuffle
                    .forEach(
                        (shuffle, bytes) ->
                            groups.add(new Group(id, shuffle, bytes, inUse.contains(id)))));
    return groups;
  }

  private synchronized void evict(Group group) {
    LOG.info("Evicted {} bytes of the kept runs of family {}", group.bytes, group.family);
    family(group.family)
        .entries()
        .filter(entry -> entry.run.getShuffle().equals(group.shuffle))
        .toList()
        .forEach(entry -> remove(group.family, entry));
    family(group.family).bytesByShuffle.remove(group.shuffle);
  }

  private void remove(Digest id, Entry entry) {
    Family family = family(id);
    int partition = entry.run.getKey().getPartition();
    bySlice(id, partition).remove(entry.run.getKey().getSlice());
    family.byPartition.remove(partition, Map.of());
    family.bytesByShuffle.merge(entry.run.getShuffle(), -entry.run.getBytes(), Long::sum);
    family.bytesByShuffle.remove(entry.run.getShuffle(), 0L);
    files--;
    budget.release(entry.run.getBytes());
    try {
      Files.deleteIfExists(entry.file);
    } catch (IOException e) {
      LOG.warn("The kept run {} could not be deleted: {}", entry.file, e.toString());
    }
    if (family.byPartition.isEmpty()) {
      families.remove(id);
      // This deletes only a folder that is empty.
      folders.all().forEach(disk -> disk.resolve(FOLDER).resolve(id.hex()).toFile().delete());
    }
  }

  private Family family(Digest id) {
    Family known = families.get(id);
    return known == null ? new Family() : known;
  }

  private Map<ByteString, Entry> bySlice(Digest id, int partition) {
    return family(id).byPartition.getOrDefault(partition, Map.of());
  }
}
