package carpool.pool;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** The tables. Names ignore case. Every method is atomic and linearizable. */
public final class Catalog {
  private final Session session;
  private final Documents documents;
  private final Watches watches;
  private final Folder<Table> tables;
  private final TableSnapshots snapshots;
  private final JobStore jobs;
  private final Mandate mandate;

  /**
   * @param mandate null for a client's catalog
   */
  Catalog(
      Session session,
      Documents documents,
      Watches watches,
      Folder<Table> tables,
      TableSnapshots snapshots,
      JobStore jobs,
      Mandate mandate) {
    this.session = session;
    this.documents = documents;
    this.watches = watches;
    this.tables = tables;
    this.snapshots = snapshots;
    this.jobs = jobs;
    this.mandate = mandate;
  }

  /**
   * The same tables, for a program. Once its mandate has ended, a change throws {@link
   * FencedException} or {@link UserError}, and is not applied.
   */
  public Catalog under(Mandate mandate) {
    return new Catalog(session, documents, watches, tables, snapshots, jobs, mandate);
  }

  /** Empty also for a name that no table can have. */
  public Optional<Table> table(String name) {
    if (!Names.isTable(name)) {
      return Optional.empty();
    }
    session.barrier();
    return read(name).optional();
  }

  /** By name. Each table is at least as new as this call. */
  public List<Table> tables() {
    session.barrier();
    return tables.all().stream().map(Document::value).toList();
  }

  /**
   * The listener runs once now, and after changes to the tables, snapshots or leases. Never blocks.
   */
  public Subscription watch(Runnable listener) {
    Subscription ofTables = watches.on(Paths.TABLES).subscribe(listener);
    Subscription ofSnapshots = watches.on(Paths.SNAPSHOTS).subscribe(listener);
    Subscription ofLeases = watches.on(Paths.LEASES).subscribe(listener);
    return () -> {
      ofTables.close();
      ofSnapshots.close();
      ofLeases.close();
    };
  }

  /** Names those that are held now. */
  public List<String> leases() {
    session.barrier();
    return session.children(Paths.LEASES);
  }

  /** Take one before storing any chunk, and commit with it. */
  public Lease lease() {
    return new Lease(session, documents);
  }

  /**
   * {@link #commit(Table)}, only while the lease is held.
   *
   * @throws UserError if it was lost
   */
  public void commit(Table table, Lease lease) {
    transact(
        transaction -> {
          lease.guard(transaction);
          return replace(transaction, read(table.name()), table);
        });
  }

  /** Creates the table or replaces it. Its chunks must be synced on their holders. */
  public void commit(Table table) {
    transact(transaction -> replace(transaction, read(table.name()), table));
  }

  /**
   * Adds a segment at the table's end, or creates the table.
   *
   * @throws UserError if the table has another schema, or has had any of the segment's files
   */
  public void append(String name, String schemaJson, Segment segment) {
    append(name, schemaJson, segment, UnaryOperator.identity(), transaction -> {});
  }

  /**
   * {@link #append(String, String, Segment)}, only while the lease is held.
   *
   * @param staying gives those of the table's segments that are not removed in the same step. It
   *     may run several times, or throw.
   */
  public void append(
      String name,
      String schemaJson,
      Segment segment,
      UnaryOperator<List<Segment>> staying,
      Lease lease) {
    append(name, schemaJson, segment, staying, lease::guard);
  }

  private void append(
      String name,
      String schemaJson,
      Segment segment,
      UnaryOperator<List<Segment>> staying,
      Consumer<Transaction> guard) {
    session.barrier();
    transact(
        transaction -> {
          guard.accept(transaction);
          Document<Table> current = read(name);
          Table table = current.optional().orElse(new Table(name, schemaJson, List.of()));
          if (!table.schemaJson().equals(schemaJson)) {
            throw new UserError(
                "table "
                    + table.name()
                    + " has other columns: append the same ones, or replace it by loading"
                    + " without --append");
          }
          requireNewFiles(table, segment);
          List<Segment> segments = new ArrayList<>(staying.apply(table.segments()));
          boolean isPlainAppend = segments.equals(table.segments());
          segments.add(segment);
          List<Segment> appended = isPlainAppend ? List.of(segment) : List.of();
          return write(transaction, current, table.withSegments(segments), appended);
        });
  }

  /** Two loads that overlap have both found that the table lacks their files. */
  private static void requireNewFiles(Table table, Segment segment) {
    Set<Long> incoming = segment.fileStamps().collect(Collectors.toSet());
    if (table.segments().stream().flatMap(Segment::fileStamps).anyMatch(incoming::contains)) {
      throw new UserError(
          "another load has just appended some of these files to %s: run this again for the rest"
              .formatted(table.name()));
    }
  }

  /**
   * Drops some of a table's segments. Does nothing if it is gone.
   *
   * @param change may run several times
   */
  public void changeSegments(String name, UnaryOperator<List<Segment>> change) {
    transact(
        transaction -> {
          Document<Table> current = read(name);
          return current
              .optional()
              .map(table -> new Table(name, table.schemaJson(), change.apply(table.segments())))
              .filter(changed -> !changed.equals(current.value()))
              .map(changed -> replace(transaction, current, changed));
        });
  }

  /**
   * @throws UserError if there is no such table, or one has the new name
   */
  public void rename(String from, String to) {
    session.barrier();
    transact(
        transaction -> {
          Document<Table> old = read(from);
          Document<Table> vacant = read(to);
          if (old.value() == null || vacant.value() != null) {
            throw new UserError(
                "table %s can't be renamed, as it is gone or %s exists".formatted(from, to));
          }
          replace(transaction, old, null);
          return replace(
              transaction, vacant, new Table(to, old.value().schemaJson(), old.value().segments()));
        });
  }

  /** Returns whether there was such a table. */
  public boolean drop(String name) {
    return transact(
        transaction -> {
          Document<Table> current = read(name);
          // A program may still see a table that someone else has dropped.
          if (current.value() != null || mandate != null && current.version() >= 0) {
            replace(transaction, current, null);
          }
          return current.value() != null;
        });
  }

  private int replace(Transaction transaction, Document<Table> current, Table nextOrNull) {
    return write(transaction, current, nextOrNull, List.of());
  }

  /** Every change to a table goes through here, so that unfinished nights keep their snapshots. */
  private int write(
      Transaction transaction, Document<Table> current, Table nextOrNull, List<Segment> appended) {
    Optional<String> writer = Optional.ofNullable(mandate).map(Mandate::job);
    snapshots.preserve(transaction, current, nextOrNull, appended, writer);
    return nextOrNull == null ? transaction.remove(current) : transaction.put(current, nextOrNull);
  }

  private <R> R transact(Function<Transaction, R> change) {
    if (mandate == null) {
      return documents.transact(null, change);
    }
    return documents.transact(
        mandate.fence(),
        transaction -> {
          mandate.guard(transaction, session, jobs);
          return change.apply(transaction);
        });
  }

  private Document<Table> read(String name) {
    return documents.read(Paths.of(Paths.TABLES, Names.table(name)), Table.class);
  }
}
