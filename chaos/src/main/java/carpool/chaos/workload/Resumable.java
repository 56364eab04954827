package carpool.chaos.workload;

import java.io.IOException;
import java.util.Optional;

/** A routine whose job stops at its client's {@link Gate}, once it has mapped everything. */
public interface Resumable extends Routine {
  String job();

  /** Submits the job from scratch, and does not wait for it. False if the pool failed. */
  boolean submit(Client client) throws IOException, InterruptedException;

  /** Does what its user must do for the job to complete, once the pool has come back. */
  default void resume(Client client) throws IOException, InterruptedException {}

  /** The same job, if it can also be submitted so that the pool may not start it again. */
  default Optional<Resumable> unrestartable() {
    return Optional.empty();
  }

  /** Fetches the results of what was submitted, which must be complete by now. */
  void collect(Client client) throws IOException, InterruptedException;
}
