package carpool.node.repair;

import carpool.link.Digest;
import carpool.link.RefusedException;
import carpool.link.Threads;
import carpool.link.UnreachableException;
import carpool.metadata.Pool;
import carpool.metadata.catalog.Lease;
import carpool.metadata.spec.PoolSpec;
import carpool.metadata.spec.StoredFile;
import carpool.node.client.ConfirmedCopies;
import carpool.node.store.Answers;
import carpool.node.store.Placement;
import carpool.node.store.StoreClient;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Moves copies from node to node. The new copy is verified and synced, then listed in the old one's
 * place; the old one is left to its node's {@link Collector}. So a crash at any point costs at most
 * a copy that nobody listed. No move leaves a file less safe than it was. Not thread-safe.
 */
public final class Mover implements AutoCloseable {
  private static final int COPIES_AT_ONCE = 6;

  /** A record rewrites a table's whole document, and a crash loses the copies since the last. */
  private static final int MOVES_A_RECORD = 256;

  /**
   * @param to empty if the file is to have one copy less. If it is a holder already, the file has
   *     one less too, once that holder has verified its own.
   */
  record Move(StoredFile file, int from, Optional<Integer> to) {
    /** The moves, to be made in order, that turn some of a file's holders into others. */
    static List<Move> between(StoredFile file, List<Integer> before, List<Integer> after) {
      Iterator<Integer> givers = before.stream().filter(it -> !after.contains(it)).iterator();
      Iterator<Integer> takers = after.stream().filter(it -> !before.contains(it)).iterator();
      List<Move> moves = new ArrayList<>();
      StoredFile current = file;
      while (givers.hasNext() || takers.hasNext()) {
        Optional<Integer> to = takers.hasNext() ? Optional.of(takers.next()) : Optional.empty();
        // A move from a node to itself takes nothing away, and so adds a copy.
        Move move = new Move(current, givers.hasNext() ? givers.next() : to.orElseThrow(), to);
        moves.add(move);
        current = current.withHolders(move.holdersAfter());
      }
      return moves;
    }

    List<Integer> holdersAfter() {
      return applyTo(file);
    }

    boolean exposesFile(Placement placement) {
      return placement.isLessSafe(file.holders(), holdersAfter());
    }

    private List<Integer> applyTo(StoredFile now) {
      return Stream.concat(now.holders().stream().filter(node -> node != from), to.stream())
          .distinct()
          .sorted()
          .toList();
    }

    /** A move within a pod is not upset by what other pods have done with their own copies. */
    private boolean fits(StoredFile now, PoolSpec pool) {
      int pod = pool.node(from).pod();
      return to.filter(node -> pool.node(node).pod() == pod).isPresent()
          ? now.inPod(pool, pod).equals(file.inPod(pool, pod))
          : now.equals(file);
    }
  }

  /**
   * @param bytes of those files
   * @param wireBytes what that put on the link: less where a node still had its copy
   */
  public record Tally(int files, long bytes, long wireBytes) {}

  private final Pool pool;
  private final StoreClient client;
  private final Consumer<Tally> progress;
  private final ExecutorService threads = Threads.pool("move", COPIES_AT_ONCE);
  private final Map<Integer, String> refusals = new ConcurrentHashMap<>();
  private Tally tally = new Tally(0, 0, 0);

  /**
   * @param progress hears of each copy, on any thread
   */
  public Mover(Pool pool, StoreClient client, Consumer<Tally> progress) {
    this.pool = pool;
    this.client = client;
    this.progress = progress;
  }

  public synchronized Tally tally() {
    return tally;
  }

  /** The nodes that failed to take a copy, and why. They are not asked again. */
  public Map<Integer, String> refusals() {
    return Map.copyOf(refusals);
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }

