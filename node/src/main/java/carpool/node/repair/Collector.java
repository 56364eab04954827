package carpool.node.repair;

import carpool.link.Digest;
import carpool.metadata.Inventory;
import carpool.metadata.spec.StoredFile;
import carpool.node.store.BlobStore;
import carpool.node.store.BlobStore.Blob;
import carpool.node.store.BlobStore.Claimant;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the blobs that nothing refers to, and that nothing will. Not thread-safe.
 *
 * <p>Whoever may commit a blob has first claimed it in the store, and before that became a
 * <em>writer</em>: it took a lease, or it is an unfinished job. So an inventory that is read after
 * the claim shows either that writer or all that it committed. A blob is <em>marked</em> with the
 * writers of such an inventory, and deleted when a later one shows none of them and still no
 * reference. A new claim voids the mark. No clocks are compared, and a restart only forgets marks.
 *
 * <p>One ZooKeeper server answers each of those reads, and its copy of the catalog may be wrong. So
 * a blob is deleted only if a majority of the servers, each asked alone, say the same of it.
 */
final class Collector {
  private static final Logger LOG = LoggerFactory.getLogger(Collector.class);

  /** An operator who accepted an empty catalog by mistake gets this long to notice. */
  static final Duration EMPTY_POOL_GRACE = Duration.ofMinutes(30);

  /** Younger marks are not worth a reading of the whole quorum, which crosses the link. */
  private static final Duration LONG_WAIT = Duration.ofMinutes(2);

  /** A chunk that is stored in many pods has too many holders to ask them all. */
  private static final int ENOUGH_OTHER_COPIES = 8;

  private record Mark(long version, Set<String> leases, Set<String> jobs, long sinceNanos) {
    boolean hasWriterIn(Inventory inventory) {
      return !Collections.disjoint(leases, inventory.leases())
          || !Collections.disjoint(jobs, inventory.unfinishedJobs());
    }

    Mark with(Set<String> moreLeases, Set<String> moreJobs) {
      return new Mark(version, union(leases, moreLeases), union(jobs, moreJobs), sinceNanos);
    }

    Mark withoutJobs(Set<String> ended) {
      return new Mark(version, leases, without(jobs, ended), sinceNanos);
    }

    private static Set<String> union(Set<String> names, Set<String> more) {
      return names.containsAll(more)
          ? names
          : Stream.concat(names.stream(), more.stream()).collect(Collectors.toSet());
    }
  }

  private final int self;
  private final BlobStore store;
  private final Predicate<Digest> isSpared;
  private final Duration grace;
  private final LongSupplier clockNanos;
  private Map<Digest, Mark> marks = new HashMap<>();
  private final Set<Digest> onceReferenced = new HashSet<>();
  private List<StoredFile> unlisted = List.of();
  private boolean inGrace;

  Collector(
      int self,
      BlobStore store,
      Predicate<Digest> isSpared,
      Duration grace,
      LongSupplier clockNanos) {
    this.isSpared = isSpared;
    this.self = self;
    this.store = store;
    this.grace = grace;
    this.clockNanos = clockNanos;
  }

  /**
   * Reads one inventory, collects by it, and returns it.
   *
   * @param freshInventory may leave out files that do not name this node
   * @param wholeInventory is read only when something is about to be deleted
   * @param inventoriesOfQuorum are read last, and only if something is still to be deleted
   * @param holdsIntact asks another node; false if it does not answer
   */
  Inventory collect(
      Supplier<Inventory> freshInventory,
      Supplier<Inventory> wholeInventory,
      Supplier<List<Inventory>> inventoriesOfQuorum,
      BiPredicate<Integer, Digest> holdsIntact)
      throws IOException {
    List<Blob> blobs = store.list(); // First: the argument above depends on this order.
    Inventory inventory = freshInventory.get();
    Map<Digest, List<StoredFile>> references = referencesTo(blobs, inventory);
    Map<Digest, Mark> standing = new HashMap<>();
    List<Blob> ripe = new ArrayList<>();
    inGrace = false;
    for (Blob blob : blobs) {
      if (references.containsKey(blob.digest())) {
        onceReferenced.add(blob.digest());
      }
      if (!holders(blob, references).contains(self) && !isSpared.test(blob.digest())) {
        Mark mark = mark(blob, inventory);
        standing.put(blob.digest(), mark);
        if (isRipe(blob, mark, inventory)) {
          ripe.add(blob);
        }
      }
    }
    marks = standing;
    unlisted = new ArrayList<>();
    if (!ripe.isEmpty()) {
      Map<Digest, List<StoredFile>> all = referencesTo(ripe, wholeInventory.get());
      all.values().forEach(unlisted::addAll);
      ripe.removeIf(blob -> !isSurplus(blob, holders(blob, all), holdsIntact));
      if (!ripe.isEmpty()) {
        for (Inventory second : inventoriesOfQuorum.get()) {
          spareDisputed(ripe, inventory, all, second);
        }
        delete(ripe);
      }
    }
    forgetEndedJobs(inventory, inventoriesOfQuorum);
    return inventory;
  }

