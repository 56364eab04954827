package carpool.metadata.jobs;

import static java.util.Objects.requireNonNullElse;

import carpool.metadata.common.UserError;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Jobs that were submitted together.
 *
 * @param id unique to this submission
 * @param coding the r to force, or 0 to choose one for each stage
 * @param share whether jobs may share work
 * @param again reuse nothing from earlier runs
 * @param name what its night file calls it, or empty
 * @param deadlineMillis when it should have ended, since the epoch, or 0 for no deadline
 * @param priorities by job, where not 0. Higher goes first. See {@link #HIGHEST_PRIORITY}.
 * @param detached whether it is wanted although no client waits for it
 * @param runId the {@code --run-id} that it shares with its retries, or null if it was given none
 * @param submitter the person who submitted it, or null if an earlier release did
 * @param attended whether its client shows what its program prints, and takes it along when it
 *     dies. The pool cancels its jobs once nobody claims it.
 * @param queue the one that it asked for, or null
 */
public record Night(
    String id,
    List<Job> jobs,
    int coding,
    boolean share,
    boolean again,
    long submittedAtMillis,
    String name,
    long deadlineMillis,
    Map<String, Integer> priorities,
    boolean detached,
    String runId,
    String submitter,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean attended,
    @JsonInclude(JsonInclude.Include.NON_NULL) String queue) {
  /** The lowest is its negative. */
  public static final int HIGHEST_PRIORITY = 9;

  /**
   * @throws UserError unless a job can have it
   */
  public static int validPriority(int priority) {
    if (priority < -HIGHEST_PRIORITY || priority > HIGHEST_PRIORITY) {
      throw new UserError("a priority is between -%d and %1$d.".formatted(HIGHEST_PRIORITY));
    }
    return priority;
  }

  public Night {
    jobs = List.copyOf(jobs);
    name = requireNonNullElse(name, "");
    priorities = Map.copyOf(requireNonNullElse(priorities, Map.of()));
    Set<String> names = new HashSet<>();
    for (Job job : jobs) {
      if (!names.add(job.name())) {
        throw new UserError("two jobs are named '" + job.name() + "': rename one of their files");
      }
    }
  }

  /** One that outlives its client. */
  public Night(
      String id,
      List<Job> jobs,
      int coding,
      boolean share,
      boolean again,
      long submittedAtMillis,
      String name,
      long deadlineMillis,
      Map<String, Integer> priorities,
      boolean detached,
      String runId,
      String submitter) {
    this(
        id,
        jobs,
        coding,
        share,
        again,
        submittedAtMillis,
        name,
        deadlineMillis,
        priorities,
        detached,
        runId,
        submitter,
        false,
        null);
  }

  /** With no run id or submitter. */
  public Night(
      String id,
      List<Job> jobs,
      int coding,
      boolean share,
      boolean again,
      long submittedAtMillis,
      String name,
      long deadlineMillis,
      Map<String, Integer> priorities,
      boolean detached) {
    this(
        id,
        jobs,
        coding,
        share,
        again,
        submittedAtMillis,
        name,
        deadlineMillis,
        priorities,
        detached,
        null,
        null);
  }

  /** With no name, deadline or priorities. */
  public Night(
      String id, List<Job> jobs, int coding, boolean share, boolean again, long submittedAtMillis) {
    this(id, jobs, coding, share, again, submittedAtMillis, "", 0, Map.of(), false);
  }

  public Night submittedAgain(String newId, long nowMillis) {
    return new Night(
        newId,
        jobs,
        coding,
        share,
        again,
        nowMillis,
        name,
        deadlineMillis,
        priorities,
        detached,
        runId,
        submitter,
        attended,
        queue);
  }

  public Night withJobs(List<Job> others) {
    return new Night(
        id,
        others,
        coding,
        share,
        again,
        submittedAtMillis,
        name,
        deadlineMillis,
        priorities,
        detached,
        runId,
        submitter,
        attended,
        queue);
  }

  /** The run id that retries this night. If it was given none, that is its own id. */
  public String effectiveRunId() {
    return requireNonNullElse(runId, id);
  }

  public boolean hasJobsOf(Night other) {
    return Set.copyOf(jobs).equals(Set.copyOf(other.jobs));
  }

  /** Whether it runs that night again: it has its run id, or has none and the same jobs. */
  public boolean repeats(Night earlier) {
    return runId != null ? runId.equals(earlier.effectiveRunId()) : hasJobsOf(earlier);
  }

  /**
   * The names that stand for one job here and for another there, or for another run of it. Nights
   * without run ids share a program's run, since a second one would repeat its writes.
   */
  public List<String> clashesWith(Night other) {
    Map<String, Job> theirs = other.jobs.stream().collect(Collectors.toMap(Job::name, job -> job));
    boolean isOtherWork = !repeats(other);
    boolean haveNoIds = runId == null && other.runId == null;
    return jobs.stream()
        .filter(job -> theirs.containsKey(job.name()))
        .filter(
            job ->
                !theirs.get(job.name()).equals(job)
                    || isOtherWork && !(job.isProgram() && haveNoIds))
        .map(Job::name)
        .toList();
  }

  /** Its name, or else one that is made from its first job's. */
  public String shownName() {
    return name.isEmpty() ? jobs.get(0).name() + (jobs.size() > 1 ? ", ..." : "") : name;
  }

  /** Whether another of its jobs needs that one. */
  public boolean isNeeded(String job) {
    return jobs.stream().anyMatch(other -> other.needs().containsValue(job));
  }

  public int priority(String job) {
    return priorities.getOrDefault(job, 0);
  }
}
