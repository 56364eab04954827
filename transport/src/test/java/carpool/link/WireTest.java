package carpool.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import net.jqwik.api.EdgeCasesMode;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;

class WireTest {
  @Property(edgeCases = EdgeCasesMode.NONE)
  void whatIsWrittenIsReadBack(
      @ForAll @LongRange long count,
      @ForAll long any,
      @ForAll boolean flag,
      @ForAll String text,
      @ForAll byte[] bytes,
      @ForAll List<@IntRange Integer> ints) {
    WireWriter out = new WireWriter().varint(count);
    assertThat(out.size()).isEqualTo(WireWriter.varintBytes(count));
    out.int64(any).bool(flag).string(text).bytes(bytes).ints(ints).digest(Digest.of(bytes));

    WireReader in = new WireReader(out.toBytes());

    assertThat(in.varint()).isEqualTo(count);
    assertThat(in.int64()).isEqualTo(any);
    assertThat(in.bool()).isEqualTo(flag);
    assertThat(in.string()).isEqualTo(text);
    assertThat(in.bytes()).isEqualTo(bytes);
    assertThat(in.ints()).isEqualTo(ints);
    assertThat(in.digest()).isEqualTo(Digest.of(bytes));
    in.end();
  }

  @Example
  void aClaimedLengthIsNotBelieved() {
    byte[] claim = new WireWriter().varint(Integer.MAX_VALUE).toBytes();

    assertThatThrownBy(new WireReader(claim)::bytes).isInstanceOf(MalformedException.class);
    assertThatThrownBy(new WireReader(claim)::string).isInstanceOf(MalformedException.class);
    assertThatThrownBy(new WireReader(claim)::ints).isInstanceOf(MalformedException.class);
  }

  @Example
  void theDigestIsXxh3() {
    assertThat(Digest.of(new byte[0]).hex()).isEqualTo("99aa06d3014798d86001c324468d497f");
  }

  @Property
  void aDigestDoesNotDependOnHowItsBytesAreSplit(@ForAll byte[] bytes, @ForAll @IntRange int cut) {
    int at = cut % (bytes.length + 1);

    Digest streamed = Digest.hasher().put(bytes, 0, at).put(bytes, at, bytes.length - at).finish();

    assertThat(streamed).isEqualTo(Digest.of(bytes)).isEqualTo(Digest.parse(streamed.hex()));
  }
}
