package carpool.metadata.jobs;

import carpool.metadata.client.Fence;
import carpool.metadata.journal.Attempt;
import java.io.Serializable;

/**
 * The right of one try of a program to write, which an {@link Attempt} hands to its process. It
 * ends when the driver is deposed, when the job ends or leaves the pod, and when another try
 * begins. See {@link ProgramTry}.
 */
public record FencingToken(int pod, int epochVersion, String job, String tryId)
    implements Serializable {
  public Fence fence() {
    return new Fence(pod, epochVersion);
  }

  /** Whether the record allows this try to write. The {@link #fence} must hold too. */
  boolean isAllowedBy(JobRecord record) {
    return !record.runState().finished()
        && record.posting().pod() == pod
        && tryId.equals(record.program().tryId());
  }
}
