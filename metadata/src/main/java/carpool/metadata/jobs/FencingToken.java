package carpool.metadata.jobs;

import java.io.Serializable;

/**
 * The right of one try of a program to write. It outlasts the driver that gave it. It ends when the
 * job ends or leaves the pod, and when a driver revokes it or begins another try. See {@link
 * ProgramTry}.
 */
public record FencingToken(int pod, String job, String tryId) implements Serializable {
  /** Whether the record allows this try to write. */
  public boolean isAllowedBy(JobRecord record) {
    return record != null
        && !record.runState().finished()
        && record.posting().pod() == pod
        && tryId.equals(record.program().tryId());
  }
}