  /**
   * Returns whether all were made. One is not if its node refuses, if it would make its file less
   * safe, or if the file's holders are no longer those that it was planned for.
   */
  boolean carryOut(List<Move> moves) throws InterruptedException {
    List<Move> distinct = moves.stream().distinct().toList();
    int recorded = 0;
    for (int from = 0; from < distinct.size(); from += MOVES_A_RECORD) {
      recorded +=
          copyAndRecord(distinct.subList(from, Math.min(distinct.size(), from + MOVES_A_RECORD)));
    }
    return recorded >= moves.size();
  }

  /** The lease keeps the new copies from collection, and makes a drain of their nodes wait. */
  private int copyAndRecord(List<Move> moves) throws InterruptedException {
    try (Lease lease = pool.catalog().lease()) {
      PoolSpec spec = pool.specStore().fresh();
      Set<Integer> live = pool.membership().live();
      Placement placement = new Placement(spec);
      Queue<Move> made = new ConcurrentLinkedQueue<>();
      List<Callable<Object>> work = new ArrayList<>();
      for (Move move : moves) {
        if (move.to.map(spec::takesWork).orElse(true) && !move.exposesFile(placement)) {
          work.add(() -> secure(move, live) && made.add(move));
        }
      }
      threads.invokeAll(work);
      List<Move> confirmed = confirmed(made, placement, live);
      return lease.isHeld() ? record(confirmed) : 0;
    }
  }

  /**
   * The moves that are also safe by the copies that exist now. A holder that stays may be down or
   * have lost its disk, and so may the node that has just taken the copy.
   */
  private List<Move> confirmed(Collection<Move> moves, Placement placement, Set<Integer> live) {
    List<StoredFile> files =
        moves.stream()
            .flatMap(move -> Stream.of(move.file, move.file.withHolders(move.to.stream().toList())))
            .toList();
    Set<Integer> asked = new HashSet<>(live);
    moves.forEach(move -> move.to.ifPresent(asked::add));
    ConfirmedCopies copies = new ConfirmedCopies(client, files, asked::contains);
    return moves.stream()
        .filter(
            move -> {
              List<Integer> after = copies.of(move.file.withHolders(move.holdersAfter()));
              return move.to.map(after::contains).orElse(true)
                  && !placement.isLessSafe(copies.of(move.file), after);
            })
        .toList();
  }

  private int record(Collection<Move> moves) {
    Map<Digest, List<Move>> byDigest =
        moves.stream().collect(Collectors.groupingBy(move -> move.file.digest()));
    return pool.holdings()
        .replaceHolders(
            file ->
                byDigest.getOrDefault(file.digest(), List.of()).stream()
                    .filter(move -> move.fits(file, pool.spec()))
                    .findFirst()
                    .map(move -> move.applyTo(file))
                    .orElse(file.holders()));
  }

  /** Where no node takes the copy, those that are left must show that they have theirs. */
  private boolean secure(Move move, Set<Integer> live) {
    List<Integer> sources = new ArrayList<>(move.file.holders());
    Collections.shuffle(sources);
    sources.sort(Comparator.comparing(node -> !live.contains(node)));
    StoredFile file = move.file.withHolders(sources);
    if (move.to.isEmpty()) {
      return move.holdersAfter().stream()
              .filter(node -> live.contains(node) && copy(node, file).isPresent())
              .limit(2)
              .count()
          == 2;
    }
    Optional<Long> wireBytes = copy(move.to.get(), file);
    wireBytes.ifPresent(sent -> count(file, sent));
    return wireBytes.isPresent();
  }

  private Optional<Long> copy(int node, StoredFile file) {
    try {
      if (!refusals.containsKey(node)) {
        return Optional.of(Answers.await(client.copy(node, file)));
      }
    } catch (RefusedException e) {
      if (e.code() != StoreClient.GONE) {
        refusals.put(node, e.getMessage());
      }
    } catch (UnreachableException e) {
      refusals.put(node, e.getMessage());
    }
    return Optional.empty();
  }

  private synchronized void count(StoredFile file, long wireBytes) {
    tally = new Tally(tally.files + 1, tally.bytes + file.bytes(), tally.wireBytes + wireBytes);
    progress.accept(tally);
  }
}
