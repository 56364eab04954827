package carpool.metadata.journal;

import carpool.metadata.client.Document;
import carpool.metadata.client.Documents;
import carpool.metadata.client.Fence;
import carpool.metadata.client.FencedException;
import carpool.metadata.client.Session;
import carpool.metadata.common.ZnodePaths;
import carpool.metadata.jobs.FencingToken;
import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.JobAssignment;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.JobStore;
import carpool.metadata.jobs.ProgramTry;
import carpool.metadata.membership.DriverAddress;
import carpool.metadata.membership.HealthReport;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.apache.zookeeper.data.Stat;

/**
 * One driver's right to write for its pod. ZooKeeper checks the pod's epoch in the same atomic step
 * as each write, so once {@link Journal#takeOver} has returned to another, nothing of this attempt
 * is applied, however long it was under way: its writes throw {@link FencedException}. Thread-safe.
 */
public final class Attempt {
  private final Session session;
  private final Documents documents;
  private final JobStore store;
  private final Fence fence;
  private final long beganAtNanos = System.nanoTime();

  Attempt(Session session, Documents documents, JobStore store, Fence fence) {
    this.session = session;
    this.documents = documents;
    this.store = store;
    this.fence = fence;
  }

  /** Higher than that of every earlier attempt of the pod. The first is 1. */
  public long epoch() {
    return fence.epoch();
  }

  /** How long ago it deposed the pod's earlier attempts. */
  public long ageNanos() {
    return System.nanoTime() - beganAtNanos;
  }

  /** False is final. True is only a hint, for a takeover may follow at once. */
  public boolean isCurrent() {
    session.sync();
    Stat epoch = session.stat(fence.path());
    return epoch != null && epoch.getVersion() == fence.version();
  }

  /**
   * @throws FencedException unless it {@link #isCurrent}
   */
  public void requireCurrent() {
    if (!isCurrent()) {
      throw new FencedException(fence.pod(), epoch());
    }
  }

  public void publishDriver(DriverAddress address) {
    String path = ZnodePaths.of(ZnodePaths.DRIVERS, fence.pod());
    documents.transact(
        fence, transaction -> transaction.put(documents.read(path, DriverAddress.class), address));
  }

  public void publishHealth(HealthReport report) {
    String path = ZnodePaths.of(ZnodePaths.HEALTH, fence.pod());
    documents.transact(
        fence, transaction -> transaction.put(documents.read(path, HealthReport.class), report));
  }

  /**
   * Changes a job's record atomically. A job is committed by an update to {@code COMPLETE} with an
   * output whose files are synced on their holders.
   *
   * @param change may run several times; its last result counts
   * @return false, with nothing changed, if the job has been started anew since {@code run} was
   *     read, was cancelled, has already ended in another state, or is another pod's
   */
  public boolean update(JobRecord run, UnaryOperator<JobRecord> change) {
    return update(run.job().name(), run::isSameRunAs, change);
  }

  /** The same for whichever run has that text. */
  public boolean update(String jobName, Job expected, UnaryOperator<JobRecord> change) {
    return update(jobName, (JobRecord current) -> current.job().equals(expected), change);
  }

  private boolean update(
      String jobName, Predicate<JobRecord> isMeant, UnaryOperator<JobRecord> change) {
    AtomicBoolean ends = new AtomicBoolean();
    boolean updated =
        documents.transact(
            fence,
            transaction -> {
              JobStore.Entry entry = store.read(jobName);
              JobRecord current = entry.record();
              if (current == null
                  || !isMeant.test(current)
                  || current.state() == JobRecord.State.CANCELLED
                  || current.recomputation() == Recomputation.CANCELLED
                  || current.recomputation() == Recomputation.LOST
                  || !mayWrite(current.posting())) {
                return false;
              }
              JobRecord next = Recomputation.applyToRun(current, change);
              if (!current.state().mayBecome(next.state())) {
                return false;
              }
              if (!next.job().equals(current.job())) {
                throw new IllegalArgumentException("only a submission can change a job");
              }
              if (next.state() == JobRecord.State.COMPLETE && next.output() == null) {
                throw new IllegalArgumentException("a complete job needs an output");
              }
              store.put(transaction, entry, next);
              ends.set(next.state().finished() && !current.state().finished());
              return true;
            });
    if (updated && ends.get()) {
      // A client that waits for the job asks too, before it reports the job as complete.
      documents.witnesses().confirmSoon();
    }
    return updated;
  }

  /**
   * Returns the first value that any attempt of any pod gave for this key, which is durable and
   * holds until it is forgotten. Values may have any size.
   */
  public byte[] decide(String key, byte[] value) {
    return documents.transact(
        fence,
        transaction -> {
          Document<byte[]> current = readDecided(key);
          if (current.value() != null) {
            return current.value();
          }
          transaction.put(current, value);
          return value;
        });
  }

  /** For the process that runs the job, once its record names that try: see {@link ProgramTry}. */
  public FencingToken mandate(String jobName, String tryId) {
    return new FencingToken(fence.pod(), jobName, tryId);
  }

  /**
   * @param driver as {@link CrashMarkers#driver} names this process
   */
  public CrashMarkers.Pen pen(String driver) {
    return new CrashMarkers(session, documents).new Pen(fence, driver);
  }

  /** Linearizable. */
  public Optional<byte[]> decided(String key) {
    session.barrier();
    return readDecided(key).optional();
  }

  public void forget(String key) {
    String path = ZnodePaths.of(ZnodePaths.DECIDED, key);
    documents.transact(
        fence,
        transaction -> {
          documents.erase(transaction, path);
          return null;
        });
  }

  /** Linearizable. */
  public List<String> decidedKeys() {
    session.barrier();
    return session.children(ZnodePaths.DECIDED).stream().map(ZnodePaths::nameOf).toList();
  }

  private boolean mayWrite(JobAssignment posting) {
    return !posting.hasPod() || posting.pod() == fence.pod();
  }

  private Document<byte[]> readDecided(String key) {
    return documents.read(ZnodePaths.of(ZnodePaths.DECIDED, key), byte[].class);
  }
}
