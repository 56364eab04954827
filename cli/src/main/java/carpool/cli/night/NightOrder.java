package carpool.cli.night;

import carpool.metadata.common.Names;
import carpool.metadata.common.UserError;
import carpool.metadata.index.IndexKey;
import carpool.metadata.jobs.ClockChoice;
import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.Night;
import carpool.metadata.jobs.RestartOptions;
import carpool.metadata.jobs.Verdict;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * A night as the user described it. See {@link Night} for the fields.
 *
 * @param jobs each after those that it needs
 * @param indexes are declared before it is submitted
 */
public record NightOrder(
    String name,
    List<JobOrder> jobs,
    long deadlineMillis,
    Map<String, Integer> priorities,
    RestartOptions restarts,
    List<IndexKey> indexes,
    String queue) {

  public NightOrder(
      String name,
      List<JobOrder> jobs,
      long deadlineMillis,
      Map<String, Integer> priorities,
      RestartOptions restarts) {
    this(name, jobs, deadlineMillis, priorities, restarts, List.of(), null);
  }

  public NightOrder withJobs(List<JobOrder> others) {
    return new NightOrder(name, others, deadlineMillis, priorities, restarts, indexes, queue);
  }

  public NightOrder withIndexes(List<IndexKey> keys) {
    return new NightOrder(name, jobs, deadlineMillis, priorities, restarts, keys, queue);
  }

  /**
   * A job's new name must not depend on which others come with it. A retry that left one out would
   * otherwise not find the earlier runs, and would repeat their writes.
   *
   * @param isNightFile if so, each job's name begins with the given one and a dot. Otherwise it
   *     must have one job, which gets that name.
   */
  public NightOrder named(String given, boolean isNightFile) {
    Names.job(given);
    if (!isNightFile && jobs.size() > 1) {
      throw new UserError("--name takes one job, or a night file. List these jobs in one.");
    }
    UnaryOperator<String> naming = job -> isNightFile ? given + "." + job : given;
    Map<String, Integer> urgent = new HashMap<>();
    priorities.forEach((job, priority) -> urgent.put(naming.apply(job), priority));
    var options =
        new RestartOptions(
            restarts.restartable().stream().map(naming).collect(Collectors.toSet()),
            restarts.forgetWrites(),
            restarts.parameters());
    List<JobOrder> renamed = jobs.stream().map(order -> renamed(order, naming)).toList();
    return new NightOrder(given, renamed, deadlineMillis, urgent, options, indexes, queue);
  }

  private static JobOrder renamed(JobOrder order, UnaryOperator<String> naming) {
    Job job = order.job();
    Map<String, String> needs = new HashMap<>(job.needs());
    needs.replaceAll((table, needed) -> naming.apply(needed));
    String name = naming.apply(job.name());
    return new JobOrder(
        new Job(name, job.kind(), job.text(), job.settings(), job.files(), needs), order.files());
  }

  public NightOrder inQueue(String other) {
    return new NightOrder(name, jobs, deadlineMillis, priorities, restarts, indexes, other);
  }

  /** Adds to every job's priority, as far as the range allows. */
  public NightOrder raisedBy(int priority) {
    Night.validPriority(priority);
    Map<String, Integer> raised = new HashMap<>();
    for (JobOrder order : jobs) {
      int sum = priorities.getOrDefault(order.job().name(), 0) + priority;
      int highest = Night.HIGHEST_PRIORITY;
      raised.put(order.job().name(), Math.max(-highest, Math.min(highest, sum)));
    }
    raised.values().removeIf(it -> it == 0);
    return new NightOrder(name, jobs, deadlineMillis, raised, restarts, indexes, queue);
  }

  /** Of jobs that were simply listed. */
  public static NightOrder of(List<JobOrder> jobs) {
    return new NightOrder("", jobs, 0, Map.of(), RestartOptions.NONE);
  }

  /**
   * With the command line's options. The first two apply to all its jobs.
   *
   * @param verdicts each with the job that it names
   * @param clock null if none was given
   */
  public NightOrder withRestarts(
      boolean allRestartable,
      boolean forgetWrites,
      List<Map.Entry<String, Verdict>> verdicts,
      ClockChoice clock) {
    Map<String, Verdict> byJob = new HashMap<>();
    for (var entry : verdicts) {
      String job = entry.getKey();
      String option = entry.getValue().asOption(job);
      if (jobs.stream()
          .map(JobOrder::job)
          .noneMatch(it -> it.isProgram() && it.name().equals(job))) {
        throw new UserError(
            "%s names no program or script of this night. Other jobs are always safe to run again, and --again makes them reuse nothing."
                .formatted(option));
      }
      Verdict other = byJob.put(job, entry.getValue());
      if (other != null && !other.equals(entry.getValue())) {
        throw new UserError(
            "%s and %s name the same job. Give one.".formatted(other.asOption(job), option));
      }
    }
    Set<String> restartable =
        allRestartable
            ? jobs.stream().map(order -> order.job().name()).collect(Collectors.toSet())
            : restarts.restartable();
    var options =
        new RestartOptions(restartable, forgetWrites, restarts.parameters(), byJob, clock);
    return new NightOrder(name, jobs, deadlineMillis, priorities, options, indexes, queue);
  }
}
