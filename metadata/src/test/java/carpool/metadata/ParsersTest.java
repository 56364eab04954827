package carpool.metadata;

import static carpool.metadata.Samples.job;
import static carpool.metadata.Samples.table;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import carpool.link.MalformedException;
import carpool.metadata.catalog.Table;
import carpool.metadata.common.Envelope;
import carpool.metadata.common.Json;
import carpool.metadata.common.UserError;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.Output;
import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.PoolSpec;
import carpool.metadata.zookeeper.Position;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Give {@code -Dcarpool.fuzz.inputs=1000000} for a long run. */
class ParsersTest {
  private static final int INPUTS = Integer.getInteger("carpool.fuzz.inputs", 20_000);

  @Test
  void mutatedBytesAreParsedOrMalformed() {
    fuzz(
        new Envelope(new byte[9], List.of("a-0", "a-1")).toBytes(),
        b -> Envelope.parse(b).partPaths());
    fuzz(new Position(3, 4).toBytes(), Position::parse);
    fuzz(Envelope.pack(table("t", 2)), b -> Envelope.unpack(b, Table.class));
  }

  @Test
  void mutatedJsonIsParsedOrMalformed() {
    JobRecord record =
        Samples.completed(
            JobRecord.queued(job("j", 8), "n"), new Output("f", Samples.files("f", 1)));
    NodeSpec node = new NodeSpec(0, "n0", "mid", 0, "h", "127.0.0.1", 9000, 2, 1, 1, "/n0");
    PoolSpec spec = new PoolSpec("p", List.of(node), List.of(0), null, "239.0.0.1", 9, true);
    for (Object value : List.of(table("t", 2), record, spec)) {
      assertThat(Json.fromBytes(Json.toBytes(value), value.getClass())).isEqualTo(value);
      fuzz(Json.toBytes(value), b -> Json.fromBytes(b, value.getClass()));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ".", "..", "../x", "a/b", "a b", "-rf", "a\n", "é"})
  void badNamesAreTheUsersError(String name) {
    assertThatThrownBy(() -> job(name, 2)).isInstanceOf(UserError.class);
    assertThatThrownBy(() -> table(name, 1)).isInstanceOf(UserError.class);
  }

  @Test
  void aMissingOrBrokenPoolFileIsTheUsersError(@TempDir Path dir) throws Exception {
    assertThatThrownBy(() -> Pool.connect(dir)).hasMessageContaining("there is no pool");
    Files.writeString(PoolSpec.file(dir), "{\"nodes\": 3}");
    assertThatThrownBy(() -> Pool.connect(dir)).isInstanceOf(UserError.class);
  }

  private static void fuzz(byte[] valid, Consumer<byte[]> parser) {
    Random random = new Random(1);
    for (int i = 0; i < INPUTS; i++) {
      byte[] input =
          Arrays.copyOf(
              valid, random.nextInt(4) > 0 ? valid.length : 1 + random.nextInt(valid.length + 8));
      for (int changes = 1 + random.nextInt(3); changes > 0; changes--) {
        input[random.nextInt(input.length)] =
            random.nextBoolean() ? (byte) random.nextInt() : valid[random.nextInt(valid.length)];
      }
      try {
        parser.accept(input);
      } catch (MalformedException declared) {
        // The only exception that a parser may throw.
      }
    }
  }
}
