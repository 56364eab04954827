package carpool.pool;

import java.io.Serializable;

/**
 * A program's right to change tables, which an {@link Attempt} hands to its process. It ends when
 * the attempt is deposed, or the job has ended or left the pod, so that a program that wakes from a
 * pause cannot append again what its successor has appended.
 */
public record Mandate(int pod, int epochVersion, String job) implements Serializable {
  Fence fence() {
    return new Fence(pod, epochVersion);
  }

  /** Makes the transaction depend on the job being as it is now, if that is still the pod's. */
  void guard(Transaction transaction, Session session, JobStore store) {
    session.barrier();
    JobStore.Entry entry = store.read(job);
    if (entry.record().state().finished() || entry.record().posting().pod() != pod) {
      throw new UserError("job " + job + " has ended or moved, so it may change no table.");
    }
    transaction.add(session.check(entry.head().path(), entry.head().version()));
  }
}
