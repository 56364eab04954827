package carpool.metadata.catalog;

import carpool.metadata.catalog.LoadHistory.Kept;
import carpool.metadata.catalog.LoadHistory.SeenFile;
import carpool.metadata.client.Document;
import carpool.metadata.client.DocumentFolder;
import carpool.metadata.client.Documents;
import carpool.metadata.client.Session;
import carpool.metadata.client.Transaction;
import carpool.metadata.client.Watches;
import carpool.metadata.common.Names;
import carpool.metadata.common.Subscription;
import carpool.metadata.common.UserError;
import carpool.metadata.common.ZnodePaths;
import carpool.metadata.jobs.FencingToken;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.JobStore;
import carpool.metadata.jobs.ProgramTry;
import carpool.metadata.jobs.WriteLog.Write;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** The tables. Names ignore case. Every method is atomic and linearizable. */
public final class Catalog {
  private final Session session;
  private final Documents documents;
  private final Watches watches;
  private final DocumentFolder<Table> tables;
  private final TableSnapshots snapshots;
  private final JobStore jobs;
  private final FencingToken mandate;

  /** Null unless appends and overwrites wait for a batch's commit. */
  private final CatalogBatch batch;

  /**
   * @param mandate null for a client's catalog
   */
  public Catalog(
      Session session,
      Documents documents,
      Watches watches,
      DocumentFolder<Table> tables,
      TableSnapshots snapshots,
      JobStore jobs,
      FencingToken mandate,
      CatalogBatch batch) {
    this.batch = batch;
    this.session = session;
    this.documents = documents;
    this.watches = watches;
    this.tables = tables;
    this.snapshots = snapshots;
    this.jobs = jobs;
    this.mandate = mandate;
  }

  /**
   * The same tables, for a program. Each change is also entered in the job's log of writes. Once
   * its mandate has ended, a change throws {@link UserError}, and is not applied. A change also
   * throws {@link UserError} if it would remove rows that were added after the night's submission,
   * unless this job or one that it needs added them.
   */
  public Catalog under(FencingToken mandate) {
    return new Catalog(session, documents, watches, tables, snapshots, jobs, mandate, null);
  }

  Catalog writingTo(CatalogBatch batch) {
    return new Catalog(session, documents, watches, tables, snapshots, jobs, mandate, batch);
  }

  /** Empty also for a name that no table can have. */
  public Optional<Table> table(String name) {
    if (!Names.isTable(name)) {
      return Optional.empty();
    }
    session.barrier();
    return read(name).optional().map(table -> batch == null ? table : batch.withWrites(table));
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
    Subscription ofTables = watches.on(ZnodePaths.TABLES).subscribe(listener);
    Subscription ofSnapshots = watches.on(ZnodePaths.SNAPSHOTS).subscribe(listener);
    Subscription ofLeases = watches.on(ZnodePaths.LEASES).subscribe(listener);
    return () -> {
      ofTables.close();
      ofSnapshots.close();
      ofLeases.close();
    };
  }

  /** Names those that are held now. */
  public List<String> leases() {
    session.barrier();
    return session.children(ZnodePaths.LEASES);
  }

  /** Take one before storing any chunk, and commit with it. */
  public Lease lease() {
    return new Lease(session, documents);
  }

  /**
   * A lease that outlasts this client's session, for a catalog {@link #under} a try. It ends when
   * it is closed, or by {@link #endLeasesOfEndedTries}.
   */
  public Lease leaseOfTry() {
    return new Lease(session, documents, mandate);
  }

