package carpool.shuffle.worker.rounds;

import carpool.coding.Group;
import carpool.coding.Split;
import carpool.coding.Xor;
import carpool.link.MalformedException;
import carpool.shuffle.protocol.MappedBatch;
import carpool.shuffle.protocol.Messages;
import carpool.shuffle.protocol.OpenRound;
import carpool.shuffle.protocol.Participant;
import carpool.shuffle.worker.rounds.FrameFormat.Span;
import carpool.shuffle.worker.storage.Bundle;
import carpool.shuffle.worker.storage.FileReader;
import carpool.shuffle.worker.storage.LocalBatch;
import carpool.shuffle.worker.storage.MapOutput;
import carpool.shuffle.worker.storage.Piece;
import carpool.shuffle.worker.storage.Region;
import carpool.shuffle.worker.storage.StageStore;
import carpool.shuffle.worker.storage.Unit;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntUnaryOperator;

/**
 * This node's part in a round, as one participant: its groups, and the coder for them. Thread-safe.
 *
 * <p>The fitted {@link Split} lays every unit of a group along one coded stream. A member sends a
 * range of that stream, which is the XOR of all units but its own. A receiver has all units but its
 * own on disk, so XORing those in again leaves its own.
 */
final class RoundMember {
  /** A group's frames arrive close together, but from as many senders at once as the pod has. */
  private static final int MAX_CACHED_GROUPS = 1024;

  private final int self;
  private final List<Participant> participants;
  private final StageStore store;
  private final Passes passes;
  private final Map<Group, CodedGroup> groups = new LinkedHashMap<>();
  private final Map<Group, Unit[]> recentUnits = new LinkedHashMap<>(16, 0.75f, true);
  private long listedBytes;
  private long mappedBytes;

  /**
   * Works out the groups in which this participant has something to send.
   *
   * @param self its number in the round
   */
  RoundMember(int self, OpenRound round, StageStore store, Passes passes) throws IOException {
    this.self = self;
    this.participants = round.getParticipantsList();
    this.store = store;
    this.passes = passes;
    for (MappedBatch batch : round.getBatchesList()) {
      if (batch.getMappersList().contains(self)) {
        join(batch.getMappersList(), lanesOf(round, batch), new LocalBatch(batch, store));
      }
    }
  }

  private static IntUnaryOperator lanesOf(OpenRound round, MappedBatch batch) {
    int number = Messages.below(round.getLanesCount() + 1, batch.getLanes());
    List<Integer> lanes = number == 0 ? List.of() : round.getLanes(number - 1).getLaneList();
    return participant -> participant < lanes.size() ? lanes.get(participant) : Group.NO_LANE;
  }

  private void join(List<Integer> mappers, IntUnaryOperator lanes, LocalBatch batch) {
    mappers.forEach(mapper -> Messages.below(participants.size(), mapper));
    if (mappers.stream().distinct().count() < mappers.size()) {
      throw new MalformedException("a batch names a mapper twice");
    }
    for (int owner = 0; owner < participants.size(); owner++) {
      if (partitionsOf(owner).isEmpty() || mappers.contains(owner)) {
        continue;
      }
      Group group = Group.serving(owner, mappers, lanes);
      long bytes = 0;
      for (MapOutput output : batch.outputsFor(owner)) {
        bytes += output.bundleBytes(partitionsOf(owner));
      }
      if (bytes > 0 && group.positionOf(self) >= 0) {
        stateOf(group).add(group.positionOf(owner), batch, bytes);
        mappedBytes += bytes;
      }
    }
  }

  private CodedGroup stateOf(Group group) {
    return groups.computeIfAbsent(group, key -> new CodedGroup(group, group.positionOf(self)));
  }

  int number() {
    return self;
  }

  List<Integer> partitionsOf(int participant) {
    return participants.get(participant).getPartitionsList();
  }

  synchronized List<CodedGroup> groups() {
    return new ArrayList<>(groups.values());
  }

  synchronized List<CodedGroup> groups(Pass pass) {
    List<CodedGroup> chosen = groups();
    chosen.removeIf(group -> passes.of(group.group) != pass);
    return chosen;
  }

  /** The bytes of all the units that it knows. */
  long mappedBytes() {
    return mappedBytes;
  }

  /** The pieces of the units that it knows in this pass. It will send or cancel them. */
  List<Piece> piecesIn(Pass pass) {
    List<Piece> pieces = new ArrayList<>();
    for (CodedGroup group : groups(pass)) {
      for (int position = 0; position < group.group.size(); position++) {
        int owner = group.group.member(position);
        for (LocalBatch batch : group.batchesFor(position)) {
          for (MapOutput output : batch.outputsFor(owner)) {
            partitionsOf(owner).forEach(partition -> pieces.add(output.piece(partition)));
          }
        }
      }
    }
    return pieces;
  }

  synchronized long[] unitBytes(CodedGroup group) {
    return group.unitBytes.clone();
  }

  /** The sum of the sizes that other members have listed for this one. */
  synchronized long listedBytes() {
    return listedBytes;
  }

