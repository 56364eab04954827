package carpool.shuffle.worker.rounds;

import carpool.coding.Group;
import carpool.shuffle.worker.storage.LocalBatch;
import carpool.shuffle.worker.storage.Region;
import java.util.ArrayList;
import java.util.List;

/** What one member knows of one of its groups. Its {@link RoundMember} guards it. */
final class CodedGroup {
  /** A batch whose bundles are part of the unit of the member at this position. */
  private record Source(int position, LocalBatch batch) {}

  final Group group;

  /** This member's position in the group. */
  final int self;

  /** By position. This member's own is 0 until another member has said what it is. */
  final long[] unitBytes;

  /** Where this member's own unit goes. It is null until the first bytes come. */
  Region region;

  private final List<Source> sources = new ArrayList<>(2);

  CodedGroup(Group group, int self) {
    this.group = group;
    this.self = self;
    this.unitBytes = new long[group.size()];
  }

  void add(int position, LocalBatch batch, long bytes) {
    sources.add(new Source(position, batch));
    unitBytes[position] += bytes;
  }

  /** The batches that make up another member's unit, in the order that all members agree on. */
  List<LocalBatch> batchesFor(int position) {
    return sources.stream().filter(each -> each.position == position).map(Source::batch).toList();
  }

  /** The position of the member whose unit this one reports. It is the one before it, in a ring. */
  int reportedPosition() {
    return (self + group.size() - 1) % group.size();
  }
}
