package carpool.shuffle.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class PieceSizesTest {
  @Test
  void anySizesAreGivenBack() {
    Random random = new Random(1);
    for (int bits = 0; bits <= 61; bits++) {
      for (int count = 0; count < 140; count++) {
        long least = random.nextLong(1L << random.nextInt(62));
        long[] sizes =
            random
                .longs(count, least, least + (1L << bits))
                .map(s -> random.nextInt(4) > 0 ? s : 0)
                .toArray();
        assertThat(new PieceSizes(sizes).toArray()).isEqualTo(sizes);
      }
    }
  }
}
