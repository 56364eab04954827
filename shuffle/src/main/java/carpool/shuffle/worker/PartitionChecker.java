package carpool.shuffle.worker;

import carpool.link.MalformedException;
import carpool.shuffle.protocol.CheckPartitions;
import carpool.shuffle.protocol.ChecksumSum;
import carpool.shuffle.protocol.Messages;
import carpool.shuffle.protocol.WholePartitions;
import carpool.shuffle.worker.storage.Piece;
import carpool.shuffle.worker.storage.StageStore;
import java.util.BitSet;
import java.util.List;

/** Answers {@link CheckPartitions}, by the same sum that a reader checks. */
final class PartitionChecker {
  private PartitionChecker() {}

  static WholePartitions check(CheckPartitions request, StageStore store) {
    List<Integer> partitions = Messages.unsigned(request.getPartitionsList());
    if (partitions.size() != request.getPartitionChecksumsCount()) {
      throw new MalformedException("a partition has no checksum");
    }
    long session = request.getSession();
    for (int input = 0; input < request.getOutputChecksumsCount(); input++) {
      store.accept(session, input, Messages.digest(request.getOutputChecksums(input)));
    }
    BitSet whole = new BitSet();
    for (int position = 0; position < partitions.size(); position++) {
      int partition = partitions.get(position);
      ChecksumSum sum = new ChecksumSum();
      for (Piece piece : store.locate(session, partition, 0, Integer.MAX_VALUE)) {
        sum.addPiece(
            ChecksumSum.outputKey(piece.input(), piece.checksum()), partition, piece.length());
      }
      whole.set(
          position, sum.value().equals(Messages.digest(request.getPartitionChecksums(position))));
    }
    return WholePartitions.newBuilder().setPositions(Messages.bytes(whole)).build();
  }
}
