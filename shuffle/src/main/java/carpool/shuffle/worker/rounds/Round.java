package carpool.shuffle.worker.rounds;

import carpool.coding.Group;
import carpool.link.Frames;
import carpool.link.MalformedException;
import carpool.link.Meter;
import carpool.link.RefusedException;
import carpool.link.WireReader;
import carpool.shuffle.protocol.FetchResult;
import carpool.shuffle.protocol.FinishPass;
import carpool.shuffle.protocol.FinishRound;
import carpool.shuffle.protocol.LoadPass;
import carpool.shuffle.protocol.Messages;
import carpool.shuffle.protocol.OpenRound;
import carpool.shuffle.protocol.Participant;
import carpool.shuffle.protocol.RoundFinished;
import carpool.shuffle.protocol.RoundOpened;
import carpool.shuffle.protocol.RoundSent;
import carpool.shuffle.protocol.SendRound;
import carpool.shuffle.worker.rounds.FrameFormat.Span;
import carpool.shuffle.worker.rounds.FrameFormat.UnitSize;
import carpool.shuffle.worker.storage.OpenFiles;
import carpool.shuffle.worker.storage.PageBuffer;
import carpool.shuffle.worker.storage.Piece;
import carpool.shuffle.worker.storage.StageCosts;
import carpool.shuffle.worker.storage.StageStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One round of a stage on this node: a set of accepted map outputs that is pushed to the owners in
 * frames. The coordinator leads every node through three steps: {@link #open}, {@link #send} and
 * {@link #finish}. A round is best effort, so losing any of it costs only time. Thread-safe.
 *
 * <p>A large round is sent in passes, each of which fits in memory: {@link #load} reads what a pass
 * needs of the map outputs in long runs, and {@link #finishPass} verifies the units that came and
 * only then writes them. A small round is a single pass over the files, which the page cache has.
 *
 * <p>A node is usually one participant. It is two if its pair owns partitions and it also sends,
 * alone, inputs that its partner has not mapped. In an uncoded multicast it receives as one
 * participant for each set of nodes that it shares partitions with.
 */
public final class Round {
  private static final Logger LOG = LoggerFactory.getLogger(Round.class);

  /** The most nodes that a frame's header can name, and so the most that a pod can have. */
  private static final int MAX_NODES = 8192;

  /** Nobody adds up what is due in one pass, so a node waits until its frames stop coming. */
  private static final long UNKNOWN_BYTES = Long.MAX_VALUE;

  private record Sending(Pass pass, int sender) {}

  private final int node;
  private final OpenRound spec;
  private final StageStore store;
  private final StageCosts.Tally costs;
  private final Executor shortlyAfter;
  private final OpenFiles files = new OpenFiles();
  private final List<RoundMember> members = new ArrayList<>();

  /** By their numbers, the participants as which this node receives. */
  private final Map<Integer, RoundMember> owners = new LinkedHashMap<>();

  private final RoundSender sender;
  private final PassBuffers buffers;
  private final Passes passes;
  private final List<PageBuffer> taken = new CopyOnWriteArrayList<>();
  private final Map<Pass, CompletableFuture<Void>> loading = new HashMap<>();
  private final Map<Sending, CompletableFuture<RoundSent>> sending = new LinkedHashMap<>();
  private final Map<Pass, CompletableFuture<RoundFinished>> finishingPasses = new LinkedHashMap<>();
  private CompletableFuture<RoundOpened> opening;
  private CompletableFuture<RoundFinished> finishing;

  /** Throws if the node has lost a map output that the round counts on. */
  public Round(
      int node,
      OpenRound spec,
      StageStore store,
      PassBuffers buffers,
      Frames link,
      Meter traffic,
      StageCosts.Tally costs,
      Executor shortlyAfter)
      throws IOException {
    this.node = node;
    this.spec = spec;
    this.store = store;
    this.costs = costs;
    this.shortlyAfter = shortlyAfter;
    this.buffers = buffers;
    this.passes = new Passes(spec.getParticipantsList(), files);
    for (Participant participant : spec.getParticipantsList()) {
      Messages.unsigned(participant.getPartitionsList());
      participant.getNodesList().forEach(each -> Messages.below(MAX_NODES, each));
    }
    for (int number = 0; number < spec.getParticipantsCount(); number++) {
      if (spec.getParticipants(number).getNodesList().contains(node)) {
        members.add(new RoundMember(number, spec, store, passes));
      }
    }
    for (RoundMember member : members) {
      if (!member.partitionsOf(member.number()).isEmpty()) {
        owners.put(member.number(), member);
      }
    }
    if (members.isEmpty()) {
      throw new MalformedException("a round does not include this node");
    }
    this.sender = new RoundSender(node, spec, members, link, traffic);
  }

  boolean belongsTo(StageStore stage) {
    return store == stage;
  }

  public synchronized CompletableFuture<RoundOpened> open() {
    if (opening == null) {
      long mappedBytes = members.stream().mapToLong(RoundMember::mappedBytes).sum();
      opening =
          sender
              .sendSizes()
              .whenComplete(onSuccess(opened -> costs.add(opened.getSent())))
              .thenApply(
                  opened ->
                      opened.toBuilder()
                          .setMappedBytes(mappedBytes)
                          .setPassBufferBytes(buffers.slotBytes())
                          .build());
    }
    return opening;
  }

  public synchronized CompletableFuture<Void> load(LoadPass request, Executor diskThreads) {
    passes.divide(request.getPasses());
    return loading.computeIfAbsent(
        passes.get(request.getPass()),
        pass -> {
          PageBuffer buffer = buffers.take(request.getSlot());
          taken.add(buffer);
          return CompletableFuture.runAsync(() -> prefetch(pass, buffer), diskThreads);
        });
  }

  private void prefetch(Pass pass, PageBuffer buffer) {
    List<Piece> pieces = members.stream().flatMap(each -> each.piecesIn(pass).stream()).toList();
    pass.use(buffer, new Prefetch(store.folder(), pieces, buffer, files));
    files.close();
  }

  public synchronized CompletableFuture<RoundSent> send(SendRound request) {
    Pass pass = passes.get(request.getPass());
    for (int each : request.getSendersList()) {
      sending.computeIfAbsent(
          new Sending(pass, each),
          key ->
              await(
                      () -> owners.values().stream().mapToLong(RoundMember::listedBytes).sum(),
                      request.getListedBytes())
                  .thenCompose(ignored -> sender.sendSpans(each, pass))
                  .whenComplete(onSuccess(costs::add))
                  .whenComplete((sent, failure) -> files.close()));
    }
    if (request.getSendersCount() > 0) {
      return sending.get(new Sending(pass, request.getSenders(0)));
    }
    return CompletableFuture.allOf(sending.values().toArray(CompletableFuture<?>[]::new))
        .thenApply(ignored -> RoundSent.getDefaultInstance());
  }

  /**
   * @param excluded nodes that are known not to answer
   */
  public synchronized CompletableFuture<RoundFinished> finish(
      FinishRound request, PullQueue pulls, List<Integer> excluded) {
    if (finishing == null && !passes.isDivided()) {
      long dueBytes = request.getUnitBytes() - bytesKept();
      finishing = finish(passes.get(0), dueBytes, pulls, excluded);
    } else if (finishing == null) {
      finishing = CompletableFuture.completedFuture(RoundFinished.getDefaultInstance());
      for (Pass pass : passes.all()) {
        if (hasBegun(pass)) {
          boolean isReported = finishingPasses.containsKey(pass);
          finishing =
              finishing.thenCombine(
                  finish(pass, UNKNOWN_BYTES, pulls, excluded),
                  (sum, one) ->
                      add(sum, isReported ? one.toBuilder().clearRepairs().build() : one));
        }
      }
    }
    return finishing;
  }

  private boolean hasBegun(Pass pass) {
    return finishingPasses.containsKey(pass)
        || pass.receivedBytes() > 0
        || sending.keySet().stream().anyMatch(each -> each.pass == pass);
  }

  private static RoundFinished add(RoundFinished some, RoundFinished more) {
    BitSet inputs = Messages.bitmap(some.getInputs());
    inputs.or(Messages.bitmap(more.getInputs()));
    FetchResult repairs = more.getRepairs();
    return RoundFinished.newBuilder()
        .setInputs(Messages.bytes(inputs))
        .setRepairs(
            some.getRepairs().toBuilder()
                .setWireBytes(some.getRepairs().getWireBytes() + repairs.getWireBytes())
                .setPulls(some.getRepairs().getPulls() + repairs.getPulls())
                .setRepairs(some.getRepairs().getRepairs() + repairs.getRepairs())
                .addAllSilent(repairs.getSilentList()))
        .build();
  }

  public synchronized CompletableFuture<FetchResult> finishPass(
      FinishPass request, PullQueue pulls, List<Integer> excluded) {
    return finish(passes.get(request.getPass()), UNKNOWN_BYTES, pulls, excluded)
        .thenApply(RoundFinished::getRepairs);
  }

  private CompletableFuture<RoundFinished> finish(
      Pass pass, long dueBytes, PullQueue pulls, List<Integer> excluded) {
    return finishingPasses.computeIfAbsent(
        pass,
        key ->
            owners.isEmpty() || pass.isEvicted()
                ? CompletableFuture.completedFuture(RoundFinished.getDefaultInstance())
                : await(pass::receivedBytes, dueBytes)
                    .thenCompose(ignored -> repair(pass, pulls, excluded))
                    .whenComplete(onSuccess(finished -> costs.add(finished.getRepairs(), 0)))
                    .whenComplete((finished, failure) -> files.close()));
  }

  private CompletableFuture<RoundFinished> repair(
      Pass pass, PullQueue pulls, List<Integer> excluded) {
    return owners.values().stream()
        .map(owner -> new UnitRepairer(node, spec, owner, store, pulls).run(pass, excluded))
        .reduce((some, more) -> some.thenCombine(more, Round::add))
        .orElseThrow();
  }

  private static <T> BiConsumer<T, Throwable> onSuccess(Consumer<T> action) {
    return (result, failure) -> Optional.ofNullable(result).ifPresent(action);
  }

  /** Whether frames of it may have been sent whose bundles the inbox does not list yet. */
  public synchronized boolean isUnfinished() {
    return !sending.isEmpty() && (finishing == null || !finishing.isDone());
  }

  /** What this node sends to owners that it is part of. It gets no frames of those rows. */
  private long bytesKept() {
    long bytes = 0;
    for (RoundMember member : members) {
      for (CodedGroup group : member.groups()) {
        for (int position = 0; position < group.group.size(); position++) {
          if (position != group.self && owners.containsKey(group.group.member(position))) {
            bytes += group.unitBytes[position];
          }
        }
      }
    }
    return bytes;
  }

  /**
   * The senders are done, but their frames may still be on the way or in a queue here. Completes
   * once the count has reached what was sent, or has stopped growing.
   */
  private CompletableFuture<Void> await(LongSupplier count, long expected) {
    return await(count, expected, -1);
  }

  private CompletableFuture<Void> await(LongSupplier count, long expected, long before) {
    long now = count.getAsLong();
    CompletableFuture<Void> done = CompletableFuture.completedFuture(null);
    return now >= expected || now == before
        ? done
        : done.thenComposeAsync(ignored -> await(count, expected, now), shortlyAfter);
  }

  /** Takes a frame's records, but for other nodes' groups. What cannot be used will be fetched. */
  void receive(int kind, WireReader records) {
    try {
      while (records.remaining() > 0) {
        if (kind == FrameFormat.SIZES) {
          UnitSize size = UnitSize.read(records);
          members.forEach(member -> member.receive(size));
        } else {
          receive(Span.read(records), records);
        }
      }
    } catch (IOException | MalformedException | RefusedException e) {
      LOG.debug("Dropped a frame", e);
    }
  }

  private void receive(Span span, WireReader coded) throws IOException {
    for (int position = 0; position < span.group().size(); position++) {
      RoundMember owner = owners.get(span.group().member(position));
      if (owner != null) {
        owner.receive(span, coded.bytes());
        return;
      }
    }
    coded.skip(coded.varint32());
  }

  /** A range of another member's unit, or no bytes if this node cannot give it. */
  public byte[] read(Group group, int owner, long offset, int length) throws IOException {
    for (RoundMember member : members) {
      if (member.number() != owner && group.positionOf(member.number()) >= 0) {
        return member.read(group, owner, offset, length);
      }
    }
    return new byte[0];
  }

  void close() {
    sender.stop();
    passes.all().forEach(pass -> members.forEach(member -> member.refuseFrames(pass)));
    taken.forEach(buffers::release);
    files.close();
  }
}
