package carpool.metadata.jobs;

import carpool.metadata.client.Documents;
import carpool.metadata.client.Session;
import carpool.metadata.client.Transaction;
import carpool.metadata.common.UserError;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;

/**
 * The journal as one try of a program uses it. Each change is one transaction with a check of the
 * try's {@link FencingToken}. So a driver that reads the job's record after it has deposed the try
 * sees every write that the try will ever have been allowed to begin. Thread-safe.
 */
public final class ProgramTry {
  private final Session session;
  private final Documents documents;
  private final JobStore store;
  private final FencingToken mandate;

  public ProgramTry(Session session, Documents documents, JobStore store, FencingToken mandate) {
    this.session = session;
    this.documents = documents;
    this.store = store;
    this.mandate = mandate;
  }

  /**
   * Changes the job's {@link ProgramState} durably. A change that changes nothing still checks the
   * mandate, linearizably.
   *
   * @param change may run several times
   * @return the new state
   * @throws DeposedException if the mandate has ended
   */
  public ProgramState update(UnaryOperator<ProgramState> change) {
    AtomicReference<ProgramState> before = new AtomicReference<>();
    UnaryOperator<ProgramState> noting =
        state -> {
          before.set(state);
          return change.apply(state);
        };
    ProgramState after = documents.transact(null, transaction -> update(transaction, noting));
    if (listsMore(after, before.get())) {
      documents.witnesses().confirm();
    } else if (!after.writes().equals(before.get().writes())) {
      documents.witnesses().confirmSoon();
    }
    return after;
  }

  /** Whether a catalog that had only the earlier state could let something be repeated unawares. */
  private static boolean listsMore(ProgramState after, ProgramState before) {
    return after.begun() && !before.begun()
        || hasLaterWrites(after) && !hasLaterWrites(before)
        || after.writes().truncated() && !before.writes().truncated()
        || after.writes().entries().size() > before.writes().entries().size();
  }

  private static boolean hasLaterWrites(ProgramState state) {
    return state.script() != null && state.script().laterWrites() > 0;
  }

  /** False is final. True is only a hint, but it is cheap: nothing is written. */
  public boolean isCurrent() {
    session.sync();
    return mandate.isAllowedBy(store.read(mandate.job()).record());
  }

  /**
   * Records that the try's processes have ended, even if its job has been cancelled.
   *
   * @return false if the job has been submitted anew meanwhile
   */
  public boolean end() {
    return documents.transact(
        null,
        transaction -> {
          JobStore.Entry entry = store.read(mandate.job());
          JobRecord record = entry.record();
          boolean isOurs = mandate.tryId().equals(record.program().tryId());
          if (isOurs) {
            store.put(transaction, entry, record.withProgram(record.program().endTry()));
          }
          return isOurs;
        });
  }

  /** Adds the change, and the check of the mandate, to a transaction. */
  ProgramState update(Transaction transaction, UnaryOperator<ProgramState> change) {
    JobStore.Entry entry = store.read(mandate.job());
    if (!mandate.isAllowedBy(entry.record())) {
      // Our server may not have heard yet that this try has begun.
      session.barrier();
      entry = store.read(mandate.job());
    }
    JobRecord record = entry.record();
    if (!mandate.isAllowedBy(record)) {
      throw new DeposedException(mandate.job());
    }
    ProgramState next = change.apply(record.program());
    if (record.remakesItsOutput() && !next.writes().equals(record.program().writes())) {
      throw new UserError("a program that runs again only for its lost output may not write");
    }
    if (ApplicationSpec.isServer(record.job())) {
      // A Spark Connect server that starts again repeats none of its sessions' statements.
      next = next.withWrites(log -> WriteLog.EMPTY).withBegun(false);
    }
    transaction.add(session.check(entry.head().path(), entry.head().version()));
    store.put(transaction, entry, record.withProgram(next));
    return next;
  }

  /** Records changes to the catalog in the very transaction that makes them. */
  public void record(Transaction transaction, List<WriteLog.Write> writes) {
    update(
        transaction,
        state -> {
          for (WriteLog.Write write : writes) {
            state = state.withWrites(log -> log.begin(write).confirm(write));
            // A resumed script's output would lack these rows, and it might not see them.
            String obstacle = "it has changed the pool's table " + write.target();
            state = state.mapScript(script -> script.withObstacle(obstacle));
          }
          return state;
        });
  }
}
