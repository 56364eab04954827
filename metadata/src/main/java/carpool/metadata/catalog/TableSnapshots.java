package carpool.metadata.catalog;

import carpool.metadata.BlobReferences;
import carpool.metadata.client.Document;
import carpool.metadata.client.DocumentFolder;
import carpool.metadata.client.Documents;
import carpool.metadata.client.Session;
import carpool.metadata.client.Transaction;
import carpool.metadata.common.Names;
import carpool.metadata.common.UserError;
import carpool.metadata.common.ZnodePaths;
import carpool.metadata.jobs.ApplicationSpec;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.JobStore;
import carpool.metadata.jobs.JobTag;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * Lets the jobs of a night read the tables as they were when the night was submitted.
 *
 * <p>Snapshots are copied on write. Submitting a night stores nothing. The first change to a table
 * afterwards saves the old table for that night, in the same transaction. {@link BlobReferences}
 * lists the saved chunks, so they are kept, repaired and moved like any others. See
 * journal/snapshots.md. Thread-safe.
 */
public final class TableSnapshots {
  private static final Duration AFTERLIFE = Duration.ofDays(1);

  private final Session session;
  private final Documents documents;
  private final JobStore jobs;
  private final DocumentFolder<Table> tables;
  private final DocumentFolder<TableSnapshot> saved;

  public TableSnapshots(
      Session session, Documents documents, JobStore jobs, DocumentFolder<Table> tables) {
    this.session = session;
    this.documents = documents;
    this.jobs = jobs;
    this.tables = tables;
    saved = new DocumentFolder<>(session, documents, ZnodePaths.SNAPSHOTS, TableSnapshot.class);
  }

  /** Reflects every change that was confirmed before this call. */
  public CatalogView read() {
    session.barrier();
    // In this order: a table that changes in between is then found among the snapshots.
    List<Table> latest = tables.all().stream().map(Document::value).toList();
    return new CatalogView(latest, all().stream().map(Document::value).toList(), jobs);
  }

  /**
   * The table as the programs that this one needs have read it, where they kept an earlier night's
   * tables. A version that has not changed since is left out.
   */
  public List<Table> earlierVersionsBehind(JobRecord program, String name) {
    session.barrier();
    Map<String, Writers> seen = writersSeenByNight(program, Writers.of(program, jobs));
    seen.remove(program.snapshotNight());
    return all().stream()
        .map(Document::value)
        .filter(it -> it.name().equals(name) && seen.containsKey(it.night()))
        .flatMap(it -> it.withWritesOf(seen.get(it.night())).stream())
        .toList();
  }

  /**
   * Deletes the snapshots that no job can read any more, so that their chunks are collected. Rows
   * that a complete program read and replaced stay for its reference, for a day at most.
   *
   * @param spareBytes the room that all copies of such rows may take
   */
  public void releaseUnused(long spareBytes) {
    List<Document<TableSnapshot>> all = all();
    if (all.isEmpty()) {
      return;
    }
    session.barrier();
    Set<String> inUse = nightsInUse();
    long room = spareBytes;
    for (Document<TableSnapshot> snapshot : all) {
      if (!inUse.contains(snapshot.value().night())) {
        Optional<TableSnapshot> wanted = forReferences(snapshot.value());
        long bytes = wanted.map(it -> bytesOnDisks(it.atSubmission())).orElse(0L);
        if (bytes == 0 || bytes > room) {
          documents.transact(null, transaction -> erase(transaction, snapshot.path()));
        } else {
          room -= bytes;
          if (snapshot.value().afterlife() == null) {
            documents.transact(null, transaction -> beginAfterlife(transaction, snapshot.path()));
          }
        }
      }
    }
  }

  /** Whoever removes rows from the table later may mean to erase the replaced ones too. */
  private Optional<TableSnapshot> forReferences(TableSnapshot snapshot) {
    TableSnapshot.Afterlife afterlife = snapshot.afterlife();
    String night = afterlife == null ? snapshot.night() : afterlife.night();
    List<String> writers =
        afterlife == null
            ? snapshot.writes().stream().map(TableSnapshot.Write::job).distinct().toList()
            : afterlife.programs();
    long oldestMillis = System.currentTimeMillis() - AFTERLIFE.toMillis();
    List<JobRecord> programs =
        jobs.briefRecords(writers).stream()
            .filter(it -> it.state() == JobRecord.State.COMPLETE && it.decisions() != null)
            .filter(it -> night.equals(it.snapshotNight()) && it.startedAtMillis() > oldestMillis)
            .toList();
    return tables.all().stream()
        .map(Document::value)
        .filter(latest -> !programs.isEmpty() && latest.name().equals(snapshot.name()))
        .filter(
            latest ->
                afterlife == null || latest.segmentIds().containsAll(afterlife.laterSegments()))
        .findAny()
        .map(latest -> afterlife == null ? snapshot.forReferencesOf(programs, latest) : snapshot);
  }

