package carpool.shuffle.coordinator;

import carpool.link.Digest;
import carpool.shuffle.protocol.ChecksumSum;
import carpool.shuffle.protocol.MapReport;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/**
 * What the driver keeps of an accepted map output. Once the output is in a round, that is a few
 * dozen bytes: only the nodes know the sizes of its pieces.
 */
final class AcceptedOutput {
  final Digest checksum;

  /** What stands for the output in a {@link ChecksumSum}. */
  final Digest key;

  final byte[] accumulatorUpdates;

  /** The partitions that have no rows. In a large stage there are seldom any. */
  private final BitSet emptyPartitions = new BitSet(0);

  private MapReport report;

  AcceptedOutput(MapReport report) {
    this.checksum = report.checksum();
    this.key = ChecksumSum.outputKey(report.input(), checksum);
    this.accumulatorUpdates = report.accumulatorUpdates();
    this.report = report;
    for (int partition = report.pieceBytes().count() - 1; partition >= 0; partition--) {
      if (report.pieceBytes().get(partition) == 0) {
        emptyPartitions.set(partition);
      }
    }
  }

  /** Empty after {@link #forgetSizes}. */
  Optional<MapReport> report() {
    return Optional.ofNullable(report);
  }

  void forgetSizes() {
    report = null;
  }

  boolean hasRowsFor(List<Integer> partitions) {
    for (int partition : partitions) {
      if (!emptyPartitions.get(partition)) {
        return true;
      }
    }
    return false;
  }
}
