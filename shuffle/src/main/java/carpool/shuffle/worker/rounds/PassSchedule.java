package carpool.shuffle.worker.rounds;

import carpool.coding.Group;
import carpool.shuffle.protocol.Participant;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Says in which pass of a round each group is sent, so that every node reads its map outputs in
 * long runs. Immutable.
 *
 * <p>For k passes the owners are cut into k bands, in the order of their partitions. A group's pass
 * is the sum of its members' bands, modulo k. All members of a group arrive at the same pass. And
 * since a map output's mappers are fixed, one pass needs its pieces for just one band of owners,
 * which lie side by side in the file. Every node has about a k-th of its work in each pass.
 */
public final class PassSchedule {
  private final int passes;

  /** By participant. */
  private final int[] bands;

  public PassSchedule(List<Participant> participants, int passes) {
    this.passes = passes;
    this.bands = new int[participants.size()];
    long all = participants.stream().mapToLong(Participant::getPartitionsCount).sum();
    List<Integer> owners =
        IntStream.range(0, bands.length)
            .filter(number -> participants.get(number).getPartitionsCount() > 0)
            .boxed()
            .sorted(Comparator.comparingInt(number -> participants.get(number).getPartitions(0)))
            .toList();
    long before = 0;
    for (int owner : owners) {
      int count = participants.get(owner).getPartitionsCount();
      bands[owner] = (int) ((2 * before + count) * passes / (2 * all));
      before += count;
    }
  }

  public int passOf(Group group) {
    int sum = 0;
    for (int position = 0; position < group.size(); position++) {
      sum += bands[group.member(position)];
    }
    return sum % passes;
  }
}
