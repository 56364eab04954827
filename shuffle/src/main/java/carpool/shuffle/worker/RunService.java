package carpool.shuffle.worker;

import carpool.link.Digest;
import carpool.link.MalformedException;
import carpool.link.Meter;
import carpool.shuffle.protocol.AdoptRun;
import carpool.shuffle.protocol.ChunkSpans;
import carpool.shuffle.protocol.DropRuns;
import carpool.shuffle.protocol.FetchResult;
import carpool.shuffle.protocol.FetchRuns;
import carpool.shuffle.protocol.KeptRun;
import carpool.shuffle.protocol.ListRuns;
import carpool.shuffle.protocol.Messages;
import carpool.shuffle.protocol.ReadRun;
import carpool.shuffle.protocol.RunBytes;
import carpool.shuffle.protocol.RunListing;
import carpool.shuffle.protocol.RunRequest;
import carpool.shuffle.protocol.RunSpace;
import carpool.shuffle.protocol.WantedRun;
import carpool.shuffle.worker.rounds.PullQueue;
import carpool.shuffle.worker.storage.FolderSet;
import carpool.shuffle.worker.storage.OpenFiles;
import carpool.shuffle.worker.storage.RunStore;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the requests about a node's kept runs. */
final class RunService {
  private static final Logger LOG = LoggerFactory.getLogger(RunService.class);
  private static final int PAGE_RUNS = 10_000;
  private static final MessageLite NOTHING = RunBytes.getDefaultInstance();

  private final FolderSet folders;
  private final RunStore store;
  private final PullQueue pulls;

  RunService(FolderSet folders, RunStore store, PullQueue pulls) {
    this.folders = folders;
    this.store = store;
    this.pulls = pulls;
  }

  CompletableFuture<? extends MessageLite> handle(RunRequest request) throws IOException {
    Digest family = Messages.digest(request.getFamily());
    return switch (request.getBodyCase()) {
      case LIST -> CompletableFuture.completedFuture(list(family, request.getList()));
      case ADOPT -> CompletableFuture.completedFuture(adopt(family, request.getAdopt()));
      case FETCH -> fetch(family, request.getFetch());
      case READ -> CompletableFuture.completedFuture(read(family, request.getRead()));
      case DROP -> CompletableFuture.completedFuture(drop(family, request.getDrop()));
      case MEASURE ->
          CompletableFuture.completedFuture(RunSpace.newBuilder().setBytes(store.bytes()).build());
      case LIST_SPANS ->
          CompletableFuture.completedFuture(
              ChunkSpans.newBuilder().addAllSpans(store.spans()).build());
      case BODY_NOT_SET -> throw new MalformedException("this node knows no such request");
    };
  }

  private RunListing list(Digest family, ListRuns request) {
    int first = Messages.unsigned(request.getFirstPartition());
    if (request.getIsForATask()) {
      List<KeptRun> runs = new ArrayList<>(store.ofPartition(family, first));
      runs.removeIf(run -> request.getUsesAll() && !store.use(family, run.getKey()));
      return RunListing.newBuilder().addAllRuns(runs).build();
    }
    List<KeptRun> runs = store.list(family, first, PAGE_RUNS);
    int next = runs.size() < PAGE_RUNS ? 0 : runs.get(runs.size() - 1).getKey().getPartition() + 1;
    return RunListing.newBuilder().addAllRuns(runs).setNextPartition(next).build();
  }

  private MessageLite adopt(Digest family, AdoptRun request) throws IOException {
    String file = ShuffleWorker.INCOMING + "/" + Long.toHexString(request.getTicket());
    store.adopt(family, request.getRun(), folders.find(file));
    return NOTHING;
  }

  private MessageLite drop(Digest family, DropRuns request) {
    if (request.hasAllBut()) {
      store.keepOnlyTables(request.getAllBut().getTagsList());
    }
    request.getKeysList().forEach(key -> store.drop(family, key));
    if (request.getSpansCount() > 0) {
      store.dropSpans(Set.copyOf(request.getSpansList()));
    }
    return NOTHING;
  }

  private RunBytes read(Digest family, ReadRun request) {
    long offset = Messages.length(request.getOffset());
    Optional<KeptRun> run = store.find(family, request.getKey());
    if (run.isEmpty() || offset > run.get().getBytes()) {
      return RunBytes.getDefaultInstance();
    }
    byte[] data = new byte[(int) Math.min(Messages.MAX_FETCH_BYTES, run.get().getBytes() - offset)];
    try (OpenFiles files = new OpenFiles()) {
      files.read(folders.find(RunStore.pathOf(family, run.get())), offset, data, 0, data.length);
    } catch (IOException e) {
      LOG.warn("Can't read a kept run of family {}: {}", family, e.toString());
      store.drop(family, request.getKey());
      return RunBytes.getDefaultInstance();
    }
    return RunBytes.newBuilder()
        .setRun(run.get())
        .setData(UnsafeByteOperations.unsafeWrap(data))
        .build();
  }

  private CompletableFuture<FetchResult> fetch(Digest family, FetchRuns request) {
    request.getWantedList().forEach(wanted -> Messages.unsigned(wanted.getSourcesList()));
    Meter meter = new Meter();
    List<WantedRun> wanted = request.getWantedList();
    List<Integer> lacking =
        IntStream.range(0, wanted.size())
            .filter(position -> !store.use(family, wanted.get(position).getKey()))
            .boxed()
            .toList();
    List<CompletableFuture<Boolean>> copies =
        lacking.stream()
            .map(it -> new RunCopy(folders, store, pulls, meter, family, wanted.get(it)).run())
            .toList();
    return CompletableFuture.allOf(copies.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            done -> {
              FetchResult.Builder result = FetchResult.newBuilder().setWireBytes(meter.bytes());
              for (int i = 0; i < lacking.size(); i++) {
                if (copies.get(i).join()) {
                  result.setPulls(result.getPulls() + 1);
                } else {
                  result.addLost(lacking.get(i));
                }
              }
              return result.build();
            });
  }
}
