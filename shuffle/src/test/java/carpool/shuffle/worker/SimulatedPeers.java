package carpool.shuffle.worker;

import carpool.coding.Group;
import carpool.coding.Split;
import carpool.link.WireWriter;
import carpool.shuffle.health.Loop;
import carpool.shuffle.protocol.BundleFormat;
import carpool.shuffle.protocol.LoadPass;
import carpool.shuffle.protocol.MappedBatch;
import carpool.shuffle.protocol.OpenRound;
import carpool.shuffle.protocol.Participant;
import carpool.shuffle.protocol.RoundOpened;
import carpool.shuffle.protocol.SendRound;
import carpool.shuffle.scale.SparseFile;
import carpool.shuffle.scale.WideStage;
import carpool.shuffle.worker.rounds.FrameFormat;
import carpool.shuffle.worker.rounds.FrameFormat.Span;
import carpool.shuffle.worker.rounds.FrameFormat.UnitSize;
import carpool.shuffle.worker.rounds.PassSchedule;
import carpool.shuffle.worker.storage.Bundle;
import carpool.shuffle.worker.storage.Piece;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * The other nodes of a {@link WideStage}, as a {@link MeasuredNode} hears them. They send it the
 * lists of sizes and the coded frames that real workers would, and none is lost. Senders take turns
 * at random, each with all its frames of one group, and the node sends its own in between.
 */
public final class SimulatedPeers {
  private static final int SPAN_BYTES = MeasuredNode.FRAME_BYTES - 50;

  /** What the peers have been told of a round. */
  private static final class Known {
    final long id;
    final List<Participant> participants;
    final int measured;
    final Map<List<Integer>, List<Integer>> inputsByMappers = new HashMap<>();
    final Map<Integer, List<Group>> groupsByNode = new HashMap<>();
    PassSchedule schedule;

    Known(OpenRound request) {
      id = request.getRound();
      participants = request.getParticipantsList();
      measured = numberOf(MeasuredNode.NODE);
      schedule = new PassSchedule(participants, 1);
    }

    int numberOf(int node) {
      return IntStream.range(0, participants.size())
          .filter(number -> participants.get(number).getNodesList().contains(node))
          .findFirst()
          .orElseThrow();
    }

    boolean isTurnOf(int node, int number, Group group) {
      List<Integer> nodes = participants.get(number).getNodesList();
      return nodes.get(group.members().stream().reduce(0, Integer::sum) % nodes.size()) == node;
    }

    List<Integer> inputsOf(Group group, int position) {
      List<Integer> mappers = new ArrayList<>(group.members());
      mappers.remove(position);
      return inputsByMappers.getOrDefault(mappers, List.of());
    }

    List<Integer> partitionsOf(Group group, int position) {
      return participants.get(group.member(position)).getPartitionsList();
    }
  }

  private final WideStage stage;
  private final MeasuredNode node;
  private final Loop loop;
  private final Random random = new Random(1);
  private final Map<Long, Known> rounds = new HashMap<>();
  private final List<Runnable> waiting = new ArrayList<>();
  private CompletableFuture<Void> carried;

  public SimulatedPeers(WideStage stage, MeasuredNode node, Loop loop) {
    this.stage = stage;
    this.node = node;
    this.loop = loop;
    node.whenFramesAreQueued(this::carrySoon);
  }

  public RoundOpened open(int peer, OpenRound request) {
    Known round = rounds.computeIfAbsent(request.getRound(), key -> new Known(request));
    int number = round.numberOf(peer);
    List<Group> groups = new ArrayList<>();
    Long[] listed = Collections.nCopies(round.measured + 1, 0L).toArray(Long[]::new);
    Long[] unlisted = listed.clone();
    WireWriter sizes = FrameFormat.begin(FrameFormat.SIZES, round.id, 0);
    for (MappedBatch batch : request.getBatchesList()) {
      round.inputsByMappers.putIfAbsent(batch.getMappersList(), batch.getInputsList());
      if (batch.getMappersList().contains(round.measured)) {
        continue;
      }
      Group group = Group.serving(round.measured, batch.getMappersList(), any -> Group.NO_LANE);
      groups.add(group);
      int position = group.positionOf(round.measured);
      if (group.member((position + 1) % group.size()) == number
          && round.isTurnOf(peer, number, group)) {
        long bytes = unitBytes(round, group, position);
        (group.isCoded() ? listed : unlisted)[round.measured] += bytes;
        if (group.isCoded()) {
          new UnitSize(group, position, bytes).write(sizes);
        }
      }
    }
    round.groupsByNode.put(peer, groups);
    node.receive(List.of(sizes.toBytes()));
    return RoundOpened.newBuilder()
        .addAllListedBytes(List.of(listed))
        .addAllUnlistedBytes(List.of(unlisted))
        .build();
  }

