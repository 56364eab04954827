package carpool.shuffle.worker.rounds;

import carpool.coding.Split;
import carpool.link.Frames;
import carpool.link.Meter;
import carpool.link.WireWriter;
import carpool.shuffle.protocol.FrameCounts;
import carpool.shuffle.protocol.OpenRound;
import carpool.shuffle.protocol.RoundOpened;
import carpool.shuffle.protocol.RoundSent;
import carpool.shuffle.worker.rounds.FrameFormat.Span;
import carpool.shuffle.worker.rounds.FrameFormat.UnitSize;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * What this node sends in a round: first lists of sizes, then coded spans. The two nodes of a pair
 * know the same, so they take turns, by a rule that needs no agreement. Thread-safe.
 */
final class RoundSender {
  /** The varint of a span's length. */
  private static final int MAX_LENGTH_BYTES = 3;

  private record Size(int owner, UnitSize record) {}

  private final int node;
  private final OpenRound round;
  private final List<RoundMember> members;
  private final Frames link;
  private final BlockOrder order;
  private final Meter traffic;
  private final List<FrameSender> senders = new CopyOnWriteArrayList<>();

  /**
   * @param traffic is also given all that is sent
   */
  RoundSender(int node, OpenRound round, List<RoundMember> members, Frames link, Meter traffic) {
    this.node = node;
    this.round = round;
    this.members = members;
    this.link = link;
    this.order = new BlockOrder(round.getParticipantsList(), link);
    this.traffic = traffic;
  }

  /** Tells other participants the sizes of their units, which they need to fit their splits. */
  CompletableFuture<RoundOpened> sendSizes() {
    long[] listedBytes = new long[round.getParticipantsCount()];
    long[] unlistedBytes = new long[round.getParticipantsCount()];
    List<Size> sizes = new ArrayList<>();
    for (RoundMember member : members) {
      for (CodedGroup group : member.groups()) {
        int position = group.reportedPosition();
        int owner = group.group.member(position);
        long bytes = group.unitBytes[position];
        if (bytes == 0 || whoseTurn(member, order.turnOf(owner)) != node) {
          continue;
        } else if (group.group.isCoded()) {
          listedBytes[owner] += bytes;
          sizes.add(new Size(owner, new UnitSize(group.group, position, bytes)));
        } else {
          unlistedBytes[owner] += bytes;
        }
      }
    }
    sizes.sort(Comparator.comparingInt(size -> order.rankOf(size.owner)));
    Meter meter = new Meter(traffic);
    FramePacker packer =
        new FramePacker(link, FrameFormat.SIZES, round.getRound(), Integer.MIN_VALUE, meter);
    List<Runnable> steps = sizes.stream().<Runnable>map(size -> () -> add(packer, size)).toList();
    return send(packer, steps, meter)
        .thenApply(
            sent ->
                RoundOpened.newBuilder()
                    .addAllListedBytes(withoutTrailingZeros(listedBytes))
                    .addAllUnlistedBytes(withoutTrailingZeros(unlistedBytes))
                    .setSent(sent)
                    .build());
  }

  private static List<Long> withoutTrailingZeros(long[] values) {
    int count = values.length;
    while (count > 0 && values[count - 1] == 0) {
      count--;
    }
    return Arrays.stream(values, 0, count).boxed().toList();
  }

  private void add(FramePacker packer, Size size) {
    WireWriter out = new WireWriter();
    size.record.write(out);
    byte[] bytes = out.toBytes();
    packer.add(
        nodesOf(size.owner),
        bytes.length,
        frame -> {
          frame.raw(bytes, 0, bytes.length);
          return 0;
        });
  }

  /** Sends the spans that are this sender's to send. That is this node, or its partner. */
  CompletableFuture<RoundSent> sendSpans(int sender, Pass pass) {
    Meter meter = new Meter(traffic);
    FramePacker packer =
        new FramePacker(link, FrameFormat.SPANS, round.getRound(), round.getPriority(), meter);
    RoundSent.Builder sent = RoundSent.newBuilder();
    List<Runnable> steps = new ArrayList<>();
    for (RoundMember member : members) {
      List<CodedGroup> groups = member.groups(pass);
      order.sort(groups);
      for (CodedGroup group : groups) {
        if (whoseTurn(member, order.turnOf(group.group)) == sender) {
          steps.add(() -> addSpans(packer, member, group, sent));
        }
      }
    }
    return send(packer, steps, meter).thenApply(counts -> sent.setSent(counts).build());
  }

  private void addSpans(
      FramePacker packer, RoundMember member, CodedGroup group, RoundSent.Builder sent) {
    long[] unitBytes = member.unitBytes(group);
    Split split = Split.fit(unitBytes);
    List<Integer> receivers = new ArrayList<>();
    split
        .receivers(group.self)
        .forEach(each -> receivers.addAll(nodesOf(group.group.member(each))));
    // A lone mapper that is half of the owning pair sends only to its partner.
    receivers.remove(Integer.valueOf(node));
    if (receivers.isEmpty()) {
      return;
    }
    long start = split.start(group.self);
    long end = split.end(group.self);
    sent.setComputedBytes(sent.getComputedBytes() + end - start);
    sent.setComputedUnicastBytes(sent.getComputedUnicastBytes() + (end - start) * receivers.size());

    int headerBytes =
        new Span(group.group, unitBytes, end).write(new WireWriter()).size() + MAX_LENGTH_BYTES;
    int spanBytes = Math.max(1, packer.room(receivers) - headerBytes);
    int rest = (int) ((end - start) % spanBytes);
    SpanWriter writer = new SpanWriter(member, group, unitBytes, split);
    packer.addFull(
        receivers,
        (int) Math.min(Integer.MAX_VALUE, (end - start) / spanBytes),
        index -> writer.span(start + (long) index * spanBytes, spanBytes));
    if (rest > 0) {
      packer.add(receivers, headerBytes + rest, writer.span(end - rest, rest));
    }
  }

  private record SpanWriter(RoundMember member, CodedGroup group, long[] unitBytes, Split split) {
    FramePacker.Record span(long offset, int length) {
      return frame -> {
        byte[] coded = member.encode(group, split, offset, length);
        new Span(group.group, unitBytes, offset).write(frame).bytes(coded);
        return length;
      };
    }
  }

  /** Each node starts at another point of its list, so that they do not all aim at one receiver. */
  private CompletableFuture<FrameCounts> send(FramePacker packer, List<Runnable> all, Meter meter) {
    List<Runnable> steps = new ArrayList<>(all);
    long first = members.get(0).number();
    Collections.rotate(steps, (int) (-first * steps.size() / round.getParticipantsCount()));
    FrameSender sender = new FrameSender(packer, steps.iterator());
    senders.add(sender);
    return sender
        .start()
        .thenApply(
            ignored -> {
              senders.remove(sender);
              return FrameCounts.newBuilder()
                  .setWireBytes(meter.bytes())
                  .setHeaderBytes(meter.frameHeaderBytes())
                  .setExtraCopyBytes(meter.extraCopyBytes())
                  .build();
            });
  }

  private int whoseTurn(RoundMember member, int turn) {
    List<Integer> nodes = nodesOf(member.number());
    return nodes.get(turn % nodes.size());
  }

  private List<Integer> nodesOf(int participant) {
    return round.getParticipants(participant).getNodesList();
  }

  void stop() {
    senders.forEach(FrameSender::stop);
  }
}
