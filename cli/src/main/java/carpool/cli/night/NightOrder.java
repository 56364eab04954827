package carpool.cli.night;

import carpool.metadata.common.UserError;
import carpool.metadata.jobs.RestartOptions;
import carpool.metadata.jobs.ScriptProgress.Verdict;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A night as the user described it. See {@link carpool.metadata.jobs.Night} for the fields.
 *
 * @param jobs each after those that it needs
 */
public record NightOrder(
    String name,
    List<JobOrder> jobs,
    long deadlineMillis,
    Map<String, Integer> priorities,
    RestartOptions restarts) {

  /** Of jobs that were simply listed. */
  public static NightOrder of(List<JobOrder> jobs) {
    return new NightOrder("", jobs, 0, Map.of(), RestartOptions.NONE);
  }

  /** With the command line's options. The first two apply to all its jobs. */
  public NightOrder withRestarts(boolean allRestartable, boolean forgetWrites, Set<String> keep) {
    for (String program : keep) {
      if (jobs.stream()
          .map(JobOrder::job)
          .noneMatch(it -> it.isProgram() && it.name().equals(program))) {
        throw new UserError(
            "--keep names %s, which is not a program of this night.".formatted(program));
      }
    }
    Set<String> restartable =
        allRestartable
            ? jobs.stream().map(order -> order.job().name()).collect(Collectors.toSet())
            : restarts.restartable();
    return new NightOrder(
        name,
        jobs,
        deadlineMillis,
        priorities,
        new RestartOptions(restartable, forgetWrites, restarts.parameters()).withKeep(keep));
  }

  /** Each map has the number of a script's interrupted statement, by the name of its job. */
  public NightOrder withVerdicts(Map<String, String> repeat, Map<String, Integer> skip) {
    Map<String, Verdict> verdicts = new HashMap<>();
    repeat.forEach((job, statement) -> verdicts.put(job, repeatOf(statement)));
    skip.forEach(
        (job, statement) -> {
          if (verdicts.put(job, new Verdict(statement, true)) != null) {
            throw new UserError("--repeat and --skip both name %s. Give one.".formatted(job));
          }
        });
    return new NightOrder(
        name, jobs, deadlineMillis, priorities, restarts.withInterrupted(verdicts));
  }

  public NightOrder withRealClock(boolean isReal) {
    return new NightOrder(name, jobs, deadlineMillis, priorities, restarts.withRealClock(isReal));
  }

  private static Verdict repeatOf(String text) {
    if (!text.matches("\\d{1,9}(\\.\\d{1,9})?")) {
      throw new UserError("--repeat takes a script and a statement's number, as in billing=7.");
    }
    String[] numbers = (text + ".1").split("\\.");
    return new Verdict(Integer.parseInt(numbers[0]), false, Integer.parseInt(numbers[1]));
  }
}