  public void load(LoadPass request) {
    Known round = rounds.get(request.getRound());
    round.schedule = new PassSchedule(round.participants, request.getPasses());
  }

  /** Completes when the frames have reached the measured node. */
  public CompletableFuture<Void> send(SendRound request) {
    Known round = rounds.get(request.getRound());
    int sender = request.getSenders(0);
    int number = round.numberOf(sender);
    for (Group group : round.groupsByNode.get(sender)) {
      if (round.schedule.passOf(group) == request.getPass()
          && round.isTurnOf(sender, number, group)) {
        waiting.add(() -> node.receive(frames(round, group, group.positionOf(number))));
      }
    }
    return carrySoon();
  }

  private CompletableFuture<Void> carrySoon() {
    if (carried == null) {
      carried = new CompletableFuture<>();
      loop.schedule(1, this::carry);
    }
    return carried;
  }

  private void carry() {
    Collections.shuffle(waiting, random);
    int next = 0;
    while (node.transmit() | next < waiting.size()) {
      // The node hears two senders for each group, and makes about one transmission.
      for (int end = Math.min(waiting.size(), next + 2); next < end; next++) {
        waiting.get(next).run();
      }
    }
    waiting.clear();
    CompletableFuture<Void> done = carried;
    carried = null;
    done.complete(null);
  }

  private long unitBytes(Known round, Group group, int position) {
    List<Integer> partitions = round.partitionsOf(group, position);
    return round.inputsOf(group, position).stream()
        .mapToLong(input -> BundleFormat.length(input, partitions, p -> stage.pieceBytes(input, p)))
        .sum();
  }

  private List<byte[]> frames(Known round, Group group, int sender) {
    long[] sizes =
        IntStream.range(0, group.size()).mapToLong(p -> unitBytes(round, group, p)).toArray();
    Split split = Split.fit(sizes);
    Map<Integer, SparseFile> units = new HashMap<>();
    split.receivers(sender).forEach(position -> units.put(position, unit(round, group, position)));
    List<byte[]> frames = new ArrayList<>();
    for (long at = split.start(sender); at < split.end(sender); at += SPAN_BYTES) {
      long offset = at;
      byte[] coded = new byte[(int) Math.min(SPAN_BYTES, split.end(sender) - at)];
      units.forEach(
          (position, unit) ->
              unit.xorInto(split.unitOffset(position, offset), coded, 0, coded.length));
      WireWriter frame = FrameFormat.begin(FrameFormat.SPANS, round.id, MeasuredNode.FRAME_BYTES);
      frames.add(new Span(group, sizes, at).write(frame).bytes(coded).toBytes());
    }
    return frames;
  }

  private SparseFile unit(Known round, Group group, int position) {
    List<Integer> partitions = round.partitionsOf(group, position);
    SparseFile unit = new SparseFile();
    for (int input : round.inputsOf(group, position)) {
      unit.append(
          Bundle.header(partitions, partitions.stream().map(p -> piece(input, p)).toList()));
      for (int partition : partitions) {
        byte[] stamp = MeasuredNode.stamp(input, partition);
        unit.append(stamp);
        unit.appendZeros(stage.pieceBytes(input, partition) - stamp.length);
      }
    }
    return unit;
  }

  private Piece piece(int input, int partition) {
    int bytes = stage.pieceBytes(input, partition);
    return new Piece(input, node.checksumOf(input), "", 0, bytes, node.digestOf(input, partition));
  }
}
