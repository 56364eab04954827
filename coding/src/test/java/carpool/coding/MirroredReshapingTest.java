package carpool.coding;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import carpool.coding.Reshaping.Chunk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** 100 million rows on 150 nodes. A chunk's bytes are its rows. */
class MirroredReshapingTest {
  private static final long ROWS = 100_000_000;
  private static final IntUnaryOperator NO_SUCCESSORS = node -> node;
  private static final Member NEW = new Member(150, 2);
  private static final Member OTHER_NEW = new Member(151, 2);

  private final Layout layout = MirroredChunkingTest.mirrored(20, 100, 30);
  private final List<Pair> pairs = new ArrayList<>(layout.pairs());
  private final Pair midPair = pairs.get(30);
  private final Reshaping before =
      new Reshaping(
          layout,
          MirroredChunkingTest.loaded(layout, ROWS).stream()
              .map(cut -> new Chunk(cut.holders(), cut.rows()))
              .toList());

  @Test
  void replacementsAreSentWhatTheirPredecessorsHeldAndTheTableCodesAsBefore() {
    Map<Integer, Integer> successors = new HashMap<>();
    // Both partners of the first pair are among the eight.
    for (int i : new int[] {0, 1, 20, 41, 60, 81, 100, 149}) {
      Member leaver = layout.members().get(i);
      Member successor = new Member(200 + i, leaver.capacity());
      successors.put(leaver.node(), successor.node());
      pairs.set(i / 2, pairs.get(i / 2).replacing(leaver.node(), successor));
    }

    Reshaping after = apply(before, node -> successors.getOrDefault(node, node), List.of());

    successors.forEach((old, now) -> assertThat(heldBy(after, now)).isEqualTo(heldBy(before, old)));
    assertThat(cost(after)).isCloseTo(cost(before), withinPercentage(1e-6));
  }

  @Test
  void aSpareThatJoinsTheOrphanIsSentTheLeaversChunks() {
    pairs.remove(midPair);
    pairs.add(new Pair(NEW, midPair.first()));

    Reshaping after = apply(before, NO_SUCCESSORS, List.of());

    assertThat(sentBytes(after)).isEqualTo(bytes(heldBy(before, midPair.second().node())));
    assertThat(cost(after)).isCloseTo(cost(before), withinPercentage(1e-6));
  }

  @Test
  void theChunksOfADissolvedPairAreSpreadOverTheOthers() {
    pairs.remove(midPair);

    Reshaping after = apply(before, NO_SUCCESSORS, List.of());

    assertThat(sentBytes(after)).isEqualTo(2 * bytes(heldBy(before, midPair.first().node())));
    assertIsAsGoodAsALoad(after);
  }

  @Test
  void aNewPairIsSentItsShareAndNothingElseMoves() {
    pairs.add(new Pair(NEW, OTHER_NEW));

    Reshaping after = apply(before, NO_SUCCESSORS, pairs.subList(75, 76));

    long held = bytes(heldBy(after, NEW.node()));
    assertThat(sentBytes(after)).isEqualTo(2 * held);
    assertThat((double) held / ROWS)
        .isCloseTo(after.layout().heldShares().get(NEW.node()), withinPercentage(3));
    assertIsAsGoodAsALoad(after);
  }

  @Test
  void bothHalvesOfASplitPairGetTheirShares() {
    pairs.remove(midPair);
    pairs.addAll(List.of(new Pair(midPair.first(), NEW), new Pair(midPair.second(), OTHER_NEW)));

    assertIsAsGoodAsALoad(apply(before, NO_SUCCESSORS, pairs.subList(74, 76)));
  }

  @Test
  void aStandInKeepsItsCopyWhileThePartnerIsDownAndGivesItToTheReplacement() {
    int down = midPair.first().node();
    List<Integer> standIns = pairs.get(0).nodes();
    List<Chunk> repaired = new ArrayList<>();
    for (Chunk chunk : before.chunks()) {
      int standIn = chunk.holders().containsAll(standIns) ? 70 : standIns.get(0);
      repaired.add(
          new Chunk(
              chunk.holders().stream().map(it -> it == down ? standIn : it).toList(),
              chunk.bytes()));
    }

    assertThat(
            new MirroredReshaping(pairs, node -> node != down, node -> "rack")
                .apply(repaired, NO_SUCCESSORS, List.of())
                .chunks())
        .isEqualTo(repaired);

    pairs.set(30, midPair.replacing(down, NEW));
    Reshaping after = apply(new Reshaping(layout, repaired), NO_SUCCESSORS, List.of());
    assertThat(heldBy(after, NEW.node())).isEqualTo(heldBy(before, down));
  }

  @Test
  void aCopyThatAloneIsInAnotherRackIsKept() {
    List<Pair> three = pairs.subList(0, 3);
    int elsewhere = three.get(2).first().node();
    List<Integer> holders =
        Stream.concat(layout.nodesOfLanes(List.of(0, 1)).stream(), Stream.of(elsewhere)).toList();

    Reshaping after =
        new MirroredReshaping(three, node -> true, node -> node == elsewhere ? "other" : "rack")
            .apply(List.of(new Chunk(holders, 1)), NO_SUCCESSORS, List.of());

    assertThat(after.chunks().get(0).holders()).contains(elsewhere);
  }

  private Reshaping apply(Reshaping from, IntUnaryOperator successor, List<Pair> growing) {
    return new MirroredReshaping(pairs, node -> true, node -> "rack")
        .apply(from.chunks(), successor, growing);
  }

  private void assertIsAsGoodAsALoad(Reshaping after) {
    List<Cut> fresh = MirroredChunkingTest.loaded(after.layout(), ROWS);
    assertThat(after.layout().batches().stream().map(Batch::holders))
        .containsAll(after.chunks().stream().map(Chunk::holders).toList());
    assertThat(cost(after)).isLessThan(1.02 * MirroredCost.bytesPerRow(after.layout(), fresh));
    assertThat(MirroredCost.imbalance(after.layout(), cuts(after))).isLessThan(1.1);
    assertThat(apply(after, NO_SUCCESSORS, List.of())).isEqualTo(after);
  }

  private long sentBytes(Reshaping after) {
    long sent = 0;
    for (int i = 0; i < after.chunks().size(); i++) {
      Chunk old = before.chunks().get(i);
      List<Integer> holders = after.chunks().get(i).holders();
      sent += old.bytes() * holders.stream().filter(it -> !old.holders().contains(it)).count();
    }
    return sent;
  }

  private static List<Integer> heldBy(Reshaping table, int node) {
    return IntStream.range(0, table.chunks().size())
        .filter(i -> table.chunks().get(i).holders().contains(node))
        .boxed()
        .toList();
  }

  private long bytes(List<Integer> chunks) {
    return chunks.stream().mapToLong(i -> before.chunks().get(i).bytes()).sum();
  }

  private static double cost(Reshaping table) {
    return MirroredCost.bytesPerRow(table.layout(), cuts(table));
  }

  private static List<Cut> cuts(Reshaping table) {
    return table.chunks().stream().map(it -> new Cut(it.bytes(), it.holders())).toList();
  }
}
