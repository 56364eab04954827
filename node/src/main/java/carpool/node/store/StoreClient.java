package carpool.node.store;

import carpool.link.Calls;
import carpool.link.Digest;
import carpool.link.Meter;
import carpool.link.RefusedException;
import carpool.link.WireReader;
import carpool.link.WireWriter;
import carpool.metadata.common.UnavailableException;
import carpool.metadata.common.UserError;
import carpool.metadata.spec.DataFolder;
import carpool.metadata.spec.StoredFile;
import carpool.shuffle.protocol.DiskBudget;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Talks to the nodes' stores. Thread-safe, and every request may be repeated. Results fail as those
 * of {@link Calls} do, and are refused with {@link DiskBudget#FULL} or a code from this class.
 *
 * <p>A blob that was kept or copied is safe from collection for as long as any job that was
 * unfinished at that time, or any lease that was held, remains so.
 */
public final class StoreClient {
  /** The request is malformed, or names something outside the store. */
  public static final int BAD_REQUEST = 400;

  /** The node has no such blob, scratch file or upload. */
  public static final int ABSENT = 404;

  /** No holder gave an intact copy. The message names the blob and what each holder said. */
  public static final int GONE = 410;

  /** A scratch file does not hold the bytes that its writer says it does. */
  public static final int CORRUPT = 422;

  /** The node's disk failed, for a reason other than space. */
  public static final int DISK_ERROR = 500;

  private static final int DIGESTS_PER_CALL = 10_000;
  private static final int RELAYS_A_TRY = 5;

  private final Calls calls;

  public StoreClient(Calls calls) {
    this.calls = calls;
  }

  /**
   * Has the node read what has been appended to a scratch file, while that is still in its page
   * cache. {@link #keep} then reads only the rest. The file may only grow until it is kept.
   */
  public CompletableFuture<Void> hashSoFar(int node, String scratchName) {
    return ask(
        node, StoreOp.HASH_SO_FAR.request().string(scratchName), new Meter(), answer -> null);
  }

  /**
   * Turns a file in the {@link DataFolder#staging} folder of any of its disks into a verified,
   * synced blob. The file is consumed, even if it is refused.
   */
  public CompletableFuture<Void> keep(int node, String scratchName, Digest digest, long bytes) {
    WireWriter request = StoreOp.KEEP.request().string(scratchName).digest(digest).varint(bytes);
    return ask(node, request, new Meter(), answer -> null);
  }

  /**
   * Gives the node a verified, synced copy. It reads through any that it has, and otherwise fetches
   * one from the file's holders.
   *
   * @return the bytes that this put on the link, the request included
   */
  public CompletableFuture<Long> copy(int node, StoredFile file) {
    Meter meter = new Meter();
    WireWriter request =
        StoreOp.COPY.request().digest(file.digest()).varint(file.bytes()).ints(file.holders());
    return ask(node, request, meter, answer -> answer.varint() + meter.bytes());
  }

  /** Whether the node has an intact copy. If it finds a corrupt one, it sets about replacing it. */
  public CompletableFuture<Boolean> verify(int node, Digest digest) {
    return ask(node, StoreOp.VERIFY.request().digest(digest), new Meter(), WireReader::bool);
  }

  /** Those of the blobs that the node lacks or knows to be damaged. It does not read them. */
  public CompletableFuture<List<Digest>> lacking(int node, List<Digest> digests) {
    if (digests.size() > DIGESTS_PER_CALL) {
      int half = digests.size() / 2;
      return lacking(node, digests.subList(0, half))
          .thenCombine(
              lacking(node, digests.subList(half, digests.size())),
              (first, second) -> Stream.concat(first.stream(), second.stream()).toList());
    }
    WireWriter request = StoreOp.LACKING.request().list(digests, WireWriter::digest);
    return ask(node, request, new Meter(), in -> in.ints().stream().map(digests::get).toList());
  }

  /** Adds a receipt to the node's list of that name. Its blob must be synced there already. */
  public CompletableFuture<Void> addReceipt(int node, Digest list, Receipt receipt) {
    WireWriter request = StoreOp.ADD_RECEIPT.request().digest(list);
    Receipt.write(request, receipt);
    return ask(node, request, new Meter(), answer -> null);
  }

  /**
   * The receipts in the node's list whose blobs it still has. Those blobs are then as safe from
   * collection as if they had just been kept.
   */
  public CompletableFuture<List<Receipt>> receipts(int node, Digest list) {
    return receipts(node, list, 0, new ArrayList<>());
  }

  private CompletableFuture<List<Receipt>> receipts(
      int node, Digest list, int first, List<Receipt> found) {
    return ask(node, StoreOp.RECEIPTS.request().digest(list).varint(first), new Meter(), in -> in)
        .thenCompose(
            in -> {
              found.addAll(in.list(Receipt::read));
              int next = in.varint32();
              return next > first
                  ? receipts(node, list, next, found)
                  : CompletableFuture.completedFuture(found);
            });
  }

  /** See {@link SharedFolders}. */
  public CompletableFuture<Boolean> seesFolder(int node, Path stagingFolder) {
    WireWriter request = StoreOp.SEES_FOLDER.request().string(stagingFolder.toString());
    return ask(node, request, new Meter(), WireReader::bool);
  }

  /** The data folders that the node uses now. */
  public CompletableFuture<List<DataFolder>> dataFolders(int node) {
    return ask(
        node,
        StoreOp.DATA_FOLDERS.request(),
        new Meter(),
        in -> in.list(it -> new DataFolder(Path.of(it.string()))));
  }

  public CompletableFuture<StoreStats> stats(int node) {
    return ask(
        node,
        StoreOp.STATS.request(),
        new Meter(),
        in ->
            new StoreStats(
                in.varint(),
                in.varint(),
                in.varint32(),
                in.varint32(),
                in.bool(),
                new Volume(in.int64(), in.varint())));
  }

  /**
   * Blocks until the file is at {@code target}, which never holds unverified bytes.
   *
   * @throws RefusedException {@link #GONE}
   * @throws UncheckedIOException if the target cannot be written
   */
  public void download(StoredFile file, Path target) {
    Path partial = target.resolveSibling("." + target.getFileName() + ".partial");
    try {
      try {
        new Fetcher(calls).fetch(file, partial, new Meter());
        Files.move(partial, target, StandardCopyOption.ATOMIC_MOVE);
      } finally {
        Files.deleteIfExists(partial);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A {@link #download} that asks again, for a {@link RetryWindow}, while a holder is silent. */
  public void downloadPatiently(StoredFile file, Path target) {
    downloadPatiently(file, target, sources -> {});
  }

  /**
   * @param beforeRetry may add to the nodes that are asked
   */
  private void downloadPatiently(
      StoredFile file, Path target, Consumer<List<Integer>> beforeRetry) {
    RetryWindow window = new RetryWindow();
    List<Integer> sources = new ArrayList<>(file.holders());
    while (true) {
      try {
        download(file.withHolders(sources), target);
        return;
      } catch (RefusedException gone) {
        if (!mayStillExist(gone) || !window.awaitRetry()) {
          throw gone;
        }
      }
      beforeRetry.accept(sources);
    }
  }

  /**
   * A {@link #downloadPatiently} for a command that a user is waiting for.
   *
   * @throws UserError as {@link #asUserError} gives it
   */
  public void downloadForCommand(StoredFile file, Path target) {
    try {
      downloadPatiently(file, target);
    } catch (RefusedException gone) {
      throw asUserError(gone, gone.getMessage() + ". See `carpool status`.");
    }
  }

  /**
   * A {@link #downloadPatiently} for a program, which nobody is there to run again. Since only this
   * node may be cut off from the holders, it also has other nodes fetch the file, one at a time,
   * and reads it from them.
   *
   * @param live gives the nodes that are up
   */
  public void downloadForJob(StoredFile file, Path target, Supplier<Set<Integer>> live) {
    downloadPatiently(file, target, sources -> addRelay(file, sources, live.get()));
  }

  private void addRelay(StoredFile file, List<Integer> sources, Set<Integer> live) {
    List<Integer> others = new ArrayList<>(live);
    others.removeAll(sources);
    Collections.shuffle(others);
    for (int relay : others.subList(0, Math.min(RELAYS_A_TRY, others.size()))) {
      if (Answers.await(copy(relay, file).handle((bytes, failure) -> failure == null))) {
        sources.add(0, relay);
        return;
      }
    }
  }

  public static UserError asUserError(RefusedException gone, String message) {
    return mayStillExist(gone)
        ? new UnavailableException(message, gone)
        : new UserError(message, gone);
  }

  /** A download is worth trying again unless every holder has denied having an intact copy. */
  private static boolean mayStillExist(RefusedException gone) {
    return gone.getSuppressed().length > 0;
  }

  private <T> CompletableFuture<T> ask(
      int node, WireWriter request, Meter meter, Function<WireReader, T> parse) {
    return calls.call(node, request.toBytes(), meter).thenApply(WireReader::new).thenApply(parse);
  }
}
