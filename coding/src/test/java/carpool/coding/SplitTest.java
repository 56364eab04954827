package carpool.coding;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import net.jqwik.api.constraints.Size;

class SplitTest {
  @Provide
  Arbitrary<long[]> emptyEvenAndSkewedUnits() {
    return Arbitraries.oneOf(
            Arbitraries.just(0L),
            Arbitraries.longs().between(1, 9),
            Arbitraries.longs().between(900, 1100),
            Arbitraries.longs().between(0, 20_000))
        .array(long[].class)
        .ofMinSize(2)
        .ofMaxSize(7);
  }

  @Example
  void withoutMulticastEachReceiverGetsItsOwnCopyOfAStretch() {
    assertThat(Split.fit(new long[] {600, 600, 600, 600}).unicastLength()).isEqualTo(2400);
    assertThat(Split.fit(new long[] {600, 0, 0}).unicastLength()).isEqualTo(600);
  }

  @Property
  void everyMemberDecodesItsUnit(
      @ForAll("emptyEvenAndSkewedUnits") long[] sizes, @ForAll Random random) {
    byte[][] units = new byte[sizes.length][];
    Arrays.setAll(units, member -> new byte[(int) sizes[member]]);
    Arrays.stream(units).forEach(random::nextBytes);
    Coder coder = new Coder(sizes);

    byte[][] sent = new byte[sizes.length][];
    Arrays.setAll(sent, sender -> coder.encode(sender, k -> k == sender ? null : units[k]));

    for (int member = 0; member < sizes.length; member++) {
      int receiver = member;
      assertThat(coder.decode(receiver, sent, k -> k == receiver ? null : units[k]))
          .isEqualTo(units[receiver]);
    }
  }

  @Property
  void stretchesTileTheShortestPossibleTape(
      @ForAll @Size(min = 2, max = 7) List<@LongRange(max = 1L << 50) Long> units) {
    long[] sizes = units.stream().mapToLong(Long::longValue).toArray();
    Split split = Split.fit(sizes);

    int others = sizes.length - 1;
    long largest = Arrays.stream(sizes).max().orElseThrow();
    assertThat(split.length())
        .isEqualTo(Math.max(largest, (Arrays.stream(sizes).sum() + others - 1) / others));
    long reached = 0;
    for (int member = 0; member < sizes.length; member++) {
      assertThat(split.start(member)).isEqualTo(reached);
      assertThat(split.end(member) - reached).isBetween(0L, split.length() - sizes[member]);
      reached = split.end(member);
    }
    assertThat(reached).isEqualTo(split.length());
  }

  @Example
  void refusesWhatIsNotAGroup() {
    assertThatIllegalArgumentException().isThrownBy(() -> Split.fit(new long[] {5}));
    assertThatIllegalArgumentException().isThrownBy(() -> Split.fit(new long[] {5, -1}));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Split.fit(new long[] {5, Long.MAX_VALUE}));
  }

  @Property
  void xorTouchesOnlyItsRange(
      @ForAll @IntRange(max = 20) int targetOffset,
      @ForAll @IntRange(max = 20) int sourceOffset,
      @ForAll @IntRange(max = 40) int length,
      @ForAll @Size(60) byte[] target,
      @ForAll @Size(60) byte[] source) {
    byte[] expected = target.clone();
    for (int i = 0; i < length; i++) {
      expected[targetOffset + i] ^= source[sourceOffset + i];
    }
    Xor.into(target, targetOffset, source, sourceOffset, length);
    assertThat(target).isEqualTo(expected);
  }
}
