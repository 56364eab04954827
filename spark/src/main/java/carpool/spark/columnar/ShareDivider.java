package carpool.spark.columnar;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.sql.types.StructType;

/** Turns blocks of a share into ordinary blocks for each of its partitions. */
public final class ShareDivider {
  private ShareDivider() {}

  /** By slot, that partition's rows in the order in which the run has them. */
  public static List<byte[]> divide(StructType schema, int partitions, byte[] run) {
    List<ByteArrayOutputStream> divided =
        Stream.generate(ByteArrayOutputStream::new).limit(partitions).toList();
    BlockSink sink =
        (slot, bytes, offset, length) -> divided.get(slot).write(bytes, offset, length);
    try (var decoder = new BlockDecoder(schema, IntStream.range(0, schema.size()).toArray());
        var encoder = new PartitionedEncoder(schema, partitions, sink)) {
      var batches = decoder.batches(new ByteArrayInputStream(run), BlockDecoder.ALL_SLOTS);
      while (batches.hasNext()) {
        var batch = batches.next();
        for (int row = 0; row < batch.numRows(); row++) {
          encoder.add(decoder.slotOfRow(row), batch.getRow(row));
        }
      }
    }
    return divided.stream().map(ByteArrayOutputStream::toByteArray).toList();
  }
}
