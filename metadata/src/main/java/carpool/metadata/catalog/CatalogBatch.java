package carpool.metadata.catalog;

import carpool.metadata.client.Document;
import carpool.metadata.common.Names;
import carpool.metadata.common.UserError;
import carpool.metadata.common.ZnodePaths;
import carpool.metadata.spec.StoredFile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * Appends and overwrites that take effect together or not at all. It holds a lease, which keeps the
 * chunks that are stored for them meanwhile. That one may end early, so the commit names another,
 * under which the chunks have been claimed anew. Not thread-safe.
 */
public final class CatalogBatch implements AutoCloseable {
  /** Works out one write to the table as it is given, or throws if the write does not apply. */
  interface Step extends Function<Document<Table>, TableChange> {}

  /** A step, and the new segments that it is to be given. */
  record Write(Table rows, BiFunction<Document<Table>, Table, TableChange> change) {
    Step step() {
      return current -> change.apply(current, rows);
    }

    Write withChunks(UnaryOperator<StoredFile> latest) {
      List<Segment> segments =
          rows.segments().stream()
              .map(segment -> segment.withChunks(segment.chunks().stream().map(latest).toList()))
              .toList();
      return new Write(rows.withSegments(segments), change);
    }
  }

  private final Catalog catalog;
  private final Lease lease;
  private final Map<String, List<Write>> writesByTable = new LinkedHashMap<>();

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

  public boolean isEmpty() {
    return writesByTable.isEmpty();
  }

  /** Those that the waiting writes add. */
  public List<StoredFile> chunks() {
    return writesByTable.values().stream()
        .flatMap(List::stream)
        .flatMap(write -> write.rows().segments().stream())
        .flatMap(segment -> segment.chunks().stream())
        .toList();
  }

  /**
   * Makes the writes in one transaction, on their own conditions, and leaves the batch empty.
   *
   * @param held under which the holders have claimed all {@link #chunks}
   * @param latest gives each of those with the holders that it has now
   * @throws Lease.Lost if that has ended. Only then do the writes go on waiting.
   * @throws UserError if one of them no longer applies. None is made then.
   */
  public void commit(Lease held, UnaryOperator<StoredFile> latest) {
    Map<String, Step> all = new LinkedHashMap<>();
    writesByTable.forEach(
        (name, writes) ->
            all.put(name, inOrder(writes.stream().map(it -> it.withChunks(latest)).toList())));
    boolean goOnWaiting = false;
    try {
      catalog.commit(all, held::guard);
    } catch (Lease.Lost lost) {
      goOnWaiting = true;
      throw lost;
    } finally {
      if (!goOnWaiting) {
        writesByTable.clear();
        previews.clear();
      }
    }
  }

  @Override
  public void close() {
    lease.close();
  }

  void add(Document<Table> current, Write write) {
    String name = ZnodePaths.nameOf(current.path());
    List<Write> writes = new ArrayList<>(writesByTable.getOrDefault(name, List.of()));
    writes.add(write);
    previews.put(name, inOrder(writes).apply(current));
    writesByTable.put(name, writes);
  }

  /** A transaction can write a document only once. */
  private static Step inOrder(List<Write> writes) {
    List<Step> steps = writes.stream().map(Write::step).toList();
    return current -> {
      TableChange change = steps.get(0).apply(current);
      for (Step step : steps.subList(1, steps.size())) {
        change = change.followedBy(step.apply(current.withValue(change.after())));
      }
      return change;
    };
  }
}
