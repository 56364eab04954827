package carpool.metadata.jobs;

import carpool.link.MalformedException;
import carpool.metadata.client.Document;
import carpool.metadata.client.Documents;
import carpool.metadata.client.Transaction;
import carpool.metadata.common.ZnodePaths;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToIntFunction;

/**
 * Keeps a {@link JobRecord} as three documents, so that a word of progress doesn't send the job's
 * text and manifest across the link again. The head names the versions of the other two, and every
 * change to them also changes the head. A {@link JobTag} changes with them.
 */
public final class JobStore {
  /**
   * @param record without its job's text and its output
   * @param outputVersion -1 if the job never had one
   */
  public record Head(JobRecord record, int textVersion, int outputVersion) {}

  /** One job's documents as they were at one moment. */
  public record Entry(Document<Head> head, Document<Job> text, Document<KeptOutput> output) {
    /** Null if the job was never submitted. */
    public JobRecord record() {
      if (head.value() == null) {
        return null;
      }
      Output kept = output.optional().map(KeptOutput::output).orElse(null);
      return head.value().record().withJob(text.value()).withOutput(kept);
    }
  }

  private final Documents documents;

  public JobStore(Documents documents) {
    this.documents = documents;
  }

  public Entry read(String name) {
    return read(List.of(name)).get(0);
  }

  public List<Entry> read(List<String> names) {
    List<String> paths = names.stream().map(name -> ZnodePaths.of(ZnodePaths.JOBS, name)).toList();
    Map<String, Document<Head>> heads = documents.read(paths, Head.class);
    return complete(paths.stream().map(heads::get).toList());
  }

  /** The records of those jobs without their texts and outputs, which may be large. */
  public List<JobRecord> briefRecords(List<String> names) {
    List<String> paths = names.stream().map(name -> ZnodePaths.of(ZnodePaths.JOBS, name)).toList();
    return documents.read(paths, Head.class).values().stream()
        .flatMap(head -> head.optional().map(Head::record).stream())
        .toList();
  }

  /** Adds to each head its other documents. A head that has been overtaken is read again. */
  public List<Entry> complete(List<Document<Head>> heads) {
    Map<String, Document<Job>> texts = named(heads, ZnodePaths.TEXTS, Head::textVersion, Job.class);
    Map<String, Document<KeptOutput>> outputs =
        named(heads, ZnodePaths.OUTPUTS, Head::outputVersion, KeptOutput.class);
    List<Entry> entries = new ArrayList<>();
    for (Document<Head> head : heads) {
      Entry entry =
          new Entry(
              head,
              texts.get(beside(head, ZnodePaths.TEXTS)),
              outputs.get(beside(head, ZnodePaths.OUTPUTS)));
      entries.add(isWhole(entry) ? entry : reread(head));
    }
    return entries;
  }

  /** Writes only the documents that differ, and none if the record is unchanged. */
  public void put(Transaction transaction, Entry entry, JobRecord next) {
    KeptOutput kept = entry.output().value();
    if (next.output() == null) {
      put(transaction, entry, next, null);
    } else if (kept == null) {
      put(transaction, entry, next, new KeptOutput(next.output(), false));
    } else {
      put(transaction, entry, next, kept.replacedBy(next.output()));
    }
  }

  /** Records other holders for the same files. */
  public void mend(Transaction transaction, Entry entry, Output mended) {
    put(transaction, entry, entry.record(), new KeptOutput(mended, true));
  }

  private void put(Transaction transaction, Entry entry, JobRecord next, KeptOutput output) {
    JobRecord old = entry.record();
    if (old != null && old.night().equals(next.night()) && !old.state().mayBecome(next.state())) {
      throw new IllegalStateException(
          "job %s cannot go from %s to %s".formatted(next.job().name(), old.state(), next.state()));
    }
    // Equal jobs may differ in who holds their files.
    boolean moved =
        entry.text().optional().filter(job -> !job.files().equals(next.job().files())).isPresent();
    Head head =
        new Head(
            next.withJob(next.job().abridged()).withOutput(null),
            moved
                ? transaction.put(entry.text(), next.job())
                : putIfChanged(transaction, entry.text(), next.job()),
            putIfChanged(transaction, entry.output(), output));
    putIfChanged(transaction, entry.head(), head);
    transaction.rename(
        old == null ? null : JobTag.of(old, old.output()).path(),
        JobTag.of(next, output == null ? null : output.output()).path());
  }

  private static <T> int putIfChanged(Transaction transaction, Document<T> current, T value) {
    if (Objects.equals(current.value(), value)) {
      return current.version();
    }
    return value == null ? transaction.remove(current) : transaction.put(current, value);
  }

  private <T> Map<String, Document<T>> named(
      List<Document<Head>> heads, String folder, ToIntFunction<Head> versionOf, Class<T> type) {
    Map<String, Document<T>> found = new HashMap<>();
    Map<String, Integer> versions = new HashMap<>();
    for (Document<Head> head : heads) {
      String path = beside(head, folder);
      int version = head.value() == null ? -1 : versionOf.applyAsInt(head.value());
      if (version < 0) {
        found.put(path, Document.absent(path));
      } else {
        versions.put(path, version);
      }
    }
    found.putAll(documents.readExpecting(versions, type));
    return found;
  }

  private Entry reread(Document<Head> overtaken) {
    Document<Head> head = documents.read(overtaken.path(), Head.class);
    if (head.version() == overtaken.version()) {
      throw new MalformedException("the documents of " + head.path() + " do not match");
    }
    return complete(List.of(head)).get(0);
  }

  private static boolean isWhole(Entry entry) {
    Head head = entry.head().value();
    return head == null
        || (head.textVersion() == entry.text().version()
            && head.outputVersion() == entry.output().version());
  }

  private static String beside(Document<Head> head, String folder) {
    return ZnodePaths.of(folder, ZnodePaths.nameOf(head.path()));
  }
}
