package carpool.metadata.catalog;

import static carpool.metadata.Samples.SCHEMA;
import static carpool.metadata.Samples.segment;
import static org.assertj.core.api.Assertions.assertThat;

import carpool.metadata.OneKeeper;
import carpool.metadata.common.UserError;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Two writers look at one table, and then both commit. Each segment's id stands for its rows. */
class OverlappingWritersTest extends OneKeeper {
  private Catalog catalog;
  private Lease lease;

  @Test
  void theOutcomeIsThatOfOneOrderOrTheLaterCommitFailsAndChangesNothing() {
    catalog = pool.catalog();
    try (Lease held = catalog.lease()) {
      lease = held;
      operations("x")
          .forEach(
              (one, first) ->
                  operations("y").forEach((two, second) -> check(one + ", " + two, first, second)));
    }
  }

  private void check(String pair, Consumer<Table> first, Consumer<Table> second) {
    List<String> serial = List.of(inTurn(first, second), inTurn(second, first));
    Table seen = reset();
    first.accept(seen);
    String between = state();
    try {
      second.accept(seen);
      assertThat(state()).as(pair).isIn(serial);
    } catch (UserError refusal) {
      assertThat(state()).as(pair).isEqualTo(between);
    }
  }

  /** On the terms that a program's writes have. */
  private Map<String, Consumer<Table>> operations(String mark) {
    return Map.of(
        "append", seen -> append(seen, mark, Set.of()),
        "overwrite a partition",
            seen -> append(seen, mark, seen.segmentIds().contains("a") ? Set.of("a") : Set.of()),
        "overwrite from itself", seen -> overwrite(seen, table(mark + rowsOf(seen)), false),
        "replace from itself", seen -> overwrite(seen, table(mark + rowsOf(seen)), true),
        "truncate", seen -> overwrite(seen, new Table("t", SCHEMA, List.of()), false),
        "drop a segment",
            seen ->
                catalog.changeSegments(
                    "t", all -> all.stream().filter(it -> !it.id().equals("b")).toList()),
        "drop", seen -> catalog.drop("t"),
        "rename", seen -> catalog.rename("t", mark));
  }

  private void append(Table seen, String rows, Set<String> replaced) {
    var segments = new ReplacedSegments(replaced, Set.of());
    catalog.append(table(rows), segments, seen::requireSameAs, lease);
  }

  private void overwrite(Table seen, Table rows, boolean makesNewTable) {
    catalog.commit(rows, new Overwrite(Optional.of(seen), makesNewTable), lease);
  }

  private String inTurn(Consumer<Table> first, Consumer<Table> second) {
    first.accept(reset());
    catalog.table("t").ifPresent(second);
    return state();
  }

  private Table reset() {
    catalog.tables().forEach(table -> catalog.drop(table.name()));
    catalog.commit(new Table("t", SCHEMA, List.of(segment("a", 1), segment("b", 1))));
    return catalog.table("t").orElseThrow();
  }

  private String state() {
    return catalog.tables().stream().map(it -> it.name() + "=" + rowsOf(it)).toList().toString();
  }

  private static String rowsOf(Table table) {
    return String.join("", table.segments().stream().map(Segment::id).sorted().toList());
  }

  private static Table table(String rows) {
    return new Table("t", SCHEMA, List.of(segment(rows, 1)));
  }
}
