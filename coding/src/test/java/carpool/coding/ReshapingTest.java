package carpool.coding;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import carpool.coding.Reshaping.Chunk;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ReshapingTest {
  private static final IntFunction<String> ONE_HOST = node -> "host";
  private static final List<Member> MEMBERS = Pod.DEFAULT.members();
  private static final Member NEWCOMER = new Member(15, 2);
  private static final int LEAVER = 5;
  private static final long LARGE_BYTES = 200_000_000_000L;

  @ParameterizedTest
  @EnumSource(names = {"COMPLETE", "GRID"})
  void aSuccessorLeavesTheCodeAsItWas(Family family) {
    Reshaping before = loaded(layout(family), 100_000_000);
    List<Integer> takers = Stream.concat(others().stream(), Stream.of(15)).toList();

    Reshaping after = before.without(LEAVER, takers, ONE_HOST);

    assertThat(movedBytes(before, after))
        .isEqualTo(held(before, LEAVER))
        .isEqualTo(held(after, 15));
    assertThat(after.load(after.layout().members())).isCloseTo(before.load(MEMBERS), within(1e-6));
  }

  @ParameterizedTest
  @EnumSource(names = {"COMPLETE", "GRID"})
  void aLeaversCopiesAloneMoveAndTheCodeStaysNearItsTheory(Family family) {
    Reshaping before = loaded(layout(family), LARGE_BYTES);

    Reshaping after = before.without(LEAVER, others(), ONE_HOST);

    assertThat(after.isMember(LEAVER)).isFalse();
    assertThat(held(after, LEAVER)).isZero();
    assertThat(movedBytes(before, after)).isEqualTo(held(before, LEAVER));
    assertIsAsGoodAsALoad(after);
  }

  @ParameterizedTest
  @EnumSource(names = {"COMPLETE", "GRID"})
  void aNewcomerIsSentItsShareAndNothingElseMoves(Family family) {
    Reshaping before = loaded(layout(family), LARGE_BYTES);

    Reshaping after = before.with(NEWCOMER, ONE_HOST).orElseThrow();

    assertThat(movedBytes(before, after)).isEqualTo(held(after, 15));
    assertThat((double) held(after, 15) / LARGE_BYTES)
        .isCloseTo(after.layout().heldShares().get(15), within(0.001));
    assertIsAsGoodAsALoad(after);
    assertThat(movedBytes(after, after.with(NEWCOMER, ONE_HOST).orElseThrow()))
        .isLessThan(Chunking.MAX_CHUNK_BYTES);
  }

  @Test
  void withNoNodeToSpareEachChunkHasOneCopyLess() {
    Reshaping before = loaded(Layout.grid(Pod.of(0, 4, 0).members(), 4), 100_000_000);

    Reshaping after = before.without(0, List.of(1, 2, 3), ONE_HOST);

    assertThat(after.layout().r()).isEqualTo(3);
    assertThat(after.chunks()).allMatch(chunk -> chunk.holders().equals(List.of(1, 2, 3)));
  }

  @Test
  void chunksGoOnSpanningHosts() {
    IntFunction<String> hosts = node -> "host" + node % 3;
    Map<Integer, String> byNode =
        MEMBERS.stream().collect(Collectors.toMap(Member::node, m -> hosts.apply(m.node())));
    Reshaping before = loaded(Layout.choose(MEMBERS, 2, 1_000_000_000, byNode), 1_000_000_000);
    List<Integer> takers = Stream.concat(others().stream(), Stream.of(15)).toList();

    assertThat(
            List.of(
                before.without(LEAVER, others(), hosts),
                before.without(LEAVER, takers, hosts),
                before.with(NEWCOMER, hosts).orElseThrow()))
        .flatMap(Reshaping::chunks)
        .allMatch(chunk -> chunk.holders().stream().map(hosts::apply).distinct().count() == 2);
  }

  private static void assertIsAsGoodAsALoad(Reshaping after) {
    List<Member> members = after.layout().members();
    assertThat(after.layout().batches().stream().map(Batch::holders).collect(Collectors.toSet()))
        .containsAll(after.chunks().stream().map(Chunk::holders).collect(Collectors.toSet()));
    assertThat(after.load(members))
        .isLessThan(1.15 * loaded(after.layout(), LARGE_BYTES).load(members));
  }

  private static Layout layout(Family family) {
    return family == Family.GRID ? Layout.grid(MEMBERS, 4) : Layout.complete(MEMBERS, 4);
  }

  private static List<Integer> others() {
    return MEMBERS.stream().map(Member::node).filter(node -> node != LEAVER).toList();
  }

  private static Reshaping loaded(Layout layout, long bytes) {
    return new Reshaping(
        layout,
        Chunking.cut(layout, bytes, bytes, 1).stream()
            .map(cut -> new Chunk(cut.holders(), cut.rows()))
            .toList());
  }

  private static long held(Reshaping table, int node) {
    return table.chunks().stream()
        .filter(c -> c.holders().contains(node))
        .mapToLong(Chunk::bytes)
        .sum();
  }

  private static long movedBytes(Reshaping before, Reshaping after) {
    long bytes = 0;
    for (int i = 0; i < before.chunks().size(); i++) {
      Chunk old = before.chunks().get(i);
      bytes +=
          old.bytes()
              * after.chunks().get(i).holders().stream()
                  .filter(node -> !old.holders().contains(node))
                  .count();
    }
    return bytes;
  }
}
