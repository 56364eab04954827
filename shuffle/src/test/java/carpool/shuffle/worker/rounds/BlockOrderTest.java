package carpool.shuffle.worker.rounds;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.coding.Group;
import carpool.link.Frames;
import carpool.link.Meter;
import carpool.link.Transmission;
import carpool.shuffle.protocol.Participant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BlockOrderTest {
  private static final int PAIRS = 300;
  private static final int BLOCKS = 80;

  /** Neighbouring pairs are in different blocks, as in a pool. Nothing is sent on it. */
  private static final class WideLink implements Frames {
    @Override
    public int maxPayloadBytes() {
      return 9000;
    }

    @Override
    public int mostReceiversAtOnce() {
      return 8;
    }

    @Override
    public int blockOf(int node) {
      return node / 2 % BLOCKS;
    }

    @Override
    public CompletableFuture<Void> send(Transmission transmission, Meter meter) {
      throw new UnsupportedOperationException();
    }
  }

  @Test
  void partnersSendHalfOfTheGroupsEachAndSmallSpansShareFrames() {
    Frames link = new WideLink();
    List<Participant> pairs =
        IntStream.range(0, PAIRS)
            .mapToObj(pair -> Participant.newBuilder().addAllNodes(nodesOf(pair)).build())
            .toList();
    BlockOrder order = new BlockOrder(pairs, link);
    List<CodedGroup> groups = new ArrayList<>();
    for (int first = 1; first < PAIRS; first++) {
      for (int second = first + 1; second < PAIRS; second++) {
        groups.add(new CodedGroup(Group.of(new int[] {0, first, second}), 0));
      }
    }
    int allGroups = groups.size();

    groups.removeIf(group -> order.turnOf(group.group) % 2 == 0);
    order.sort(groups);
    FramePacker packer = new FramePacker(link, FrameFormat.SPANS, 1, 0, new Meter());
    for (CodedGroup group : groups) {
      List<Integer> receivers = new ArrayList<>(nodesOf(group.group.member(1)));
      receivers.addAll(nodesOf(group.group.member(2)));
      packer.add(receivers, 100, frame -> 0);
    }
    packer.flush();

    assertThat(groups.size()).isBetween(allGroups * 49 / 100, allGroups * 51 / 100);
    assertThat(Stream.generate(packer::poll).takeWhile(Objects::nonNull).count())
        .isLessThan(groups.size() / 2);
  }

  private static List<Integer> nodesOf(int pair) {
    return List.of(2 * pair, 2 * pair + 1);
  }
}
