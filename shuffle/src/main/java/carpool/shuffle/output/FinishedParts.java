package carpool.shuffle.output;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The nodes' own records of the parts that they hold of one output, which outlive the driver. A
 * task records its part before it reports it. The records are named after all that shapes the
 * output's bytes, so a part that is found is one that a new task could have written.
 */
public interface FinishedParts {
  record Found(int input, Part part) {}

  /** Whether an earlier driver may have begun this output. If not, no node is asked. */
  boolean mayExist();

  /** The parts that the node has synced, and still has. */
  CompletableFuture<List<Found>> on(int node);

  /** Has the node record a part that was copied to it. Nothing depends on whether it does. */
  void recordCopy(int node, int input, Part part);
}
