package carpool.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.metadata.index.Demand;
import carpool.metadata.index.Routing;
import carpool.metadata.index.TableIndex;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class IndexRegisterTest extends OneKeeper {
  private static final long ROWS = 1_000_000;
  private static final long DAY = Duration.ofDays(1).toMillis();
  private static final List<String> KEY = List.of("parcel");
  private static final Routing HASH = Routing.hash(8);
  private static final Routing STRIPES =
      Routing.striped(8, new Routing.Stripes("scans", "parcel", null));

  private final Map<String, Double> widths = new LinkedHashMap<>();
  private long tableBytes = 1L << 30;
  private boolean takesStripes = true;

  {
    List.of("parcel", "ts", "hub").forEach(column -> widths.put(column, 4.0));
    widths.put("note", 40.0);
  }

  @Test
  void twoReadersThatPayFoundAnIndexWhichLaterReadersKeepAlive() {
    assertThat(ask(0, demand("a", 1, "ts"), demand("a", 1, "hub"))).isEmpty();
    assertThat(ask(0, demand("a", 1, "ts"))).isEmpty();
    assertThat(columns(ask(DAY, demand("b", 1, "ts")))).containsExactly(List.of("parcel", "ts"));

    assertThat(ask(8 * DAY, demand("c", 0, "ts")).get(0).readers()).containsExactly("b", "c");
    pool.indexes().tidy(() -> Set.of("scans"), 15 * DAY);
    assertThat(pool.indexes().list()).hasSize(1);
    pool.indexes().tidy(() -> Set.of("scans"), 17 * DAY);
    assertThat(pool.indexes().list()).isEmpty();
  }

  @Test
  void selectiveReadersOldDemandsAndSmallTablesFoundNone() {
    assertThat(ask(0, demand("a", 0.1, "ts"), demand("b", 0.1, "ts"), demand("c", 0, "ts")))
        .isEmpty();
    assertThat(ask(9 * DAY, demand("d", 1, "ts"))).isEmpty();
    pool.indexes().forget("scans");
    tableBytes = 1L << 20;
    assertThat(ask(9 * DAY, demand("e", 1, "ts"), demand("f", 1, "ts"))).isEmpty();
  }

  @Test
  void anIndexIsWidenedWhenThoseWhoLackAColumnPay() {
    ask(0, demand("a", 1, "ts"), demand("b", 1, "ts"));
    assertThat(columns(ask(0, demand("c", 1, "note")))).containsExactly(List.of("parcel", "ts"));
    assertThat(columns(ask(0, demand("d", 1, "note"))))
        .containsExactly(List.of("parcel", "ts", "hub", "note"));
  }

  @Test
  void jobsThatComeApartGetMoreSpareColumnsThanANight() {
    widths.put("note", 8.0);
    assertThat(columns(ask(0, demand("a", 1, "ts"), demand("b", 1, "ts"))).get(0)).hasSize(2);
    pool.indexes().forget("scans");
    ask(0, demand("a", 1, "ts"));
    assertThat(columns(ask(0, demand("b", 1, "ts"))).get(0)).hasSize(4);
  }

  @Test
  void aSortsStripesReplaceAHashUnlessAReaderCannotTakeThem() {
    ask(0, demand("a", 1, "note"), demand("b", 1, "note"));
    TableIndex striped = ask(0, demand("sort", STRIPES, 1, "note")).get(0);
    pool.indexes().freeze(striped, 7);
    assertThat(pool.indexes().list())
        .extracting(it -> it.routing().stripes().shift())
        .containsExactly(7);

    pool.indexes().forget("scans");
    takesStripes = false;
    ask(0, demand("program", 1, "note"));
    takesStripes = true;
    ask(0, demand("a", 1, "note"));
    assertThat(ask(0, demand("sort", STRIPES, 1, "note"))).hasSize(2);
  }

  @Test
  void aDeclaredIndexStaysUntilItsKeyOrItsTableIsGone() {
    pool.indexes().declare("scans", KEY, HASH, List.of("parcel", "ts", "hub"), 0);
    pool.indexes().tidy(() -> Set.of("scans"), 99 * DAY);
    widths.remove("hub");
    assertThat(columns(ask(99 * DAY, demand("a", 0, "ts"))))
        .containsExactly(List.of("parcel", "ts"));
    pool.indexes().tidy(Set::of, 99 * DAY);
    assertThat(pool.indexes().of("scans")).isEmpty();
  }

  private List<TableIndex> ask(long nowMillis, Demand... demands) {
    return pool.indexes().demand(List.of(demands), nowMillis);
  }

  private static List<List<String>> columns(List<TableIndex> indexes) {
    return indexes.stream().map(TableIndex::columns).toList();
  }

  private Demand demand(String reader, double partSent, String column) {
    return demand(reader, HASH, partSent, column);
  }

  private Demand demand(String reader, Routing routing, double partSent, String column) {
    List<String> columns = List.of("parcel", column);
    long sent = Math.round(partSent * ROWS);
    return new Demand(
        reader, "scans", KEY, true, routing, takesStripes, columns, ROWS, tableBytes, sent, widths);
  }
}
