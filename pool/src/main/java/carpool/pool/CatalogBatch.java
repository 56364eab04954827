package carpool.pool;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Appends and overwrites that take effect together or not at all. It holds a lease, which keeps the
 * chunks that are stored for them meanwhile. Not thread-safe.
 */
public final class CatalogBatch implements AutoCloseable {
  /** Works out one write to the table as it is given, or throws if the write does not apply. */
  interface Step extends Function<Document<Table>, TableChange> {}

  private final Catalog catalog;
  private final Lease lease;
  private final Map<String, List<Step>> stepsByTable = new LinkedHashMap<>();

  /** What each table's steps came to when the last was added. */
  private final Map<String, TableChange> previews = new HashMap<>();

  public CatalogBatch(Catalog catalog) {
    this.catalog = catalog;
    this.lease = catalog.lease();
  }

  /** Its appends and overwrites go to this batch, and {@link Catalog#table} shows them. */
  public Catalog catalog() {
    return catalog.writingTo(this);
  }

  /** That version of a table, with the writes that are waiting here. */
  public Table withWrites(Table table) {
    TableChange change = previews.get(Names.table(table.name()));
    return change == null ? table : change.applyTo(table);
  }

  /**
   * Makes the writes in one transaction, on their own conditions, and leaves the batch empty.
   *
   * @throws UserError if one of them no longer applies. None is made then.
   */
  public void commit() {
    Map<String, Step> all = new LinkedHashMap<>();
    stepsByTable.forEach((name, steps) -> all.put(name, inOrder(steps)));
    stepsByTable.clear();
    previews.clear();
    if (!all.isEmpty()) {
      catalog.commit(all, lease::guard);
    }
  }

  @Override
  public void close() {
    lease.close();
  }

  void add(Document<Table> current, Step step) {
    String name = Paths.nameOf(current.path());
    List<Step> steps = new ArrayList<>(stepsByTable.getOrDefault(name, List.of()));
    steps.add(step);
    previews.put(name, inOrder(steps).apply(current));
    stepsByTable.put(name, steps);
  }

  /** A transaction can write a document only once. */
  private static Step inOrder(List<Step> steps) {
    return current -> {
      TableChange change = steps.get(0).apply(current);
      for (Step step : steps.subList(1, steps.size())) {
        change = change.followedBy(step.apply(current.withValue(change.after())));
      }
      return change;
    };
  }
}