  synchronized void receive(FrameFormat.UnitSize size) {
    if (size.group().member(size.position()) == self && learn(size.group(), size.bytes())) {
      listedBytes += size.bytes();
    }
  }

  /** Records the size of this member's own unit, and returns whether that was news. */
  private boolean learn(Group group, long bytes) {
    if (!passes.of(group).takesFrames() || bytes == 0) {
      return false;
    }
    CodedGroup state = stateOf(group);
    boolean isNews = state.unitBytes[state.self] == 0;
    if (isNews) {
      state.unitBytes[state.self] = bytes;
    }
    return isNews;
  }

  /** A part of this member's range of a group's coded stream. */
  byte[] encode(CodedGroup group, Split split, long offset, int length) throws IOException {
    byte[] coded = new byte[length];
    xorKnownUnits(group, split, group.self, offset, coded);
    return coded;
  }

  /** Cancels what this member knows, in place, and stores the rest, which is not yet verified. */
  void receive(Span span, byte[] coded) throws IOException {
    int position = span.group().positionOf(self);
    Split split = Split.fit(span.unitBytes());
    int sender = 0;
    while (sender < span.group().size() && span.offset() >= split.end(sender)) {
      sender++;
    }
    if (sender == span.group().size() || span.offset() + coded.length > split.end(sender)) {
      throw new MalformedException("a span lies in no member's range");
    } else if (sender == position) {
      return;
    }
    long offset = split.unitOffset(position, span.offset());
    long count = Math.min(coded.length, span.unitBytes()[position] - offset);
    Optional<CodedGroup> group = count > 0 ? readyFor(span, sender) : Optional.empty();
    if (group.isPresent()) {
      xorKnownUnits(group.get(), split, sender, span.offset(), coded);
      long filled = regionOf(group.get()).writeDecoded(offset, coded, (int) count);
      passes.of(span.group()).addReceived(filled);
    }
  }

  /** Empty if the sender's units are not those that this member knows, so it could not cancel. */
  private synchronized Optional<CodedGroup> readyFor(Span span, int sender) {
    learn(span.group(), span.unitBytes()[span.group().positionOf(self)]);
    CodedGroup group = passes.of(span.group()).takesFrames() ? groups.get(span.group()) : null;
    for (int position = 0; group != null && position < group.unitBytes.length; position++) {
      if (position != sender && span.unitBytes()[position] != group.unitBytes[position]) {
        group = null;
      }
    }
    return Optional.ofNullable(group);
  }

  /** Units get their room as they begin to arrive, so the inbox is written in one long run. */
  synchronized Region regionOf(CodedGroup group) throws IOException {
    if (group.region == null) {
      store.reserve(group.unitBytes[group.self]);
      Pass pass = passes.of(group.group);
      group.region = pass.allocate(group.unitBytes[group.self], store.inbox());
      if (!pass.takesFrames()) {
        group.region.refuseFrames();
      }
    }
    return group.region;
  }

  /** Ignores the pass's later frames, and returns its groups in which this member has a unit. */
  synchronized List<CodedGroup> refuseFrames(Pass pass) {
    pass.refuseFrames();
    List<CodedGroup> own =
        groups(pass).stream().filter(group -> group.unitBytes[group.self] > 0).toList();
    own.stream().filter(group -> group.region != null).forEach(it -> it.region.refuseFrames());
    return own;
  }

  /** A range of another member's unit, uncoded. It is empty if this member cannot give it all. */
  byte[] read(Group group, int owner, long offset, int length) throws IOException {
    CodedGroup state;
    synchronized (this) {
      state = groups.get(group);
    }
    byte[] bytes = new byte[length];
    int position = group.positionOf(owner);
    return state != null
            && position >= 0
            && unitsOf(state)[position].read(passes.of(group).mapOutputs(), offset, bytes) == length
        ? bytes
        : new byte[0];
  }

  private void xorKnownUnits(CodedGroup group, Split split, int sender, long offset, byte[] target)
      throws IOException {
    Unit[] units = unitsOf(group);
    FileReader files = passes.of(group.group).mapOutputs();
    byte[] known = new byte[target.length];
    for (int position = 0; position < units.length; position++) {
      if (position != group.self && position != sender) {
        int count = units[position].read(files, split.unitOffset(position, offset), known);
        Xor.into(target, 0, known, 0, count);
      }
    }
  }

  /** By position. This member's own is empty. */
  private synchronized Unit[] unitsOf(CodedGroup group) {
    Unit[] units = recentUnits.get(group.group);
    if (units == null) {
      units = new Unit[group.group.size()];
      for (int position = 0; position < units.length; position++) {
        units[position] = new Unit();
        int owner = group.group.member(position);
        for (LocalBatch batch : group.batchesFor(position)) {
          for (MapOutput output : batch.outputsFor(owner)) {
            Bundle.appendTo(units[position], store.folder(), output, partitionsOf(owner));
          }
        }
      }
      if (recentUnits.size() == MAX_CACHED_GROUPS) {
        recentUnits.remove(recentUnits.keySet().iterator().next());
      }
      recentUnits.put(group.group, units);
    }
    return units;
  }
}
