package carpool.metadata.jobs;

import java.util.List;
import java.util.stream.Stream;

/**
 * The pod that a job was handed to. No other pod's driver may write the job's record.
 *
 * @param pod negative while the job waits for one
 * @param atMillis the same for jobs that were handed out together
 * @param linkBytesPerSecond the pod's share of the link, or 0 if it has the link to itself
 * @param formerPods those that the job was taken from, in order
 * @param preferredPod while it waits for a pod, the one that may have its map outputs, or null
 */
public record JobAssignment(
    int pod,
    long atMillis,
    double linkBytesPerSecond,
    List<Integer> formerPods,
    Integer preferredPod) {
  public static final JobAssignment NONE = new JobAssignment(-1, 0, 0, List.of());

  public JobAssignment {
    formerPods = List.copyOf(formerPods);
  }

  public JobAssignment(
      int pod, long atMillis, double linkBytesPerSecond, List<Integer> formerPods) {
    this(pod, atMillis, linkBytesPerSecond, formerPods, null);
  }

  /** For the job's next run. It has no pod yet, and would best have the same one. */
  public JobAssignment forRerun() {
    return new JobAssignment(-1, 0, 0, List.of(), hasPod() ? Integer.valueOf(pod) : preferredPod);
  }

  public boolean hasPod() {
    return pod >= 0;
  }

  /** Taken from its pod, if it has one, to wait for another. */
  public JobAssignment recalled() {
    return hasPod()
        ? new JobAssignment(-1, 0, 0, Stream.concat(formerPods.stream(), Stream.of(pod)).toList())
        : this;
  }
}
