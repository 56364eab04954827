package carpool.metadata;

import carpool.coding.Layout;
import carpool.metadata.catalog.Segment;
import carpool.metadata.catalog.Table;
import carpool.metadata.catalog.TableSnapshot;
import carpool.metadata.catalog.TableSnapshots;
import carpool.metadata.client.Document;
import carpool.metadata.client.DocumentFolder;
import carpool.metadata.client.Documents;
import carpool.metadata.client.Session;
import carpool.metadata.client.Transaction;
import carpool.metadata.common.ZnodePaths;
import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.JobStore;
import carpool.metadata.jobs.JobTag;
import carpool.metadata.jobs.KeptOutput;
import carpool.metadata.jobs.Output;
import carpool.metadata.spec.StoredFile;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Every file that a table, a night's snapshot of one, a stored shard, a job or a job's output
 * refers to, the output that a queued or failed job kept included. A blob appears once for each
 * reference, each with holders of its own.
 */
public final class BlobReferences {
  private final Session session;
  private final Documents documents;
  private final JobStore store;
  private final DocumentFolder<Table> tables;
  private final DocumentFolder<Table> shards;
  private final TableSnapshots snapshots;
  private final DocumentFolder<KeptOutput> outputs;
  private final DocumentFolder<Job> texts;
  private List<JobTag> tags;
  private long tagsZxid = -1;
  private List<Document<Table>> storedShards;
  private long shardsZxid = -1;

  BlobReferences(
      Session session,
      Documents documents,
      JobStore store,
      DocumentFolder<Table> tables,
      TableSnapshots snapshots) {
    this.session = session;
    this.documents = documents;
    this.store = store;
    this.tables = tables;
    this.snapshots = snapshots;
    shards = new DocumentFolder<>(session, documents, ZnodePaths.SHARDS, Table.class);
    outputs = new DocumentFolder<>(session, documents, ZnodePaths.OUTPUTS, KeptOutput.class);
    texts = new DocumentFolder<>(session, documents, ZnodePaths.TEXTS, Job.class);
  }

  /** Reflects all that was confirmed before this call, and fetches only what changed. */
  public Inventory inventory() {
    session.barrier();
    Set<String> leases = Set.copyOf(session.children(ZnodePaths.LEASES));
    return new Inventory(
        leases,
        unfinished(tags()),
        storedTables(),
        outputs.all().stream().flatMap(kept -> kept.value().output().files().stream()).toList(),
        jobsWithBlobs().stream().flatMap(job -> job.blobs().stream()).toList());
  }

  /**
   * As {@link #inventory}, but with the outputs and files of only those jobs that have a blob on
   * the node. Hundreds of nodes read this during a night, and each is concerned with a job or two.
   */
  public Inventory inventoryOf(int node) {
    session.barrier();
    Set<String> leases = Set.copyOf(session.children(ZnodePaths.LEASES));
    List<JobTag> all = tags();
    List<String> names = all.stream().filter(t -> t.holders().get(node)).map(JobTag::job).toList();
    List<StoredFile> written = new ArrayList<>();
    List<StoredFile> shipped = new ArrayList<>();
    for (JobStore.Entry entry : store.read(names)) {
      entry.output().optional().ifPresent(kept -> written.addAll(kept.output().files()));
      entry.text().optional().ifPresent(job -> shipped.addAll(job.blobs()));
    }
    return new Inventory(leases, unfinished(all), storedTables(), written, shipped);
  }

  /**
   * The latest tables and the stored shards, and then the older versions that nights still read.
   * Linearizable.
   */
  public List<Table> tables() {
    session.barrier();
    return storedTables();
  }

  private List<Table> storedTables() {
    List<Table> all = new ArrayList<>();
    shardsAndTables().forEach(table -> all.add(table.value()));
    snapshots.all().forEach(snapshot -> snapshot.value().tables().forEach(all::add));
    return all;
  }

