package carpool.coding;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

/** A whole shuffle in memory, in which a node can use only the chunks that it has mapped. */
class CodedShuffleTest {
  private record Piece(List<Integer> mappers, int owner, byte[] bytes) {}

  @Property(tries = 200)
  void everyOwnerDecodesEveryPieceThatItLacks(
      @ForAll @Size(min = 4, max = 9) List<@IntRange(min = 1, max = 8) Integer> capacities,
      @ForAll Family family,
      @ForAll @IntRange(min = 1, max = 4) int stored,
      @ForAll @IntRange(min = 1, max = 4) int r,
      @ForAll @IntRange(min = -1, max = 3) int deadNode,
      @ForAll Random random) {
    Pod pod = Pod.withCapacities(capacities);
    Layout layout =
        family == Family.GRID
            ? Layout.grid(pod.members(), stored)
            : Layout.complete(pod.members(), stored);
    List<Cut> survivors =
        Chunking.cut(layout, 1_000_000, 30_000_000, random.nextLong()).stream()
            .map(c -> new Cut(c.rows(), c.holders().stream().filter(n -> n != deadNode).toList()))
            .filter(cut -> !cut.holders().isEmpty())
            .toList();
    // The last owner joined after the table was loaded.
    int[] owners = IntStream.rangeClosed(0, capacities.size()).filter(n -> n != deadNode).toArray();

    Map<List<Integer>, List<Piece>> groups = new LinkedHashMap<>();
    for (Batch chunk : pod.mapped(survivors, r)) {
      for (int owner : owners) {
        if (!chunk.holders().contains(owner)) {
          groups
              .computeIfAbsent(layout.group(chunk.holders(), owner), group -> new ArrayList<>())
              .add(new Piece(chunk.holders(), owner, emptyEvenOrHot(random)));
        }
      }
    }

    groups.forEach(CodedShuffleTest::assertServed);
  }

  private static void assertServed(List<Integer> group, List<Piece> pieces) {
    List<byte[]> units = group.stream().map(owner -> unit(owner, pieces)).toList();
    Coder coder = new Coder(units.stream().mapToLong(unit -> unit.length).toArray());
    List<List<byte[]>> known = new ArrayList<>();
    for (int node : group) {
      List<Piece> mapped = pieces.stream().filter(p -> p.mappers.contains(node)).toList();
      known.add(group.stream().map(owner -> unit(owner, mapped)).toList());
    }

    byte[][] sent = new byte[group.size()][];
    Arrays.setAll(sent, sender -> coder.encode(sender, known.get(sender)::get));

    for (int member = 0; member < group.size(); member++) {
      assertThat(coder.decode(member, sent, known.get(member)::get)).isEqualTo(units.get(member));
    }
  }

  private static byte[] unit(int owner, List<Piece> pieces) {
    ByteArrayOutputStream unit = new ByteArrayOutputStream();
    pieces.stream().filter(p -> p.owner == owner).forEach(p -> unit.writeBytes(p.bytes));
    return unit.toByteArray();
  }

  private static byte[] emptyEvenOrHot(Random random) {
    int kind = random.nextInt(10);
    byte[] bytes = new byte[kind < 2 ? 0 : kind < 9 ? 20 + random.nextInt(10) : 900];
    random.nextBytes(bytes);
    return bytes;
  }
}
