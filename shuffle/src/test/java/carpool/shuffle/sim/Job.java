package carpool.shuffle.sim;

import carpool.link.Digest;
import carpool.link.WireWriter;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * A job of three steps: map chunks, map the partitions that gives, and write the partitions that
 * gives. Rows are random bytes, seeded by all that was read, so any wrong byte changes the output.
 *
 * @param skewed whether the first partition is ten times the others
 * @param emptyOdds that a piece has no rows
 * @param whimOdds that a run of a mapper gives rows of its own; 0 if the job is deterministic
 */
record Job(
    int chunks,
    int firstPartitions,
    int secondPartitions,
    int pieceBytes,
    boolean skewed,
    double emptyOdds,
    double whimOdds) {

  boolean isDeterministic() {
    return whimOdds == 0;
  }

  byte[] chunk(int input) {
    return new WireWriter().varint(input).toBytes();
  }

  /** The pieces, by partition. */
  List<byte[]> map(byte[] rows, int partitions, long whim) {
    Digest read = Digest.of(rows);
    Random sizes = new Random(read.low() + whim / 2 * (whim & 1));
    SplittableRandom contents = new SplittableRandom(read.high() + whim);
    List<byte[]> pieces = new ArrayList<>();
    for (int partition = 0; partition < partitions; partition++) {
      int mean = skewed && partition == 0 ? 10 * pieceBytes : pieceBytes;
      boolean empty = sizes.nextDouble() < emptyOdds;
      pieces.add(new byte[empty ? 0 : 1 + mean / 2 + sizes.nextInt(mean)]);
      contents.nextBytes(pieces.get(partition));
    }
    return pieces;
  }

  static byte[] partition(List<List<byte[]>> outputs, int partition) {
    ByteArrayOutputStream rows = new ByteArrayOutputStream();
    outputs.forEach(pieces -> rows.writeBytes(pieces.get(partition)));
    return rows.toByteArray();
  }

  /** The last stage's map outputs, worked out with none of the exchange. */
  List<List<byte[]>> reference() {
    List<List<byte[]>> first =
        IntStream.range(0, chunks).mapToObj(i -> map(chunk(i), firstPartitions, 0)).toList();
    return IntStream.range(0, firstPartitions)
        .mapToObj(p -> map(partition(first, p), secondPartitions, 0))
        .toList();
  }
}