  private Optional<?> beginAfterlife(Transaction transaction, String path) {
    Document<TableSnapshot> current = documents.read(path, TableSnapshot.class);
    return current.optional().flatMap(this::forReferences).map(it -> transaction.put(current, it));
  }

  private static long bytesOnDisks(Table table) {
    return table.chunks().stream().mapToLong(it -> it.bytes() * it.holders().size()).sum();
  }

  /** To see all chunks that must be kept, call this after reading the latest tables. */
  public List<Document<TableSnapshot>> all() {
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
    transaction.add(session.check(ZnodePaths.NIGHTS, session.stat(ZnodePaths.NIGHTS).getVersion()));
    String name = ZnodePaths.nameOf(before.path());
    boolean isCache = name.startsWith(Names.CACHED_FILES_PREFIX);
    Writers withNeeds = writer.map(it -> Writers.of(it, jobs)).orElse(Writers.NONE);
    Map<String, Writers> binding =
        writer
            .filter(it -> !ApplicationSpec.isServer(it.job()))
            .map(it -> writersSeenByNight(it, withNeeds))
            .orElse(Map.of());
    for (String night : nightsInUse()) {
      Document<TableSnapshot> current = find(night, name);
      TableSnapshot old =
          current.optional().orElse(new TableSnapshot(night, name, before.value(), List.of()));
      Writers seen = binding.get(night);
      Set<String> dropped =
          seen == null || isCache ? Set.of() : old.droppedUnder(seen, before.value());
      if (seen != null) {
        if (before.value() != null) {
          requireRemovesOnly(old.segmentsKnownTo(seen), before.value(), change.after());
        }
        boolean createsIt = before.value() == null && change.after() != null;
        if (createsIt && (!dropped.isEmpty() || old.wasLeftWithDroppedRows(seen))
            || !dropped.isEmpty() && couldBringRowsBack(writer.get(), before.value(), change)) {
          throw Overwrite.rowsWereDropped(name);
        }
      }
      TableSnapshot next =
          writer.map(it -> old.withWrite(it, withNeeds, change, dropped)).orElse(old);
      if (!next.equals(current.value())) {
        transaction.put(current, next);
      }
    }
    if (binding.size() > 1 && !isCache) {
      KeptReadsGuard.check(jobs, writer.get(), name, before.value(), change.after());
    }
  }

  /** For each night behind a program, whose writes the jobs that read its tables have seen. */
  private Map<String, Writers> writersSeenByNight(JobRecord record, Writers withNeeds) {
    Map<String, Writers> seen = new HashMap<>(Map.of(record.snapshotNight(), withNeeds));
    nightsBehind(record)
        .forEach(
            (job, night) -> {
              if (!night.equals(record.snapshotNight())) {
                seen.put(night, seen.getOrDefault(night, withNeeds).asNeededBy(job, night, jobs));
              }
            });
    return seen;
  }

  /**
   * The nights whose tables a job's writes may be made from, by the job that read them. A program
   * has more than its own if its night was run again while a program that it needs was running,
   * since that one kept its tables.
   */
  private Map<String, String> nightsBehind(JobRecord record) {
    String name = record.job().name();
    Map<String, String> nights = new HashMap<>(Map.of(name, record.snapshotNight()));
    if (record.job().isProgram()) {
      record.neededRuns().forEach((job, run) -> nights.put(job, run.snapshotNight()));
      jobs.briefRecords(List.copyOf(Writers.withNeeds(name, jobs)))
          .forEach(needed -> nights.putIfAbsent(needed.job().name(), needed.snapshotNight()));
    }
    return nights;
  }

  /**
   * Once others have dropped rows that the night still reads, a program may not replace, empty or
   * drop the table: its next statement could fill it from a copy, and it is better stopped while
   * the table is whole. It may drop a table that is gone already, and rename one before it has
   * written anything. Neither destroys a row, but it may not put another table in that place.
   */
  private static boolean couldBringRowsBack(JobRecord writer, Table before, TableChange change) {
    boolean isHarmless =
        before == null || change.keepsRowsElsewhere() && writer.program().writes().isEmpty();
    return !change.isPartial() && !isHarmless;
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
        .orElseGet(
            () ->
                Document.absent(ZnodePaths.of(ZnodePaths.SNAPSHOTS, UUID.randomUUID().toString())));
  }

  /** A Spark Connect server is tagged as finished, since notebooks read the latest tables. */
  private Set<String> nightsInUse() {
    List<String> unfinished =
        session.children(ZnodePaths.TAGS).stream()
            .map(JobTag::parse)
            .filter(tag -> !tag.finished())
            .map(JobTag::job)
            .toList();
    return jobs.briefRecords(unfinished).stream()
        .flatMap(record -> nightsBehind(record).values().stream())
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