  /**
   * A change to a shard also raises the version of the tables' folder, so polling both takes one
   * request. The tables are read last, or a shard that moves into its table could be missed.
   */
  private synchronized List<Document<Table>> shardsAndTables() {
    List<Document<Table>> latest = tables.all();
    long zxid = tables.knownZxid();
    if (zxid != shardsZxid) {
      storedShards = shards.all();
      shardsZxid = zxid;
      latest = tables.all();
    }
    return Stream.concat(latest.stream(), storedShards.stream()).toList();
  }

  /** It may be a moment out of date. */
  public Set<String> unfinishedJobs() {
    return unfinished(tags());
  }

  private static Set<String> unfinished(List<JobTag> tags) {
    return tags.stream()
        .filter(tag -> !tag.finished())
        .map(JobTag::job)
        .collect(Collectors.toSet());
  }

  private synchronized List<JobTag> tags() {
    long zxid = session.stat(ZnodePaths.TAGS).getPzxid();
    if (zxid != tagsZxid) {
      tags = session.children(ZnodePaths.TAGS).stream().map(JobTag::parse).toList();
      tagsZxid = zxid;
    }
    return tags;
  }

  /**
   * Reflects every commit that was confirmed before this call. Fetches only the tables and outputs
   * that changed, so it is cheap to poll.
   */
  public List<BlobReference> all() {
    session.barrier();
    List<BlobReference> all = new ArrayList<>();
    for (Document<Table> table : shardsAndTables()) {
      String owner = "table " + table.value().name();
      table.value().chunks().forEach(chunk -> all.add(new BlobReference(owner, chunk, false)));
    }
    for (Document<TableSnapshot> saved : snapshots.all()) {
      TableSnapshot snapshot = saved.value();
      String owner = "table %s as night %s reads it".formatted(snapshot.name(), snapshot.night());
      chunksOf(snapshot).forEach(chunk -> all.add(new BlobReference(owner, chunk, false)));
    }
    for (Document<KeptOutput> kept : outputs.all()) {
      String owner = "job " + ZnodePaths.nameOf(kept.path());
      kept.value().output().files().forEach(file -> all.add(new BlobReference(owner, file, false)));
    }
    for (Job job : jobsWithBlobs()) {
      job.blobs().forEach(file -> all.add(new BlobReference("job " + job.name(), file, true)));
    }
    return all;
  }

  /**
   * Gives other holders to the references that have the digest and the holders of {@code expected}.
   * Returns whether any changed.
   */
  public boolean replaceHolders(StoredFile expected, List<Integer> holders) {
    return replaceHolders(
            file ->
                file.digest().equals(expected.digest()) && file.holders().equals(expected.holders())
                    ? holders
                    : file.holders())
        > 0;
  }

  /**
   * Gives each file the holders that {@code change} returns for it, atomically for each table and
   * output. Each call passes over all files, and rewrites the pages that have changed, so change
   * many neighbours at once.
   *
   * @param change may run several times for a file; its last result counts
   * @return how many references changed
   */
  public int replaceHolders(Function<StoredFile, List<Integer>> change) {
    session.barrier();
    int changed = 0;
    for (DocumentFolder<Table> folder : List.of(shards, tables)) {
      for (Document<Table> table : folder.all()) {
        if (countChanges(chunksOf(table.value()), change) > 0) {
          changed += documents.transact(null, t -> changeTable(t, table.path(), change));
        }
      }
    }
    for (Document<TableSnapshot> saved : snapshots.all()) {
      if (countChanges(chunksOf(saved.value()), change) > 0) {
        changed += documents.transact(null, t -> changeSnapshot(t, saved.path(), change));
      }
    }
    for (Document<KeptOutput> kept : outputs.all()) {
      if (countChanges(kept.value().output().files(), change) > 0) {
        changed +=
            documents.transact(null, t -> changeOutput(t, ZnodePaths.nameOf(kept.path()), change));
      }
    }
    for (Job job : jobsWithBlobs()) {
      if (countChanges(job.blobs(), change) > 0) {
        changed += documents.transact(null, t -> changeShipped(t, job.name(), change));
      }
    }
    return changed;
  }

