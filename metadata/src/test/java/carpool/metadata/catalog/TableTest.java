package carpool.metadata.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.coding.Batch;
import carpool.coding.Layout;
import carpool.coding.Member;
import carpool.metadata.Samples;
import carpool.metadata.common.Envelope;
import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.PoolSpec;
import carpool.metadata.spec.StoredFile;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Forty pods of fifteen nodes, which are dealt to them in turn. */
class TableTest {
  private static final int PODS = 40;
  private static final List<NodeSpec> NODES =
      IntStream.range(0, 15 * PODS)
          .mapToObj(id -> new NodeSpec(id, "n" + id, "mid", id % PODS, "h", "", 0, 2, 1, 1, ""))
          .toList();
  private static final PoolSpec POOL =
      new PoolSpec("p", NODES, List.of(0), null, "239.0.0.1", 9, true);

  @Test
  void aPodSeesTheSameChunksWithItsOwnHolders() {
    Segment view = table(segment(PODS)).inPod(POOL, 7).orElseThrow().segments().get(0);

    assertThat(view.id()).isEqualTo("s");
    assertThat(view.layouts()).containsExactly(layout(7));
    assertThat(view.chunks())
        .map(StoredFile::digest)
        .isEqualTo(segment(1).chunks().stream().map(StoredFile::digest).toList());
    assertThat(view.chunks())
        .map(StoredFile::holders)
        .isEqualTo(layout(7).batches().stream().map(Batch::holders).toList());
  }

  @Test
  void aPodThatLacksASegmentOrAChunkDoesNotStoreTheTable() {
    Segment behind = segment(1);
    behind = new Segment("behind", List.of(layout(0), layout(1)), behind.chunks());

    assertThat(table(segment(3), segment(2)).inPod(POOL, 1)).isPresent();
    assertThat(table(segment(3), segment(2)).inPod(POOL, 2)).isEmpty();
    assertThat(table(behind).inPod(POOL, 1)).isEmpty();
  }

  @Test
  void fortyPodsTakeLessThanTwiceTheBytesOfOneInTheCatalog() {
    byte[] packed = Envelope.pack(table(segment(PODS)));

    assertThat(Envelope.unpack(packed, Table.class)).isEqualTo(table(segment(PODS)));
    assertThat(packed.length).isLessThan(2 * Envelope.pack(table(segment(1))).length);
  }

  @Test
  void holdersOutsideEveryLayoutAreKept() {
    Table table = table(new Segment("s", layout(1), segment(3).chunks()));

    assertThat(Envelope.unpack(Envelope.pack(table), Table.class)).isEqualTo(table);
  }

  private static Table table(Segment... segments) {
    return new Table("t", Samples.SCHEMA, List.of(segments));
  }

  /** A chunk for each batch, in the first so many pods. */
  private static Segment segment(int pods) {
    List<Layout> layouts = IntStream.range(0, pods).mapToObj(TableTest::layout).toList();
    List<List<Batch>> batches = layouts.stream().map(Layout::batches).toList();
    List<StoredFile> chunks = new ArrayList<>();
    for (StoredFile file : Samples.files("s", batches.get(0).size())) {
      chunks.add(
          file.withHolders(
              batches.stream().flatMap(pod -> pod.get(chunks.size()).holders().stream()).toList()));
    }
    return new Segment("s", layouts, chunks);
  }

  private static Layout layout(int pod) {
    List<Member> members =
        NODES.stream().filter(node -> node.pod() == pod).map(NodeSpec::member).toList();
    return Layout.grid(members, 4);
  }
}
