package carpool.cli.chaos;

import java.io.IOException;

/** A routine whose job stops at its client's {@link Gate}, once it has mapped everything. */
interface Resumable extends Routine {
  String job();

  /** Submits the job from scratch, and does not wait for it. False if the pool failed. */
  boolean submit(Client client) throws IOException, InterruptedException;

  /** Fetches the results of what was submitted, which must be complete by now. */
  void collect(Client client) throws IOException, InterruptedException;
}