  /**
   * Gives each segment the layouts that {@code change} returns for it, in the tables and in their
   * snapshots.
   *
   * @param change may run several times for a segment
   */
  public void replaceLayouts(Function<Segment, List<Layout>> change) {
    UnaryOperator<Table> relaid =
        table ->
            table.withSegments(
                table.segments().stream().map(it -> it.withLayouts(change.apply(it))).toList());
    session.barrier();
    shards.all().forEach(shard -> update(shard, Table.class, relaid));
    tables.all().forEach(table -> update(table, Table.class, relaid));
    snapshots
        .all()
        .forEach(it -> update(it, TableSnapshot.class, old -> old.withEachTable(relaid)));
  }

  private <T> void update(Document<T> seen, Class<T> type, UnaryOperator<T> change) {
    if (!change.apply(seen.value()).equals(seen.value())) {
      documents.transact(
          null,
          transaction -> {
            Document<T> current = documents.read(seen.path(), type);
            return current.optional().map(value -> transaction.put(current, change.apply(value)));
          });
    }
  }

  private List<Job> jobsWithBlobs() {
    return texts.all().stream().map(Document::value).filter(job -> !job.blobs().isEmpty()).toList();
  }

  private int changeShipped(
      Transaction transaction, String name, Function<StoredFile, List<Integer>> change) {
    JobStore.Entry entry = store.read(name);
    Job job = entry.record().job();
    List<StoredFile> files =
        apply(job.files(), file -> file.bytes() > 0 ? change.apply(file) : file.holders());
    store.put(transaction, entry, entry.record().withJob(job.withFiles(files)));
    return countChanges(job.blobs(), change);
  }

  private int changeTable(
      Transaction transaction, String path, Function<StoredFile, List<Integer>> change) {
    Document<Table> current = documents.read(path, Table.class);
    Table table = current.value();
    int changes = table == null ? 0 : countChanges(chunksOf(table), change);
    if (changes > 0) {
      transaction.put(current, apply(table, change));
    }
    return changes;
  }

  private int changeSnapshot(
      Transaction transaction, String path, Function<StoredFile, List<Integer>> change) {
    Document<TableSnapshot> current = documents.read(path, TableSnapshot.class);
    int changes = current.optional().map(it -> countChanges(chunksOf(it), change)).orElse(0);
    if (changes > 0) {
      transaction.put(current, current.value().withEachTable(table -> apply(table, change)));
    }
    return changes;
  }

  private static Stream<StoredFile> chunksOf(TableSnapshot snapshot) {
    return snapshot.tables().flatMap(BlobReferences::chunksOf);
  }

  private static Stream<StoredFile> chunksOf(Table table) {
    return table.segments().stream().flatMap(segment -> segment.chunks().stream());
  }

  private static Table apply(Table table, Function<StoredFile, List<Integer>> change) {
    return table.withSegments(table.segments().stream().map(it -> it.withHolders(change)).toList());
  }

  private int changeOutput(
      Transaction transaction, String job, Function<StoredFile, List<Integer>> change) {
    JobStore.Entry entry = store.read(job);
    Output output = entry.record().output();
    int changes = output == null ? 0 : countChanges(output.files(), change);
    if (changes > 0) {
      store.mend(transaction, entry, output.withFiles(apply(output.files(), change)));
    }
    return changes;
  }

  private static int countChanges(
      List<StoredFile> files, Function<StoredFile, List<Integer>> change) {
    return countChanges(files.stream(), change);
  }

  private static int countChanges(
      Stream<StoredFile> files, Function<StoredFile, List<Integer>> change) {
    return (int) files.filter(file -> !change.apply(file).equals(file.holders())).count();
  }

  private static List<StoredFile> apply(
      List<StoredFile> files, Function<StoredFile, List<Integer>> change) {
    return files.stream().map(file -> file.withHolders(change.apply(file))).toList();
  }
}