  /** As of the last collection, the files that have a copy here and may not list it. */
  List<StoredFile> unlistedCopies() {
    return unlisted;
  }

  /** A later run under the name of one of these must not pass for a mark's writer. */
  private void forgetEndedJobs(Inventory first, Supplier<List<Inventory>> inventoriesOfQuorum) {
    long nowNanos = clockNanos.getAsLong();
    Set<String> ended = new HashSet<>();
    marks.values().stream()
        .filter(mark -> nowNanos - mark.sinceNanos() >= LONG_WAIT.toNanos())
        .filter(mark -> mark.hasWriterIn(first))
        .forEach(mark -> ended.addAll(mark.jobs()));
    ended.removeAll(first.unfinishedJobs());
    if (!ended.isEmpty()) {
      inventoriesOfQuorum.get().forEach(second -> ended.removeAll(second.unfinishedJobs()));
      marks.replaceAll((digest, mark) -> mark.withoutJobs(ended));
    }
  }

  /** A copy that was borrowed, or whose holder was replaced, may yet turn out to be the last. */
  private boolean isSurplus(
      Blob blob, Set<Integer> holders, BiPredicate<Integer, Digest> holdsIntact) {
    int needed = Math.min(holders.size(), ENOUGH_OTHER_COPIES);
    Stream<Integer> intact = holders.stream().filter(n -> holdsIntact.test(n, blob.digest()));
    return !holders.contains(self) && intact.limit(needed).count() == needed;
  }

  /**
   * Takes out of {@code ripe} the blobs that a second server lists differently, and those that a
   * writer may commit which only that server knows of. Such a writer joins their marks.
   */
  private void spareDisputed(
      List<Blob> ripe,
      Inventory first,
      Map<Digest, List<StoredFile>> references,
      Inventory second) {
    Map<Digest, List<StoredFile>> theirs = referencesTo(ripe, second);
    Set<String> leases = without(second.leases(), first.leases());
    Set<String> jobs = without(second.unfinishedJobs(), first.unfinishedJobs());
    inGrace |=
        ripe.removeIf(
            blob -> {
              Mark mark =
                  marks.get(blob.digest()).with(leases, isFailedLoad(blob) ? Set.of() : jobs);
              marks.put(blob.digest(), mark);
              return mark.hasWriterIn(second)
                  || !holders(blob, theirs).equals(holders(blob, references));
            });
  }

  private void delete(List<Blob> garbage) throws IOException {
    for (Blob blob : garbage) {
      if (store.delete(blob)) {
        LOG.debug("collected blob {}", blob.digest());
        onceReferenced.remove(blob.digest());
        marks.remove(blob.digest());
      }
    }
  }

  private static Set<String> without(Set<String> names, Set<String> others) {
    return names.stream().filter(name -> !others.contains(name)).collect(Collectors.toSet());
  }

  private static Map<Digest, List<StoredFile>> referencesTo(List<Blob> blobs, Inventory inventory) {
    Set<Digest> digests = blobs.stream().map(Blob::digest).collect(Collectors.toSet());
    return inventory.filesWithDigest(digests::contains).stream()
        .collect(Collectors.groupingBy(StoredFile::digest));
  }

  private static Set<Integer> holders(Blob blob, Map<Digest, List<StoredFile>> references) {
    Set<Integer> holders = new HashSet<>();
    references.getOrDefault(blob.digest(), List.of()).forEach(f -> holders.addAll(f.holders()));
    return holders;
  }

  /** Whether some blob was spared only because it had not been garbage for long enough. */
  boolean hasGarbageInGrace() {
    return inGrace;
  }

  private Mark mark(Blob blob, Inventory inventory) {
    Mark old = marks.get(blob.digest());
    if (old != null && old.version() == blob.version()) {
      return old;
    }
    Set<String> jobs = isFailedLoad(blob) ? Set.of() : inventory.unfinishedJobs();
    return new Mark(blob.version(), inventory.leases(), jobs, clockNanos.getAsLong());
  }

  /** No job wrote it or can be reading it, so it need not wait for the night to end. */
  private boolean isFailedLoad(Blob blob) {
    return blob.claimant() == Claimant.LOAD && !onceReferenced.contains(blob.digest());
  }

  private boolean isRipe(Blob blob, Mark mark, Inventory inventory) {
    if (mark.hasWriterIn(inventory)) {
      return false;
    }
    if (isFailedLoad(blob)) {
      return true; // Its commit was tied to its lease.
    }
    long ageNanos = clockNanos.getAsLong() - mark.sinceNanos();
    if (blob.claimant() == Claimant.UNKNOWN
        && !onceReferenced.contains(blob.digest())
        && !inventory.hasFiles()) {
      return ageNanos >= EMPTY_POOL_GRACE.toNanos();
    }
    // An inventory is read record by record, and could miss a reference that moves between two.
    boolean aged = ageNanos >= grace.toNanos();
    inGrace |= !aged;
    return aged;
  }
}
