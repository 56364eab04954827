package carpool.pool;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Lets the jobs of a night read the tables as they were when the night was submitted.
 *
 * <p>Snapshots are copied on write. Submitting a night stores nothing. The first change to a table
 * afterwards saves the old table for that night, in the same transaction. {@link Holdings} lists
 * the saved chunks, so they are kept, repaired and moved like any others. See journal/snapshots.md.
 * Thread-safe.
 */
public final class TableSnapshots {
  private final Session session;
  private final Documents documents;
  private final JobStore jobs;
  private final Folder<Table> tables;
  private final Folder<TableSnapshot> saved;

  TableSnapshots(Session session, Documents documents, JobStore jobs, Folder<Table> tables) {
    this.session = session;
    this.documents = documents;
    this.jobs = jobs;
    this.tables = tables;
    saved = new Folder<>(session, documents, Paths.SNAPSHOTS, TableSnapshot.class);
  }

  /** Reflects every change that was confirmed before this call. */
  public CatalogView read() {
    session.barrier();
    // In this order: a table that changes in between is then found among the snapshots.
    List<Table> latest = tables.all().stream().map(Document::value).toList();
    return new CatalogView(latest, all().stream().map(Document::value).toList(), jobs);
  }

  /** Deletes the snapshots that no job can read any more, so that their chunks are collected. */
  public void releaseUnused() {
    List<Document<TableSnapshot>> all = all();
    if (all.isEmpty()) {
      return;
    }
    session.barrier();
    Set<String> inUse = nightsInUse();
    for (Document<TableSnapshot> snapshot : all) {
      if (!inUse.contains(snapshot.value().night())) {
        documents.transact(null, transaction -> erase(transaction, snapshot.path()));
      }
    }
  }

  /** To see all chunks that must be kept, call this after reading the latest tables. */
  List<Document<TableSnapshot>> all() {
    return saved.all();
  }

  /**
   * Must be part of every transaction that changes which rows a table has.
   *
   * @param before the table's document, as that transaction read it
   * @param writer the program that changes it, if one does
   * @throws UserError if that program would remove rows that are not its night's to remove
   */
  void preserve(
      Transaction transaction,
      Document<Table> before,
      TableChange change,
      Optional<JobRecord> writer) {
    // If a night is submitted from here on, the transaction is repeated and sees it.
    transaction.add(session.check(Paths.NIGHTS, session.stat(Paths.NIGHTS).getVersion()));
    String name = Paths.nameOf(before.path());
    Set<String> withNeeds =
        writer.map(it -> CatalogView.withNeeds(it.job(), jobs)).orElse(Set.of());
    Set<String> binding =
        writer.filter(it -> !ApplicationSpec.isServer(it.job())).stream()
            .flatMap(this::nightsBehind)
            .collect(Collectors.toSet());
    for (String night : nightsInUse()) {
      Document<TableSnapshot> current = find(night, name);
      TableSnapshot old =
          current.optional().orElse(new TableSnapshot(night, name, before.value(), List.of()));
      if (before.value() != null && binding.contains(night)) {
        requireRemovesOnly(old.segmentsKnownTo(withNeeds), before.value(), change.after());
      }
      TableSnapshot next =
          writer.map(it -> old.withWrite(it.job().name(), withNeeds, change)).orElse(old);
      if (!next.equals(current.value())) {
        transaction.put(current, next);
      }
    }
  }

  /**
   * The nights whose tables a job's writes may be made from. A program has more than its own if its
   * night was run again while a program that it needs was running, since that one kept its tables.
   */
  private Stream<String> nightsBehind(JobRecord record) {
    if (!record.job().isProgram()) {
      return Stream.of(record.snapshotNight());
    }
    // A brief record leaves out what its job needs.
    Job job = jobs.read(record.job().name()).text().optional().orElse(record.job());
    List<String> names = List.copyOf(CatalogView.withNeeds(job, jobs));
    return jobs.briefRecords(names).stream().map(JobRecord::snapshotNight);
  }

  /**
   * A program's new rows may be made from the table as its night reads it, even if another job did
   * the reading. So it must not remove rows that others have added since.
   */
  private static void requireRemovesOnly(Set<String> known, Table before, Table afterOrNull) {
    Set<String> staying = afterOrNull == null ? Set.of() : afterOrNull.segmentIds();
    if (!staying.containsAll(before.withoutSegments(known).segmentIds())) {
      throw new UserError(
          ("rows were added to %s after this night was submitted, so this change would lose them."
                  + " Run the night again. If one of its own jobs added them, let this job need"
                  + " that one")
              .formatted(before.name()));
    }
  }

  /** A new snapshot gets a path that was never used, as {@link Documents#erase} requires. */
  private Document<TableSnapshot> find(String night, String name) {
    return all().stream()
        .filter(it -> it.value().night().equals(night) && it.value().name().equals(name))
        .findAny()
        .orElseGet(() -> Document.absent(Paths.of(Paths.SNAPSHOTS, UUID.randomUUID().toString())));
  }

  /** A Spark Connect server is tagged as finished, since notebooks read the latest tables. */
  private Set<String> nightsInUse() {
    List<String> unfinished =
        session.children(Paths.TAGS).stream()
            .map(JobTag::parse)
            .filter(tag -> !tag.finished())
            .map(JobTag::job)
            .toList();
    return jobs.briefRecords(unfinished).stream()
        .flatMap(this::nightsBehind)
        .collect(Collectors.toSet());
  }

  private Void erase(Transaction transaction, String path) {
    Document<TableSnapshot> snapshot = documents.read(path, TableSnapshot.class);
    if (snapshot.version() >= 0) {
      documents.eraseUnchanged(transaction, snapshot);
    }
    return null;
  }
}
