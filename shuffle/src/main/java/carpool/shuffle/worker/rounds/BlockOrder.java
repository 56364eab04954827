package carpool.shuffle.worker.rounds;

import carpool.coding.Group;
import carpool.link.Frames;
import carpool.shuffle.protocol.Participant;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Orders a round's participants by their blocks (see {@link Frames#blockOf}). Small records can
 * share a frame only if their receivers are in the same two blocks. So a node sends in this order,
 * and partners take turns block by block.
 *
 * <p>While the pool changes, two partners can briefly disagree about the blocks. Some spans are
 * then sent twice, and others are not sent and so are fetched.
 */
final class BlockOrder {
  private final int[] blocks;
  private final int[] ranks;
  private final boolean hasBlocks;

  BlockOrder(List<Participant> participants, Frames link) {
    blocks =
        participants.stream()
            .mapToInt(each -> each.getNodesCount() == 0 ? 0 : link.blockOf(each.getNodes(0)))
            .toArray();
    hasBlocks = Arrays.stream(blocks).distinct().count() > 1;
    ranks = new int[blocks.length];
    List<Integer> byBlock =
        IntStream.range(0, blocks.length)
            .boxed()
            .sorted(Comparator.comparingInt(participant -> blocks[participant]))
            .toList();
    for (int rank = 0; rank < ranks.length; rank++) {
      ranks[byBlock.get(rank)] = rank;
    }
  }

  int rankOf(int participant) {
    return ranks[participant];
  }

  /** Whose turn it is among partners follows from this number. */
  int turnOf(int participant) {
    return hasBlocks ? blocks[participant] : participant;
  }

  int turnOf(Group group) {
    int turn = 0;
    for (int position = 0; position < group.size(); position++) {
      turn += turnOf(group.member(position));
    }
    return turn;
  }

  /**
   * Sorts a member's groups by their first receiver, and then by their last. Consecutive frames
   * then have a receiver in common, which can acknowledge them together.
   */
  void sort(List<CodedGroup> groups) {
    if (hasBlocks) {
      groups.sort(Comparator.comparingLong(this::keyOf));
    }
  }

  private long keyOf(CodedGroup group) {
    long first = ranks.length;
    long last = 0;
    for (int position = 0; position < group.group.size(); position++) {
      if (position != group.self) {
        first = Math.min(first, ranks[group.group.member(position)]);
        last = Math.max(last, ranks[group.group.member(position)]);
      }
    }
    return first * ranks.length + last;
  }
}
