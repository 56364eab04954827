package carpool.shuffle.worker;

import carpool.shuffle.protocol.PartitionHandle;
import java.io.IOException;

/** A partition on this node is incomplete or damaged. It has to be fetched again. */
public final class MissingPieceException extends IOException {
  MissingPieceException(PartitionHandle partition, String what) {
    super("partition %d of stage %s %s".formatted(partition.partition(), partition.stage(), what));
  }
}
