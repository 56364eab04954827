package carpool.cli.job;

import carpool.metadata.Pool;
import carpool.metadata.catalog.Segment;
import carpool.metadata.catalog.SourceFiles;
import carpool.metadata.catalog.Table;
import carpool.metadata.common.UserError;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.Output;
import carpool.metadata.journal.RecordedPlan;
import carpool.metadata.journal.RecordedPlan.Blob;
import carpool.metadata.journal.RecordedPlan.Input;
import carpool.metadata.journal.RecordedPlan.Load;
import carpool.metadata.journal.RecordedPlan.RecordedJob;
import carpool.metadata.journal.RecordedPlan.ShippedFile;
import carpool.metadata.spec.StoredFile;
import carpool.node.store.StoreClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Puts a complete job's {@link RecordedPlan} together, from the journal and the catalog. */
public final class PlanRecorder {
  /** In base64 it stays below the longest string that Jackson reads. */
  private static final long MAX_SHIPPED_FILE_BYTES = 12L << 20;

  private final Pool pool;
  private final StoreClient store;
  private final Set<String> begun = new HashSet<>();
  private final Map<String, RecordedJob> jobs = new LinkedHashMap<>();

  private PlanRecorder(Pool pool, StoreClient store) {
    this.pool = pool;
    this.store = store;
  }

  /**
   * @throws UserError if the output cannot be made again from source files, with the reason
   */
  public static RecordedPlan planOf(JobRecord record, Pool pool) throws IOException {
    try (var calls = pool.newCalls(null)) {
      var recorder = new PlanRecorder(pool, new StoreClient(calls));
      recorder.add(record);
      List<RecordedJob> jobs = List.copyOf(recorder.jobs.values());
      return new RecordedPlan(RecordedPlan.FORMAT, RecordedPlan.VERSION, jobs);
    }
  }

  private void add(JobRecord record) throws IOException {
    String name = record.job().name();
    if (record.job().isProgram()) {
      throw new UserError(
          "%s is a program, which has no recorded plan: it plans as it runs, and may read anything. Use `carpool reference` with the pool."
              .formatted(name));
    }
    Output output = record.completeOutput();
    if (output.choices() == null) {
      throw new UserError(
          name + " ran before Carpool recorded plans. Run it with --again, and then get its plan.");
    }
    begun.add(name);
    List<Input> inputs = new ArrayList<>();
    for (Table table :
        pool.journal()
            .inputs()
            .tablesAsDecided(record, pool.snapshots().read().tablesFor(record))) {
      inputs.add(inputOf(table, record));
    }
    List<ShippedFile> files = new ArrayList<>();
    for (StoredFile file : record.job().files()) {
      files.add(new ShippedFile(file.name(), contentOf(file)));
    }
    jobs.put(
        name,
        new RecordedJob(
            name,
            record.job().kind(),
            record.job().text(),
            record.job().settings(),
            files,
            inputs,
            output.choices(),
            output.files().stream().map(Blob::of).toList()));
  }

  private Input inputOf(Table table, JobRecord reader) throws IOException {
    if (table.segments().stream().noneMatch(segment -> segment.layouts().isEmpty())) {
      List<Load> loads =
          table.segments().stream()
              .filter(segment -> !segment.chunks().isEmpty())
              .map(segment -> loadOf(segment, table))
              .toList();
      return new Input(table.name(), table.schemaJson(), null, loads);
    }
    String writer = reader.job().needs().get(table.name());
    if (!begun.contains(writer)) {
      add(new Lookup(pool.journal()).job(writer));
    }
    List<Blob> read = table.chunks().stream().map(Blob::of).toList();
    if (!jobs.containsKey(writer) || !jobs.get(writer).output().equals(read)) {
      throw new UserError(
          "%s has run again since %s read its output. Run both again, and then get the plan."
              .formatted(writer, reader.job().name()));
    }
    return new Input(table.name(), table.schemaJson(), writer, List.of());
  }

  private static Load loadOf(Segment segment, Table table) {
    if (segment.load() == null || segment.load().source() == null) {
      throw new UserError(
          "some rows of table %s have no recorded source files: a program wrote them, or they were loaded by an earlier release, or from over %,d files at once, or in shards that were read with other options or from equal paths. Load the table from files, or use `carpool reference` with the pool."
              .formatted(table.name(), SourceFiles.MAX_FILES));
    }
    List<Blob> chunks = segment.chunks().stream().map(Blob::of).toList();
    return new Load(
        segment.id(),
        segment.load().source(),
        segment.load().estimatedBytes(),
        chunks,
        segment.cores(),
        segment.load().columnBytes());
  }

  private byte[] contentOf(StoredFile file) throws IOException {
    if (file.bytes() > MAX_SHIPPED_FILE_BYTES) {
      throw new UserError(
          "a recorded plan holds the job's shipped files, and %s is over %d MiB. Use `carpool reference` with the pool."
              .formatted(file.name(), MAX_SHIPPED_FILE_BYTES >> 20));
    }
    if (file.bytes() == 0) {
      return new byte[0];
    }
    Path copy = Files.createTempFile("carpool-shipped", "");
    try {
      store.downloadForCommand(file, copy);
      return Files.readAllBytes(copy);
    } finally {
      Files.deleteIfExists(copy);
    }
  }
}
