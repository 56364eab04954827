package carpool.metadata.catalog;

import static carpool.metadata.Samples.SCHEMA;
import static carpool.metadata.Samples.wideSegment;
import static org.assertj.core.api.Assertions.assertThat;

import carpool.link.Digest;
import carpool.metadata.BlobReferences;
import carpool.metadata.OneKeeper;
import carpool.metadata.Pool;
import carpool.metadata.Samples;
import carpool.metadata.client.Document;
import carpool.metadata.client.Documents;
import carpool.metadata.client.Session;
import carpool.metadata.client.Writer;
import carpool.metadata.common.Json;
import carpool.metadata.common.ZnodePaths;
import carpool.metadata.spec.StoredFile;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a table of very many chunks costs a daemon. For other sizes, set carpool.large.chunks. */
class LargeCatalogTest extends OneKeeper {
  private static final int CHUNKS = Integer.getInteger("carpool.large.chunks", 45_000);

  private final Segment segment = wideSegment("first", CHUNKS);
  private final Table table = new Table("t", SCHEMA, List.of(segment));

  @Test
  void aDaemonFetchesTheChunksOnceAndThenOnlyWhatChanges() {
    pool.catalog().commit(table);
    BlobReferences daemon = keepers.connect(wire).holdings();
    long whole = bytesOnWire(() -> daemon.inventoryOf(7));
    assertThat(whole).isLessThan(32L * CHUNKS);
    assertThat(daemon.inventoryOf(7).filesHeldBy(7))
        .isEqualTo(segment.chunks().stream().filter(it -> it.holders().contains(7)).toList());

    // The night's snapshot has the whole table again.
    pool.journal().submit(Samples.night("n", Samples.job("j", 10)));
    pool.catalog().append("t", SCHEMA, wideSegment("next day", 100));
    assertThat(bytesOnWire(() -> daemon.inventoryOf(7))).isLessThan(whole / 20);
    assertThat(daemon.tables()).hasSize(2).contains(table);

    Set<Digest> repaired =
        segment.chunks().stream().limit(64).map(StoredFile::digest).collect(Collectors.toSet());
    BlobReferences leader = keepers.connect(wire).holdings();
    leader.inventory();
    Runnable repair =
        () ->
            leader.replaceHolders(
                it -> repaired.contains(it.digest()) ? List.of(9, 3, 1) : it.holders());
    assertThat(bytesOnWire(repair)).isLessThan(whole / 10);
    assertThat(bytesOnWire(() -> daemon.inventoryOf(7))).isLessThan(whole / 20);
    assertThat(daemon.inventory().filesWithDigest(repaired::contains))
        .hasSize(2 * 64)
        .allMatch(chunk -> chunk.holders().equals(List.of(1, 3, 9)));
  }

  @Test
  void holdersThatFitNoPageAreStillRecorded() {
    pool.catalog().commit(new Table("t", SCHEMA, List.of(wideSegment("s", 5_000))));
    Pool other = keepers.connect();
    StoredFile last = other.catalog().table("t").orElseThrow().chunks().get(4_999);
    for (List<Integer> holders :
        List.of(List.of(1, 70_000), List.of(2), IntStream.range(0, 40).boxed().toList())) {
      assertThat(other.holdings().replaceHolders(last, holders)).isTrue();
      last = last.withHolders(holders);
      assertThat(pool.catalog().table("t").orElseThrow().chunks()).hasSize(5_000).endsWith(last);
    }
  }

  @Test
  void noPageOutlivesItsDocument() {
    pool.catalog().commit(table);
    pool.catalog().rename("t", "u");
    pool.holdings().replaceHolders(chunk -> List.of(1, 2));
    assertThat(keepers.connect().catalog().table("u").orElseThrow().chunks()).hasSize(CHUNKS);
    pool.catalog().drop("u");
    try (Session session = newSession()) {
      session.barrier();
      assertThat(session.children(ZnodePaths.PARTS)).isEmpty();
    }
  }

  @Test
  void aTableThatAnEarlierReleaseListedInFullIsReadAndRepaired() {
    Segment old = wideSegment("old", 1_000);
    int[][] noPlaces = new int[1_000][0];
    var packed =
        new PackedSegment(
            "old",
            old.layouts(),
            null,
            old.chunks(),
            List.<int[][]>of(noPlaces),
            0,
            null,
            0,
            null,
            null);
    record OldTable(String name, String schemaJson, List<PackedSegment> segments) {}
    try (Session session = newSession()) {
      new Documents(session, new Writer(session), null)
          .transact(
              null,
              transaction ->
                  transaction.put(
                      Document.absent("/tables/t"), new OldTable("t", SCHEMA, List.of(packed))));
    }
    assertThat(pool.catalog().table("t").orElseThrow().segments()).containsExactly(old);
    pool.holdings().replaceHolders(old.chunks().get(0), List.of(5, 6));
    assertThat(keepers.connect().catalog().table("t").orElseThrow().chunks())
        .startsWith(old.chunks().get(0).withHolders(List.of(5, 6)), old.chunks().get(1));
  }

  @Test
  void outsideZooKeeperATablesJsonHasAllOfIt() {
    assertThat(Json.fromBytes(Json.toBytes(table), Table.class)).isEqualTo(table);
  }
}
