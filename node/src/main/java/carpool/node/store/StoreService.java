package carpool.node.store;

import carpool.link.CallHandler;
import carpool.link.Digest;
import carpool.link.FrameHandler;
import carpool.link.MalformedException;
import carpool.link.RefusedException;
import carpool.link.WireReader;
import carpool.link.WireWriter;
import carpool.metadata.spec.StoredFile;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers the requests of {@link StoreOp}, and takes the frames of uploads: the service byte, the
 * upload, the frame's index, then its bytes. It needs no ZooKeeper. Every failure reaches the
 * caller as a {@link RefusedException} with a code.
 */
public final class StoreService implements CallHandler, FrameHandler {
  private static final Logger LOG = LoggerFactory.getLogger(StoreService.class);
  private static final byte[] DONE = {};

  private interface Work {
    byte[] run() throws IOException;
  }

  private final BlobStore store;
  private final Receipts receipts;
  private final Disk disk;
  private final Uploads uploads;
  private final Copier copier;
  private final Executor copyThreads;
  private final Executor afterArrivals;
  private final IntSupplier missingCopies;
  private final BooleanSupplier caughtUp;

  /**
   * @param copyThreads must not be those that answer calls. A copy waits for another node's reads,
   *     so two nodes that copied from each other on those threads could deadlock.
   * @param afterArrivals as {@link carpool.link.Frames#afterArrivals}
   */
  public StoreService(
      BlobStore store,
      Disk disk,
      Uploads uploads,
      Copier copier,
      Executor copyThreads,
      Executor afterArrivals,
      IntSupplier missingCopies,
      BooleanSupplier caughtUp) {
    this.store = store;
    this.receipts = new Receipts(store);
    this.disk = disk;
    this.uploads = uploads;
    this.copier = copier;
    this.copyThreads = copyThreads;
    this.afterArrivals = afterArrivals;
    this.missingCopies = missingCopies;
    this.caughtUp = caughtUp;
  }

  @Override
  public CompletableFuture<byte[]> handle(byte[] request) {
    CompletableFuture<byte[]> answer = new CompletableFuture<>();
    try {
      WireReader in = new WireReader(request);
      StoreOp op = StoreOp.read(in);
      if (op == StoreOp.SEES_FOLDER) {
        String folder = in.string();
        in.end();
        return SharedFolders.look(folder).thenApply(sees -> new WireWriter().bool(sees).toBytes());
      }
      Work work = parse(op, in, request);
      in.end();
      Executor executor = op == StoreOp.COPY ? copyThreads : Runnable::run;
      executor.execute(() -> complete(answer, work));
    } catch (MalformedException e) {
      answer.completeExceptionally(new RefusedException(StoreClient.BAD_REQUEST, e.getMessage()));
    }
    return answer;
  }

  @Override
  public void onFrame(byte[] payload) {
    try {
      WireReader in = new WireReader(payload);
      in.u8();
      fill(in, payload).run();
    } catch (IOException | MalformedException e) {
      // It becomes a gap, and the call that mends the gap reports the error.
      LOG.debug("dropped a frame of an upload", e);
    }
  }

  private void complete(CompletableFuture<byte[]> answer, Work work) {
    try {
      answer.complete(work.run());
    } catch (IOException e) {
      answer.completeExceptionally(disk.refusal(e));
    } catch (MalformedException e) {
      answer.completeExceptionally(new RefusedException(StoreClient.BAD_REQUEST, e.getMessage()));
    } catch (RuntimeException | OutOfMemoryError e) {
      answer.completeExceptionally(e);
    }
  }