  /** Such a try can commit nothing any more. */
  public void endLeasesOfEndedTries() {
    for (String path : session.children(ZnodePaths.LEASES)) {
      Optional<FencingToken> holder = Lease.tryThatHolds(path);
      if (holder.isPresent()
          && !new ProgramTry(session, documents, jobs, holder.get()).isCurrent()) {
        documents.transact(
            null,
            transaction -> {
              if (session.stat(path) != null) {
                transaction.add(session.delete(path, -1));
              }
              return null;
            });
      }
    }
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
          return replace(transaction, table);
        });
  }

  /**
   * {@link #commit(Table, Lease)} of rows that may have been made from the table's own.
   *
   * @throws UserError if the table is no longer as the writer saw it
   */
  public void commit(Table table, Overwrite overwrite, Lease lease) {
    commitOrDefer(
        table,
        (current, rows) -> {
          overwrite.require(current.optional(), rows);
          String id = overwrite.makesNewTable() ? newId(current) : idOf(current);
          return TableChange.whole(succeeding(current, rows.withId(id), overwrite.kept()));
        },
        lease::guard);
  }

  /** Whether appends and overwrites wait for the commit of a {@link CatalogBatch}. */
  public boolean defersWrites() {
    return batch != null;
  }

  private void commitOrDefer(
      Table rows,
      BiFunction<Document<Table>, Table, TableChange> change,
      Consumer<Transaction> guard) {
    CatalogBatch.Write write = new CatalogBatch.Write(rows, change);
    if (batch == null) {
      commit(Map.of(rows.name(), write.step()), guard);
    } else {
      session.barrier();
      batch.add(read(rows.name()), write);
    }
  }

  void commit(Map<String, CatalogBatch.Step> stepsByTable, Consumer<Transaction> guard) {
    session.barrier();
    transact(
        transaction -> {
          guard.accept(transaction);
          stepsByTable.forEach(
              (name, step) -> {
                Document<Table> current = read(name);
                write(transaction, current, step.apply(current));
              });
          return null;
        });
  }

  /** Creates the table or replaces it. Its chunks must be synced on their holders. */
  public void commit(Table table) {
    transact(transaction -> replace(transaction, table));
  }

  /**
   * Adds a segment at the table's end, or creates the table.
   *
   * @throws UserError if the table has another schema, or has had any of the segment's files
   */
  public void append(String name, String schemaJson, Segment segment) {
    Table addition = new Table(name, schemaJson, List.of(segment));
    append(addition, ReplacedSegments.NONE, AppendCondition.NONE, transaction -> {});
  }

  /**
   * Adds the segments of {@code addition} to the table of its name, or creates that table as {@code
   * addition} defines it. It throws like {@link #append(String, String, Segment)}, and applies only
   * while the lease is held.
   */
  public void append(Table addition, Lease lease) {
    append(addition, ReplacedSegments.NONE, lease);
  }

  /**
   * An {@link #append(Table, Lease)} of rows that take the place of some of the table's.
   *
   * @throws UserError also if the table has lost a segment that is to be replaced
   */
  public void append(Table addition, ReplacedSegments replaced, Lease lease) {
    append(addition, replaced, AppendCondition.NONE, lease);
  }

  /** The same, only if the table meets a condition at the moment of the commit. */
  public void append(
      Table addition, ReplacedSegments replaced, AppendCondition condition, Lease lease) {
    append(addition, replaced, condition, lease::guard);
  }

  private void append(
      Table addition,
      ReplacedSegments replaced,
      AppendCondition condition,
      Consumer<Transaction> guard) {
    commitOrDefer(
        addition,
        (current, rows) -> {
          condition.require(current.optional());
          return appended(current, rows, replaced);
        },
        guard);
  }

  int append(Transaction transaction, Table addition, AppendCondition condition) {
    Document<Table> current = read(addition.name());
    condition.require(current.optional());
    return write(transaction, current, appended(current, addition, ReplacedSegments.NONE));
  }

  private static TableChange appended(
      Document<Table> current, Table addition, ReplacedSegments replaced) {
    Table table =
        current
            .optional()
            .orElse(
                addition
                    .withSegments(List.of())
                    .withHistory(LoadHistory.EMPTY)
                    .withId(newId(current)));
    if (!table.schemaJson().equals(addition.schemaJson())) {
      throw new UserError(
          "table "
              + table.name()
              + " has other columns: append the same ones, or replace it by loading"
              + " without --append");
    }
    if (replaced.all().isEmpty()) {
      requireNewFiles(table, addition);
    }
    if (!table.segmentIds().containsAll(replaced.stored())) {
      throw new UserError(
          "part of %s was dropped or overwritten meanwhile: run this again"
              .formatted(table.name()));
    }
    LoadHistory history = table.history().withLoadsOf(table.segmentsIn(replaced.stored()));
    Table after =
        table.withoutSegments(replaced.stored()).withHistory(history).followedBy(addition);
    return TableChange.partial(after, addition, replaced.all());
  }

  /**
   * Two loads that overlap have both found that the table lacks a file. In a partition folder that
   * goes for any version of the file, unless the user has promised that one name brings new rows
   * each day, as it may elsewhere.
   */
  private static void requireNewFiles(Table table, Table addition) {
    Set<Long> incoming = addition.loadedStamps();
    boolean overlaps = !Collections.disjoint(table.loadedStamps(), incoming);
    boolean reusesNames = addition.history().conventions().trust().contains(Trust.NEW_ROWS);
    Set<Long> inPartitions = new HashSet<>();
    addition
        .loadedFolders()
        .filter(folder -> !folder.path().isEmpty() && !reusesNames)
        .forEach(folder -> inPartitions.addAll(folder.fileStamps()));
    for (LoadHistory.Root root : addition.history().roots()) {
      List<SeenFile> files =
          root.files().stream().filter(file -> inPartitions.contains(file.stamp())).toList();
      if (!files.isEmpty()) {
        Map<Long, List<SeenFile>> known = table.history().filesIn(root);
        overlaps |= files.stream().anyMatch(file -> known.containsKey(file.path()));
      }
    }
    if (overlaps) {
      throw AppendCondition.overtaken(table.name());
    }
  }

  /**
   * Changes a table's rows in one step, while the lease is held.
   *
   * @param seen the table as the caller has read it
   * @param change is given the latest version of that table. It may run several times.
   * @throws UserError if the table has been dropped, renamed or redefined since
   */
  public void edit(Table seen, UnaryOperator<Table> change, Lease lease) {
    CatalogBatch.Step step =
        current -> TableChange.whole(change.apply(seen.requireSameAs(current.optional())));
    commit(Map.of(seen.name(), step), lease::guard);
  }

  /**
   * Drops some of a table's segments, and forgets their loads, so that those can be repeated. Does
   * nothing if it is gone.
   *
   * @param change may run several times
   */
  public void changeSegments(String name, UnaryOperator<List<Segment>> change) {
    change(name, table -> table.withSegments(change.apply(table.segments())).withSeen(List.of()));
  }

  /** Drops these segments for good: neither an append nor a shard will bring their rows back. */
  public void expireSegments(String name, Set<String> ids) {
    change(
        name,
        table -> {
          requireSegments(table.segments(), ids);
          List<Segment> expired = table.segmentsIn(ids);
          return table
              .withoutSegments(ids)
              .withHistory(table.history().withFilesOf(expired).withLoadsOf(expired));
        });
  }

  /**
   * Refuses a drop of segments if one has gone since they were chosen. Its rows may now be in
   * another, which a sync, a drop of partitions or an overwrite has made of it.
   */
  public static void requireSegments(List<Segment> all, Set<String> ids) {
    if (!all.stream().map(Segment::id).toList().containsAll(ids)) {
      throw new UserError(
          "another command has just changed those rows, so nothing was dropped: run this again");
    }
  }

  /** Notes where the table's files have been seen, so that they need not be read again. */
  public void rememberFiles(String name, List<LoadHistory.Root> seen) {
    note(name, table -> table.withSeen(seen));
  }

  /** Replaces what the user has promised about the table's source. */
  public void rememberTrust(String name, List<Trust> trust) {
    note(
        name,
        table ->
            table.withHistory(
                table.history().withConventions(table.history().conventions().withTrust(trust))));
  }

  /** No rows change, so no night needs a snapshot. */
  private void note(String name, UnaryOperator<Table> change) {
    transact(
        transaction -> {
          Document<Table> current = read(name);
          return current.optional().map(table -> transaction.put(current, change.apply(table)));
        });
  }

  private void change(String name, UnaryOperator<Table> change) {
    transact(
        transaction -> {
          Document<Table> current = read(name);
          return current
              .optional()
              .map(change)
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
          Table seen = asTheWriterReadsIt(old.value());
          write(transaction, old, TableChange.RENAMED_AWAY);
          seen.requireSameAs(old.optional());
          return write(
              transaction, vacant, TableChange.whole(renamed(old.value(), to), renamed(seen, to)));
        },
        transaction -> List.of(CatalogWrites.rename(Names.table(from), Names.table(to))));
  }

  private static Table renamed(Table table, String name) {
    TableDefinition definition = LegacyTables.renamed(table.definition());
    return new Table(
        name, table.schemaJson(), definition, table.segments(), table.id(), table.history());
  }

  private Table asTheWriterReadsIt(Table latest) {
    return writer().stream()
        .flatMap(record -> snapshots.read().tablesFor(record).stream())
        .filter(table -> table.name().equals(latest.name()))
        .findAny()
        .orElse(latest);
  }

  private Optional<JobRecord> writer() {
    return Optional.ofNullable(mandate).map(it -> jobs.read(it.job()).record());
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

  int replace(Transaction transaction, Table table) {
    Document<Table> current = read(table.name());
    return replace(
        transaction, current, succeeding(current, table.withId(idOf(current)), Kept.LOAD_IDS));
  }

  /**
   * The table that takes the place of all the rows of another, with what is kept of its history.
   */
  private static Table succeeding(Document<Table> current, Table next, Kept kept) {
    LoadHistory history =
        current.optional().map(Table::historyWithAllLoads).orElse(LoadHistory.EMPTY);
    return next.withHistory(history.keeping(kept).withNotesOf(next.history()))
        .withSeen(next.history().roots());
  }

  private static String idOf(Document<Table> current) {
    return current.optional().map(Table::id).orElseGet(() -> newId(current));
  }

  /** A document's versions never repeat, even if its table is dropped, so neither do these ids. */
  private static String newId(Document<Table> current) {
    String name = ZnodePaths.nameOf(current.path());
    return current.version() < 0 ? name : name + "@" + current.version();
  }

  private int replace(Transaction transaction, Document<Table> current, Table nextOrNull) {
    return write(transaction, current, TableChange.whole(nextOrNull));
  }

  /** Every change to a table goes through here, so that unfinished nights keep their snapshots. */
  private int write(Transaction transaction, Document<Table> current, TableChange change) {
    snapshots.preserve(transaction, current, change, writer());
    Table nextOrNull = change.after();
    if (nextOrNull == null) {
      return transaction.remove(current);
    }
    // An earlier table of a batch has written that document. A batch creates no table.
    boolean hasDatabases =
        transaction.written().stream().anyMatch(it -> it.path().equals(ZnodePaths.DATABASES));
    Names.databaseOf(nextOrNull.name())
        .filter(database -> !hasDatabases)
        .ifPresent(database -> changeDatabases(transaction, all -> all.with(database, Map.of())));
    return transaction.put(current, nextOrNull);
  }

  /** The properties of each database but the default one, by its name. */
  public Map<String, Map<String, String>> databases() {
    session.barrier();
    return readDatabases().optional().orElse(Databases.NONE).properties();
  }

  /** Does nothing if the database exists. A table that is stored in one creates it too. */
  public void createDatabase(String name, Map<String, String> properties) {
    transact(
        transaction ->
            changeDatabases(transaction, all -> all.with(Names.database(name), properties)));
  }

  /**
   * Drops the database and all its tables in one step.
   *
   * @throws UserError if it has tables, unless {@code cascade} is true
   */
  public void dropDatabase(String name, boolean cascade) {
    String database = Names.database(name);
    transact(
        transaction -> {
          // Storing a table in a database writes this document, so none can be added unseen.
          boolean existed = changeDatabases(transaction, all -> all.without(database));
          for (Table table : tables()) {
            if (Names.databaseOf(table.name()).equals(Optional.of(database))) {
              if (!cascade) {
                throw new UserError("database " + database + " has tables: add CASCADE");
              }
              replace(transaction, read(table.name()), null);
            }
          }
          return existed;
        });
  }

  private boolean changeDatabases(Transaction transaction, UnaryOperator<Databases> change) {
    Document<Databases> current = readDatabases();
    Databases before = current.optional().orElse(Databases.NONE);
    Databases after = change.apply(before);
    transaction.put(current, after);
    return !after.equals(before);
  }

  private Document<Databases> readDatabases() {
    return documents.read(ZnodePaths.DATABASES, Databases.class);
  }

  private <R> R transact(Function<Transaction, R> change) {
    return transact(change, transaction -> CatalogWrites.of(transaction, documents));
  }

  /**
   * @param describe gives the entries for a program's log of writes, once the change has been made
   */
  private <R> R transact(
      Function<Transaction, R> change, Function<Transaction, List<Write>> describe) {
    if (mandate == null) {
      return documents.transactAndConfirm(null, change);
    }
    return documents.transactAndConfirm(
        null,
        transaction -> {
          session.barrier();
          R result = change.apply(transaction);
          new ProgramTry(session, documents, jobs, mandate)
              .record(transaction, describe.apply(transaction));
          return result;
        });
  }

  private Document<Table> read(String name) {
    return documents.read(ZnodePaths.of(ZnodePaths.TABLES, Names.table(name)), Table.class);
  }
}
