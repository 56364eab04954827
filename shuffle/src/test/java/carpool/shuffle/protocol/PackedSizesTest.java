package carpool.shuffle.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.link.WireReader;
import carpool.link.WireWriter;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PackedSizesTest {
  private static byte[] packed(long[] sizes) {
    return PackedSizes.write(new WireWriter(), sizes).toBytes();
  }

  @Test
  void anySizesAreReadBack() {
    Random random = new Random(1);
    for (int bits = 0; bits <= 40; bits++) {
      for (int count = 0; count < 40; count++) {
        long[] sizes =
            random.longs(count, 0, 1L << bits).map(s -> random.nextBoolean() ? s : 0).toArray();
        assertThat(PackedSizes.read(new WireReader(packed(sizes)))).isEqualTo(sizes);
      }
    }
  }

  @Test
  void sizesThatAreAlikeTakeAboutAByteEachAndEmptyPiecesABit() {
    assertThat(packed(LongStream.range(5_000, 5_100).toArray())).hasSizeLessThan(110);
    assertThat(packed(new long[800])).hasSizeLessThan(110);
  }
}
