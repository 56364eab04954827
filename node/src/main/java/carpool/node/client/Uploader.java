package carpool.node.client;

import carpool.link.Digest;
import carpool.link.Meter;
import carpool.link.RefusedException;
import carpool.link.TcpCalls;
import carpool.link.Threads;
import carpool.link.UnreachableException;
import carpool.link.udp.UdpFrames;
import carpool.metadata.Pool;
import carpool.metadata.catalog.Lease;
import carpool.metadata.common.UnavailableException;
import carpool.metadata.common.UserError;
import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.PoolSpec;
import carpool.metadata.spec.StoredFile;
import carpool.node.store.Answers;
import carpool.node.store.Offer;
import carpool.node.store.Peers;
import carpool.node.store.Placement;
import carpool.node.store.Repair;
import carpool.node.store.RetryWindow;
import carpool.node.store.StoreClient;
import carpool.shuffle.protocol.DiskBudget;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Stores a client's bytes on nodes, with one multicast for all of a blob's holders in all pods.
 * Thread-safe.
 *
 * <p>What it uploaded is safe from collection until it is closed. Commit with {@link #lease} before
 * that; whatever is not committed is then collected.
 */
public final class Uploader implements Closeable {
  /**
   * Ends the error for a blob that is lost. It is not true of a program, which may have written.
   */
  public static final String LOST_ADVICE =
      ", or this command was out of touch with the pool for too long. Nothing was changed: run it again";

  /** How long a node that did not answer is passed over, so that not every upload waits for it. */
  private static final long SUSPICION_NANOS = TimeUnit.SECONDS.toNanos(20);

  /** Without multicast, the client sends so many copies and the holders pass the blob on. */
  private static final int MAX_UNICASTS = 4;

  private static final int MAX_CONFIRMATIONS = 10;
  private static final int RECLAIMS_AT_ONCE = 6;
  private static final int MAX_STORINGS = 3;

  /** No holder of a blob could produce it. */
  private static final class BlobLost extends UserError {
    BlobLost(String message, Throwable cause) {
      super(message, cause);
    }
  }

  /**
   * Nothing was committed, because a blob was gone after the lease had ended. The nodes collect a
   * load's blobs within a second or two of that.
   */
  private static final class Collected extends UserError {
    Collected(BlobLost lost) {
      super(lost.getMessage(), lost);
    }
  }

  /** Stores blobs with an uploader of its own, and changes nothing before {@link #commitWith}. */
  public interface Storing<T> {
    T run() throws IOException;
  }

  /**
   * @param bytes not empty
   * @param holders those to send it to
   * @param alwaysListed nodes that the result names even if they have no copy yet, unless they
   *     refused it. They fetch one when they are back, and until then do not count towards the
   *     blob's safety.
   */
  public record Upload(
      String name, ByteBuffer bytes, long rows, List<Integer> holders, List<Integer> alwaysListed) {
    public Upload(
        String name, byte[] bytes, long rows, List<Integer> holders, List<Integer> alwaysListed) {
      this(name, ByteBuffer.wrap(bytes), rows, holders, alwaysListed);
    }

    public Upload(String name, byte[] bytes, long rows, List<Integer> holders) {
      this(name, bytes, rows, holders, List.of());
    }
  }

  /**
   * @param waiting the holders that it has not yet been sent to
   */
  private record Errand(Upload upload, OutgoingBlob blob, Queue<Integer> waiting) {
    StoredFile file() {
      List<Integer> holders = blob.stored().stream().sorted().toList();
      Offer offer = blob.offer();
      return new StoredFile(upload.name(), offer.digest(), offer.bytes(), upload.rows(), holders);
    }

    StoredFile result() {
      Stream<Integer> later =
          upload.alwaysListed().stream()
              .filter(node -> !(blob.failures().get(node) instanceof RefusedException));
      return file()
          .withHolders(Stream.concat(blob.stored().stream(), later).distinct().sorted().toList());
    }

    List<Integer> next(int count) {
      return Stream.generate(waiting::remove).limit(Math.min(count, waiting.size())).toList();
    }
  }

  private final Pool pool;
  private final TcpCalls calls;
  private final boolean multicast;
  private final UdpFrames frames;
  private final Meter meter = new Meter();
  private final Map<Integer, Long> silentSinceNanos = new ConcurrentHashMap<>();

  /** Each file as it was returned, and as it is now. */
  private final Map<StoredFile, StoredFile> uploaded = new ConcurrentHashMap<>();

  /** The keys of {@link #uploaded} that their holders must claim anew before the next commit. */
  private final Set<StoredFile> unclaimed = ConcurrentHashMap.newKeySet();

  private final Lease firstLease;
  private Lease lease;

  public Uploader(Pool pool) {
    PoolSpec spec = pool.spec();
    this.pool = pool;
    this.firstLease = pool.catalog().lease();
    this.lease = firstLease;
    this.calls = pool.newCalls(null);
    try {
      this.multicast = new MulticastCheck(pool::spec, pool.secret(), null).check();
      this.frames =
          UdpFrames.open(
              pool.secret(),
              -1,
              null,
              spec.multicastGroups(),
              multicast,
              node -> pool.spec().node(node).socketAddress(),
              payload -> {});
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted while probing the network", e);
    }
  }

  /** For other questions to the nodes: a second connection to each would cost a handshake. */
  public StoreClient stores() {
    return new StoreClient(calls);
  }

  /** {@link #uploadAll}, for one blob. */
  public StoredFile upload(String name, byte[] bytes, long rows, List<Integer> holders) {
    return uploadAll(List.of(new Upload(name, bytes, rows, holders))).get(0);
  }

  /**
   * {@link #upload}, for an unfinished job to commit. That commit names no lease, so the holders
   * claim the blob as they would a part, and keep it for as long as the job is unfinished.
   */
  public StoredFile uploadForJob(String name, ByteBuffer bytes) {
    Upload upload = new Upload(name, bytes, 0, List.of(), List.of());
    return reclaim(uploadAll(List.of(upload)).get(0), placement());
  }

  /**
   * Has the holders confirm files that an unfinished job wrote earlier, and makes up lost copies as
   * {@link #lease} does.
   *
   * @param onLatest is given the files with the holders that they have now. That happens also if
   *     this throws for one of them, since the copies that it made of the others may soon be their
   *     last.
   */
  public void confirmForJob(List<StoredFile> files, Consumer<List<StoredFile>> onLatest) {
    files.forEach(file -> uploaded.put(file, file));
    try {
      lease();
    } finally {
      onLatest.accept(files.stream().map(this::latest).toList());
    }
  }

  /**
   * {@link #upload}, for a file that comes with a job: it goes to two pods. While only one pod is
   * up it stays in that, until a {@link Replicator} finds another.
   */
  public StoredFile uploadShipped(String name, byte[] bytes) {
    Digest digest = Digest.of(bytes);
    Set<Integer> live = new HashSet<>(pool.membership().live());
    live.removeIf(this::suspected);
    List<Integer> holders = new ArrayList<>();
    for (int copy = 0; copy < 2; copy++) {
      placement().acrossPods().rank(digest, holders, live, List.of()).stream()
          .findFirst()
          .ifPresent(holders::add);
    }
    StoredFile file = upload(name, bytes, 0, holders);

    // The substitute for a holder that failed may be in the other's pod.
    live.removeIf(this::suspected);
    Repair repair = new Repair(placement(), new Peers(stores())::copy, live, Set.of(), Set.of());
    Repair.Need need = Repair.Need.ofShipped(file);
    StoredFile result = repair.isDue(need) ? file.withHolders(repair.newHolders(need)) : file;
    uploaded.remove(file);
    uploaded.put(result, result);
    return result;
  }

  /**
   * Blocks until the bytes are synced on the holders that the results name. One that fails is left
   * out, or replaced if that would leave a blob at the mercy of one failure domain. Each node is
   * called about twice, however many of the blobs are for it.
   *
   * @throws UserError if too few nodes can take one of them
   */
  public List<StoredFile> uploadAll(List<Upload> uploads) {
    List<Errand> errands = uploads.stream().map(this::errand).toList();
    RetryWindow window = new RetryWindow();
    while (true) {
      List<Errand> stuck = errands.stream().filter(e -> !addSubstituteIfNeeded(e)).toList();
      if (!stuck.isEmpty()) {
        awaitSilentMembers(stuck, window);
        continue;
      }
      List<Errand> open = errands.stream().filter(e -> !e.waiting().isEmpty()).toList();
      if (open.isEmpty()) {
        break;
      }
      send(open.stream().filter(e -> multicast || e.blob().stored().isEmpty()).toList());
      relay(open.stream().filter(e -> !e.blob().stored().isEmpty()).toList());
    }
    List<StoredFile> files = errands.stream().map(Errand::result).toList();
    files.forEach(file -> uploaded.put(file, file));
    return files;
  }

  /**
   * The lease to commit with, once every upload has returned. Nothing repairs a blob before its
   * commit, so this first has the holders confirm their copies, and makes up those that were lost.
   * If the first lease was lost, in a long pause or a partition, this takes another and checks that
   * the blobs outlived the interval. Either can give them other holders: see {@link #latest}.
   *
   * @throws UserError if a blob is lost, or cannot be kept in two failure domains
   */
  public synchronized Lease lease() {
    // Making up copies takes time, in which more may be lost. So this ends with a confirmation.
    for (int pass = 0; pass < MAX_CONFIRMATIONS; pass++) {
      renewLeaseIfLost();
      if (confirmCopies()) {
        return lease;
      }
    }
    throw new UnavailableException(
        "nodes keep losing the copies that they were given: see `carpool status`, and run this again",
        null);
  }

  /**
   * Calls {@code commit} with the {@link #lease}. If that ends before the commit is made, as when
   * the session expires, this takes another, confirms the copies again, and calls it once more.
   */
  public <T> T commitWith(Function<Lease, T> commit) {
    for (int pass = 1; ; pass++) {
      try {
        return commit.apply(lease());
      } catch (Lease.Lost lost) {
        if (pass == MAX_CONFIRMATIONS) {
          throw lost;
        }
      } catch (BlobLost lost) {
        throw firstLease.isHeld() ? lost : new Collected(lost);
      }
    }
  }

  /** Runs {@code storing} again if its blobs were collected because its lease had ended. */
  public static <T> T againIfCollected(Storing<T> storing) throws IOException {
    for (int pass = 1; ; pass++) {
      try {
        return storing.run();
      } catch (Collected collected) {
        if (pass == MAX_STORINGS) {
          throw collected;
        }
      }
    }
  }

  /**
   * Makes the next {@link #lease} have the holders claim these files anew, whoever uploaded them.
   * They are then kept under that lease, and for as long as a job that is unfinished now remains
   * so.
   */
  public void claimAtCommit(Collection<StoredFile> files) {
    adopt(files);
    unclaimed.addAll(files);
  }

  /**
   * Takes files as its own that others have uploaded since this was made. A node keeps a blob for
   * as long as any lease lasts that was held when it arrived, so this one's keeps those too.
   */
  public void adopt(Collection<StoredFile> files) {
    files.forEach(file -> uploaded.putIfAbsent(file, file));
  }

  private void renewLeaseIfLost() {
    if (!lease.isHeld()) {
      unclaimed.addAll(uploaded.keySet());
      lease = pool.catalog().lease();
    }
  }

  /** Of files that were stored earlier, those that none of their holders has any more. */
  public Set<StoredFile> lostAmong(List<StoredFile> files) {
    ConfirmedCopies copies = new ConfirmedCopies(stores(), files, pool.spec()::has);
    return files.stream()
        .filter(file -> copies.of(file).isEmpty())
        .filter(file -> file.holders().stream().noneMatch(copies::isSilent))
        .collect(Collectors.toSet());
  }

  /** A file that this returned, with the holders that it has after {@link #lease}. */
  public StoredFile latest(StoredFile returned) {
    return uploaded.get(returned);
  }

  /** What the uploads so far have put on the link. */
  public long wireBytes() {
    return meter.bytes();
  }

  @Override
  public synchronized void close() {
    frames.close();
    calls.close();
    lease.close();
  }

  private Errand errand(Upload upload) {
    List<Integer> holders = new ArrayList<>(upload.holders());
    holders.removeIf(this::suspected);
    // So that the same nodes do not do all the relaying.
    Collections.shuffle(holders);
    return new Errand(
        upload, new OutgoingBlob(upload.bytes(), frames, holders), oneOfEachHostFirst(holders));
  }

  /** The others can then copy from their own host, so a blob crosses to each host about once. */
  private Queue<Integer> oneOfEachHostFirst(List<Integer> holders) {
    Set<String> hosts = new HashSet<>();
    Queue<Integer> firsts = new ArrayDeque<>();
    List<Integer> others = new ArrayList<>();
    holders.forEach(node -> (hosts.add(hostOf(node)) ? firsts : others).add(node));
    firsts.addAll(others);
    return firsts;
  }

  /**
   * Of the pool as it is now, since a node may be added during a load and be chosen as a holder.
   */
  private Placement placement() {
    return new Placement(pool.spec());
  }

  private String hostOf(int node) {
    return pool.spec().node(node).host();
  }

  /** Returns false if the blob needs another holder, and every node has been tried. */
  private boolean addSubstituteIfNeeded(Errand errand) {
    OutgoingBlob blob = errand.blob();
    if (!errand.waiting().isEmpty() || placement().isSafe(blob.stored())) {
      return true;
    }
    substitute(blob.offer().digest(), blob.stored(), blob.failures().keySet())
        .ifPresent(errand.waiting()::add);
    return !errand.waiting().isEmpty();
  }

  /** Pauses, and lets the silent members be tried again. Throws if that cannot help some blob. */
  private void awaitSilentMembers(List<Errand> stuck, RetryWindow window) {
    Set<Integer> live = pool.membership().live();
    Optional<Errand> hopeless =
        stuck.stream().filter(e -> silentAmong(live, e.blob().failures()).isEmpty()).findFirst();
    if (hopeless.isPresent() || !window.awaitRetry()) {
      Errand errand = hopeless.orElse(stuck.get(0));
      throw noRoom(errand.upload().name(), errand.blob().failures());
    }
    for (Errand errand : stuck) {
      Map<Integer, RuntimeException> failures = errand.blob().failures();
      silentAmong(live, failures).forEach(failures::remove);
    }
  }

  /** A node that gave no answer, although ZooKeeper hears from it, is worth asking again. */
  private static List<Integer> silentAmong(
      Set<Integer> live, Map<Integer, RuntimeException> failures) {
    return live.stream().filter(n -> failures.get(n) instanceof UnreachableException).toList();
  }

  private void send(List<Errand> errands) {
    Map<OutgoingBlob, List<Integer>> sent = new HashMap<>();
    for (Errand errand : errands) {
      sent.put(errand.blob(), errand.next(multicast ? Integer.MAX_VALUE : MAX_UNICASTS));
      sent.get(errand.blob()).forEach(errand.blob()::sendTo);
    }
    new UploadBatch(calls, frames, meter, errands.stream().map(Errand::blob).toList()).send();
    sent.forEach(
        (blob, nodes) -> nodes.forEach(node -> noteAnswer(node, blob.failures().get(node))));
  }

  /** Has each node with a copy serve one more, so that the copies double. */
  private void relay(List<Errand> errands) {
    Map<OutgoingBlob, Map<Integer, CompletableFuture<Long>>> copies = new HashMap<>();
    for (Errand errand : errands) {
      StoredFile file = errand.file();
      List<Integer> sources = new ArrayList<>(file.holders());
      Map<Integer, CompletableFuture<Long>> its = new HashMap<>();
      for (int node : errand.next(sources.size())) {
        Collections.rotate(sources, 1);
        List<Integer> nearestFirst = new ArrayList<>(sources);
        nearestFirst.sort(Comparator.comparing(source -> !hostOf(source).equals(hostOf(node))));
        its.put(node, stores().copy(node, file.withHolders(nearestFirst)));
      }
      copies.put(errand.blob(), its);
    }
    copies.forEach(
        (blob, its) ->
            its.forEach(
                (node, copy) ->
                    failureOf(node, copy)
                        .ifPresentOrElse(
                            e -> blob.noteFailure(node, e), () -> blob.noteStored(node))));
  }

  /**
   * Returns true if every blob is claimed and has enough copies, and false once it has made up what
   * was lacking.
   */
  private boolean confirmCopies() {
    RetryWindow window = new RetryWindow();
    while (true) {
      Placement placement = placement();
      Map<StoredFile, StoredFile> asked = new HashMap<>(uploaded);
      ConfirmedCopies copies = new ConfirmedCopies(stores(), asked.values(), pool.spec()::has);
      List<StoredFile> exposed = new ArrayList<>();
      boolean hasSilentHolder = false;
      for (Map.Entry<StoredFile, StoredFile> entry : asked.entrySet()) {
        StoredFile file = entry.getValue();
        List<Integer> confirmed = copies.of(file);
        if (unclaimed.contains(entry.getKey())
            || confirmed.size() < file.holders().size() && !placement.isSafe(confirmed)) {
          exposed.add(entry.getKey());
          hasSilentHolder |= file.holders().stream().anyMatch(copies::isSilent);
          file.holders().stream().filter(copies::isSilent).forEach(this::suspect);
          confirmed.forEach(silentSinceNanos::remove);
        }
      }
      if (exposed.isEmpty()) {
        return true;
      }
      // The first failure ends the repair, so the blobs that have a copy to be saved go first.
      exposed.sort(Comparator.comparing(file -> copies.of(asked.get(file)).isEmpty()));
      try {
        reclaimAll(exposed);
        exposed.forEach(unclaimed::remove);
        return false;
      } catch (UserError e) {
        if (!hasSilentHolder || !window.awaitRetry()) {
          throw e;
        }
      }
    }
  }

  private void reclaimAll(Collection<StoredFile> returned) {
    Placement placement = placement();
    ExecutorService threads = Threads.pool("reclaim", RECLAIMS_AT_ONCE);
    try {
      List<CompletableFuture<Void>> reclaims = new ArrayList<>();
      for (StoredFile file : returned) {
        reclaims.add(
            CompletableFuture.runAsync(
                () -> uploaded.put(file, reclaim(uploaded.get(file), placement)), threads));
      }
      reclaims.forEach(CompletableFuture::join);
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    } finally {
      threads.shutdownNow();
    }
  }

  /**
   * Has the holders claim the blob anew, and adds others until it is safe. Those that cannot stay
   * listed, and mend it later, unless they have left the pool.
   */
  private StoredFile reclaim(StoredFile listed, Placement placement) {
    StoredFile file =
        listed.withHolders(listed.holders().stream().filter(pool.spec()::has).toList());
    List<Integer> confirmed = new ArrayList<>();
    Map<Integer, RuntimeException> failures = new HashMap<>();
    List<Integer> asked = file.holders().stream().filter(node -> !suspected(node)).toList();
    RetryWindow window = new RetryWindow();
    do {
      StoredFile source = confirmed.isEmpty() ? file : file.withHolders(confirmed);
      Map<Integer, CompletableFuture<Long>> copies = new HashMap<>();
      asked.forEach(node -> copies.put(node, stores().copy(node, source)));
      copies.forEach(
          (node, copy) ->
              failureOf(node, copy)
                  .ifPresentOrElse(e -> failures.put(node, e), () -> confirmed.add(node)));
      if (placement.isSafe(confirmed)) {
        return file.withHolders(
            Stream.concat(file.holders().stream(), confirmed.stream())
                .distinct()
                .sorted()
                .toList());
      }
      asked = nextToAsk(file, confirmed, failures.keySet());
      if (asked.isEmpty()) {
        List<Integer> silent = silentAmong(pool.membership().live(), failures);
        if (!silent.isEmpty() && window.awaitRetry()) {
          silent.forEach(failures::remove);
          asked = nextToAsk(file, confirmed, failures.keySet());
        }
      }
    } while (!asked.isEmpty());
    if (!confirmed.isEmpty()) {
      throw noRoom(file.name(), failures);
    }
    throw new BlobLost(
        "no node has %s any more. Its holders were lost before it was committed%s"
            .formatted(file.name(), LOST_ADVICE),
        failures.values().stream().findAny().orElse(null));
  }

  private List<Integer> nextToAsk(StoredFile file, List<Integer> confirmed, Set<Integer> failed) {
    return confirmed.isEmpty()
        ? file.holders().stream().filter(node -> !failed.contains(node)).toList()
        : substitute(file.digest(), confirmed, failed).stream().toList();
  }

  private Optional<RuntimeException> failureOf(int node, CompletableFuture<Long> copy) {
    RuntimeException failure = null;
    try {
      meter.add(Answers.await(copy));
    } catch (RefusedException | UnreachableException e) {
      failure = e;
    }
    noteAnswer(node, failure);
    return Optional.ofNullable(failure);
  }

  private void noteAnswer(int node, RuntimeException failureOrNull) {
    if (failureOrNull instanceof UnreachableException) {
      suspect(node);
    } else {
      silentSinceNanos.remove(node);
    }
  }

  private void suspect(int node) {
    silentSinceNanos.put(node, System.nanoTime());
  }

  private boolean suspected(int node) {
    Long since = silentSinceNanos.get(node);
    return since != null && System.nanoTime() - since < SUSPICION_NANOS;
  }

  private Optional<Integer> substitute(Digest digest, List<Integer> stored, Set<Integer> failed) {
    Set<Integer> untried = new HashSet<>();
    pool.spec().nodes().stream().map(NodeSpec::id).forEach(untried::add);
    untried.removeAll(failed);
    List<Integer> ranked = placement().rank(digest, stored, untried, List.of());
    return ranked.stream()
        .filter(node -> !suspected(node))
        .findFirst()
        .or(ranked.stream()::findFirst);
  }

  private static UserError noRoom(String name, Map<Integer, RuntimeException> failures) {
    for (RuntimeException failure : failures.values()) {
      if (failure instanceof RefusedException refused && refused.code() == DiskBudget.FULL) {
        return new UserError(
            "the table does not fit (%s): use a lower --coding, or give the nodes more disk"
                .formatted(refused.getMessage()));
      }
    }
    return new UnavailableException(
        "too few nodes could store %s (%s): see `carpool status`, and restart them with `carpool up`"
            .formatted(
                name,
                failures.values().stream()
                    .map(Throwable::getMessage)
                    .findFirst()
                    .orElse("the others take no data")),
        null);
  }
}
