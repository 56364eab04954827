package carpool.metadata.catalog;

import static carpool.metadata.Samples.SCHEMA;
import static carpool.metadata.Samples.segment;
import static carpool.metadata.Samples.table;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import carpool.metadata.LocalKeepers;
import carpool.metadata.OneKeeper;
import carpool.metadata.Pool;
import carpool.metadata.client.Documents;
import carpool.metadata.client.Session;
import carpool.metadata.client.Staging;
import carpool.metadata.client.Writer;
import carpool.metadata.common.UserError;
import carpool.metadata.common.ZnodePaths;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CatalogTest extends OneKeeper {
  @Test
  void tablesAreReplacedAppendedToAndDroppedWhateverTheCaseOfTheirNames() {
    Catalog other = keepers.connect().catalog();
    pool.catalog().commit(table("Trips", 3));
    assertThat(other.table("TRIPS")).contains(table("Trips", 3));
    pool.catalog().append("trIps", SCHEMA, segment("more", 2));
    assertThat(other.tables()).singleElement().satisfies(t -> assertThat(t.chunks()).hasSize(5));
    assertThatThrownBy(() -> other.append("trips", "{}", segment("odd", 1)))
        .isInstanceOf(UserError.class);

    assertThat(pool.catalog().drop("trips")).isTrue();
    assertThat(pool.catalog().drop("trips")).isFalse();
    pool.catalog().commit(table("trips", 1));
    assertThat(other.tables()).containsExactly(table("trips", 1).withId("trips@2"));
    assertThat(other.table("../jobs")).isEmpty();
  }

  @Test
  void aTableKeepsItsIdThroughWritesAndRenamesAndANamesakeHasAnother() {
    Catalog catalog = pool.catalog();
    catalog.commit(table("t", 1));
    Table first = catalog.table("t").orElseThrow();
    catalog.append("t", SCHEMA, segment("more", 1));
    catalog.commit(table("t", 2));
    catalog.rename("t", "u");
    catalog.append("t", SCHEMA, segment("namesake", 1));

    first.requireSameAs(catalog.table("u"));
    assertThatThrownBy(() -> first.requireSameAs(catalog.table("t"))).isInstanceOf(UserError.class);
  }

  @Test
  void theWritesOfABatchAreMadeTogetherOrNotAtAll() {
    Catalog catalog = pool.catalog();
    catalog.append("db.t", SCHEMA, segment("old", 1));
    catalog.append("db.u", SCHEMA, segment("other", 1));

    try (CatalogBatch batch = new CatalogBatch(catalog);
        Lease lease = catalog.lease()) {
      Catalog waiting = batch.catalog();
      Runnable write =
          () -> {
            waiting.append(new Table("db.t", SCHEMA, List.of(segment("first", 1))), lease);
            waiting.append(new Table("db.t", SCHEMA, List.of(segment("second", 1))), lease);
            waiting.commit(
                new Table("db.u", SCHEMA, List.of(segment("new", 1))),
                new Overwrite(waiting.table("db.u"), false),
                lease);
          };
      write.run();
      assertThat(waiting.table("db.t").orElseThrow().segments()).hasSize(3);
      catalog.append("db.u", SCHEMA, segment("unseen", 1));
      assertThatThrownBy(() -> batch.commit(lease, chunk -> chunk))
          .hasMessageContaining("would lose them");
      assertThat(catalog.table("db.t").orElseThrow().segmentIds()).containsExactly("old");

      write.run();
      batch.commit(lease, chunk -> chunk);
    }

    assertThat(catalog.table("db.t").orElseThrow().segments())
        .extracting(Segment::id)
        .containsExactly("old", "first", "second");
    assertThat(catalog.table("db.u").orElseThrow().segmentIds()).containsExactly("new");
  }

  @Test
  void anOverwriteNeitherBringsBackRowsNorATableThatWereDropped() {
    Catalog catalog = pool.catalog();
    catalog.append("t", SCHEMA, segment("good", 1));
    catalog.append("t", SCHEMA, segment("bad", 1));
    var overwrite = new Overwrite(catalog.table("t"), false);
    catalog.changeSegments("t", all -> all.subList(0, 1));

    try (Lease lease = catalog.lease()) {
      assertThatThrownBy(() -> catalog.commit(table("t", 1), overwrite, lease))
          .hasMessageContaining("could bring them back");
      catalog.commit(table("t", 0), overwrite, lease);
      catalog.drop("t");
      assertThatThrownBy(() -> catalog.commit(table("t", 1), overwrite, lease))
          .hasMessageContaining("dropped or replaced");
    }
    assertThat(catalog.tables()).isEmpty();
  }

  @Test
  void concurrentAppendsAllApply() {
    List<Catalog> catalogs = List.of(pool.catalog(), keepers.connect().catalog());
    IntStream.range(0, 30)
        .parallel()
        .forEach(i -> catalogs.get(i % 2).append("t", SCHEMA, segment("s" + i, 1)));
    assertThat(pool.catalog().table("t").orElseThrow().segments())
        .hasSize(30)
        .doesNotHaveDuplicates();
  }

  @Test
  void ofTwoLoadsOfOneFileOnlyTheFirstIsAppended() {
    pool.catalog().append("t", SCHEMA, fromFiles("first", 1L, 2L));

    assertThatThrownBy(() -> pool.catalog().append("t", SCHEMA, fromFiles("second", 2L, 3L)))
        .isInstanceOf(UserError.class);
    pool.catalog().append("t", SCHEMA, fromFiles("rest", 3L));

    assertThat(pool.catalog().table("t").orElseThrow().segments())
        .extracting(Segment::id)
        .containsExactly("first", "rest");
  }

  private static Segment fromFiles(String id, Long... stamps) {
    Segment plain = segment(id, 1);
    var folder = new PartitionFolder("day=1", 1, List.of(stamps));
    return new Segment(id, plain.layouts(), plain.chunks(), 0, List.of(folder), 34);
  }

  @Test
  void anAppendWhoseReplyIsLostAppliesOnce() {
    Catalog catalog = keepers.connect(wire).catalog();
    catalog.append("t", SCHEMA, segment("first", 9));
    wire.loseNextReply();
    catalog.append("t", SCHEMA, segment("second", 9));
    assertThat(wire.writesStruck).hasValue(1);
    assertThat(pool.catalog().table("t").orElseThrow().segments())
        .extracting(Segment::id)
        .containsExactly("first", "second");
  }

  @Test
  void aTableFarLargerThanAZooKeeperNodeIsSeenWholeWhileItIsReplaced() {
    List<Table> versions = List.of(table("big", 100_000), table("big", 60_000));
    pool.catalog().commit(versions.get(0));
    Catalog reader = keepers.connect().catalog();
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(
            () ->
                IntStream.rangeClosed(1, 4)
                    .forEach(i -> pool.catalog().commit(versions.get(i % 2))));
    do {
      assertThat(versions.contains(reader.table("big").orElseThrow())).isTrue();
    } while (!writer.isDone());
    writer.join();

    try (Session session = newSession()) {
      assertThat(session.children(ZnodePaths.PARTS).size() * Staging.PART_BYTES)
          .isGreaterThan(2 << 20);
      reader.drop("big");
      assertThat(session.children(ZnodePaths.PARTS)).isEmpty();
      assertThat(session.children(ZnodePaths.STAGED)).isEmpty();
    }
  }

  @Test
  void whatHasNotChangedIsNotFetchedAgain() {
    pool.catalog().commit(table("t", 5_000));
    Pool reader = keepers.connect(wire);
    assertThat(bytesOnWire(() -> reader.catalog().table("t"))).isGreaterThan(100_000);
    reader.holdings().all();
    assertThat(bytesOnWire(() -> reader.catalog().table("t"))).isLessThan(1_000);
    assertThat(bytesOnWire(() -> reader.holdings().all())).isLessThan(1_000);
  }

  @Test
  void aLeaseEndsThoughItsClosingWasLostAndItsSessionWasNot() throws Exception {
    Catalog catalog = keepers.connect(wire).catalog();
    Lease kept = catalog.lease();
    Lease closed = catalog.lease();

    wire.silence(true);
    closed.close();
    wire.cut();
    wire.silence(false);

    LocalKeepers.await("the lease to end", () -> !closed.isHeld());
    assertThat(kept.isHeld()).isTrue();
  }

  @Test
  void aSweepRemovesWhatADeadClientStagedAndDoesNotHarmALiveOne() throws Exception {
    pool.catalog().commit(table("kept", 20_000));
    try (Session session = newSession()) {
      Writer writer = new Writer(session);
      List<String> kept = session.children(ZnodePaths.PARTS);
      writer.write(
          null,
          List.of(
              session.create(ZnodePaths.of(ZnodePaths.STAGED, "dead"), Session.EMPTY),
              session.create(ZnodePaths.of(ZnodePaths.PARTS, "dead-0"), Session.EMPTY)));
      new Documents(session, writer, null).sweep(Long.MAX_VALUE);
      assertThat(session.children(ZnodePaths.PARTS)).isEqualTo(kept);
    }
    pool.catalog().append("kept", SCHEMA, segment("after", 1));
    assertThat(pool.catalog().table("kept").orElseThrow().chunks()).hasSize(20_001);
  }
}