  /** Nothing happens until the whole request has been read. */
  private Work parse(StoreOp op, WireReader in, byte[] request) {
    return switch (op) {
      case READ -> read(in.digest(), in.varint(), in.varint32());
      case VERIFY -> verify(in.digest());
      case KEEP -> keep(in.string(), in.digest(), in.varint());
      case COPY -> copy(in.digest(), in.varint(), in.ints());
      case OFFER -> offer(in.list(Offer::read));
      case FILL -> fill(in, request);
      case STATS -> this::stats;
      case DATA_FOLDERS -> this::dataFolders;
      case HASH_SO_FAR -> hashSoFar(in.string());
      case LACKING -> lacking(in.list(WireReader::digest));
      case ADD_RECEIPT -> addReceipt(in.digest(), Receipt.read(in));
      case RECEIPTS -> receipts(in.digest(), in.varint32());
      case SEES_FOLDER -> throw new IllegalArgumentException("it has a thread of its own");
    };
  }

  private Work read(Digest digest, long offset, int length) {
    if (length > StoreOp.WINDOW_BYTES) {
      throw new MalformedException("a read of more than one window");
    }
    return () -> store.read(digest, offset, length);
  }

  private Work verify(Digest digest) {
    return () -> new WireWriter().bool(store.verify(digest)).toBytes();
  }

  private Work lacking(List<Digest> digests) {
    return () -> {
      IntStream positions =
          IntStream.range(0, digests.size()).filter(i -> !store.hasFile(digests.get(i)));
      return new WireWriter().ints(positions.boxed().toList()).toBytes();
    };
  }

  private Work keep(String scratchName, Digest digest, long bytes) {
    return () -> {
      store.keep(scratchName, digest, bytes);
      return DONE;
    };
  }

  private Work addReceipt(Digest list, Receipt receipt) {
    return () -> {
      receipts.add(list, receipt);
      return DONE;
    };
  }

  private Work receipts(Digest list, int first) {
    return () -> {
      Receipts.Page page = receipts.read(list, first);
      return new WireWriter().list(page.receipts(), Receipt::write).varint(page.next()).toBytes();
    };
  }

  private Work hashSoFar(String scratchName) {
    return () -> {
      store.hashSoFar(scratchName);
      return DONE;
    };
  }

  private Work copy(Digest digest, long bytes, List<Integer> holders) {
    StoredFile file = new StoredFile("blob " + digest, digest, bytes, 0, holders);
    return () -> new WireWriter().varint(copier.copy(file)).toBytes();
  }

  private Work offer(List<Offer> offers) {
    if (offers.size() > Uploads.MAX_UPLOADS) {
      throw new MalformedException("more offers than can be under way");
    }
    return () -> {
      // Frames are acknowledged before they are stored, and would pass for lost.
      Answers.await(CompletableFuture.runAsync(() -> {}, afterArrivals));
      List<Reply> replies = offers.stream().map(this::reply).toList();
      if (replies.contains(Reply.wanting(List.of()))) {
        store.syncNames();
      }
      return new WireWriter().list(replies, Reply::write).toBytes();
    };
  }

  private Reply reply(Offer offer) {
    try {
      return Reply.wanting(uploads.offer(offer));
    } catch (IOException e) {
      return Reply.refusing(disk.refusal(e));
    } catch (RefusedException e) {
      return Reply.refusing(e);
    }
  }

  private Work fill(WireReader in, byte[] message) {
    long upload = in.int64();
    int firstFrame = in.varint32();
    int offset = in.position();
    in.skip(in.remaining());
    return () -> {
      uploads.write(upload, firstFrame, message, offset, message.length - offset);
      return DONE;
    };
  }

  private byte[] dataFolders() {
    return new WireWriter()
        .list(store.folders(), (out, it) -> out.string(it.root().toString()))
        .toBytes();
  }

  private byte[] stats() {
    Volume volume = store.volume();
    return new WireWriter()
        .varint(disk.usedBytes())
        .varint(disk.freeBytes())
        .varint(store.list().size())
        .varint(missingCopies.getAsInt())
        .bool(caughtUp.getAsBoolean())
        .int64(volume.device())
        .varint(volume.freeBytes() + disk.evictableBytes())
        .toBytes();
  }
}
