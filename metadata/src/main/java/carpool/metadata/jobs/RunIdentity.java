package carpool.metadata.jobs;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Who asked for one run of a job, and under which run ids. Several nights share a run if the later
 * ones have joined, resumed or kept it.
 *
 * @param runIds the {@link Night#effectiveRunId} of each of those nights
 * @param nights their own ids, oldest first
 * @param parameters see {@link RestartOptions#parameters}. Empty if an earlier release ran the job.
 * @param submitter the person who owns the output. Null if an earlier release ran the job.
 * @param neededOutputs for a program, the {@link NeededRun#versionsFor versions} of the jobs that
 *     it needs, as they were when it was given to a pod. Empty if release 0.3.0 or an earlier one
 *     ran it.
 * @param generation {@link #GENERATION} as it was when the run began, or 0 before release 0.5.0
 * @param acceptedOutputs other versions with which {@code --done} let the run stand, or null
 * @param verdicts those that have been used, and so count no more
 * @param clock the one that the user has chosen for the latest attempt, or null
 */
public record RunIdentity(
    List<String> runIds,
    List<String> nights,
    String parameters,
    String submitter,
    Map<String, String> neededOutputs,
    int generation,
    @JsonInclude(JsonInclude.Include.NON_NULL) Map<String, String> acceptedOutputs,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Verdict> verdicts,
    @JsonInclude(JsonInclude.Include.NON_NULL) ClockChoice clock) {
  /** It rises whenever jobs may give the same rows in other bytes. Up to release 0.6.0 it was 1. */
  private static final int GENERATION = PlanRevisions.OF_JOBS + PlanRevisions.OF_PROGRAMS;

  /** The record is sent with every progress update, so its lists must stay short. */
  private static final int MAX_IDS = 20;

  public RunIdentity {
    runIds = List.copyOf(runIds);
    nights = List.copyOf(nights);
    neededOutputs = Map.copyOf(neededOutputs);
    verdicts = verdicts == null ? List.of() : List.copyOf(verdicts);
  }

  /** For a run that this night starts. */
  public static RunIdentity of(Night night, String parameters) {
    return new RunIdentity(
        List.of(night.effectiveRunId()),
        List.of(night.id()),
        parameters,
        night.submitter(),
        Map.of(),
        GENERATION,
        null,
        List.of(),
        null);
  }

  /** For a record that has no identity. Its nights had no run ids, so their own ids serve. */
  public static RunIdentity ofNights(String firstNight, String lastNight) {
    List<String> ids = Stream.of(firstNight, lastNight).distinct().toList();
    return new RunIdentity(ids, ids, "", null, Map.of(), GENERATION, null, List.of(), null);
  }

  RunIdentity ofAnEarlierRelease() {
    return new RunIdentity(
        runIds, nights, parameters, submitter, neededOutputs, 0, null, verdicts, clock);
  }

  /** The id of the night that began the run, if this night is a retry of it, or else its own. */
  public String firstAttemptOf(Night night) {
    return runIds.get(0).equals(night.runId()) ? nights.get(0) : night.id();
  }

  /** Makes that night the {@link #firstAttemptOf first attempt} of the run id's retries. */
  public RunIdentity begunBy(String runId, String night) {
    return new RunIdentity(
        Stream.concat(Stream.of(runId), runIds.stream()).distinct().toList(),
        Stream.concat(Stream.of(night), nights.stream()).distinct().toList(),
        parameters,
        submitter,
        neededOutputs,
        generation,
        acceptedOutputs,
        verdicts,
        clock);
  }

  public RunIdentity sharedWith(Night night) {
    return new RunIdentity(
        plus(runIds, night.effectiveRunId()),
        plus(nights, night.id()),
        parameters,
        submitter,
        neededOutputs,
        generation,
        acceptedOutputs,
        verdicts,
        clock);
  }

  /** For a new run under the same ids. */
  public RunIdentity withRequest(String parameters, String submitter) {
    return new RunIdentity(
        runIds, nights, parameters, submitter, neededOutputs, GENERATION, null, verdicts, clock);
  }

  public RunIdentity withNeededOutputs(Map<String, String> versions) {
    return new RunIdentity(
        runIds, nights, parameters, submitter, versions, generation, null, verdicts, clock);
  }

  public RunIdentity withAcceptedOutputs(Map<String, String> versions) {
    return new RunIdentity(
        runIds,
        nights,
        parameters,
        submitter,
        neededOutputs,
        generation,
        versions,
        verdicts,
        clock);
  }

  public RunIdentity with(Verdict used) {
    List<Verdict> all = Stream.concat(verdicts.stream(), Stream.of(used)).distinct().toList();
    return new RunIdentity(
        runIds,
        nights,
        parameters,
        submitter,
        neededOutputs,
        generation,
        acceptedOutputs,
        all,
        clock);
  }

  public RunIdentity withClock(ClockChoice choice) {
    return new RunIdentity(
        runIds,
        nights,
        parameters,
        submitter,
        neededOutputs,
        generation,
        acceptedOutputs,
        verdicts,
        choice);
  }

  /** The first verdict of that kind, from that one on, which has not been used. */
  public Verdict unused(Verdict verdict) {
    return verdicts.contains(verdict)
        ? unused(new Verdict(verdict.statement(), verdict.done(), verdict.ordinal() + 1))
        : verdict;
  }

  /** The option that has the job run again from its beginning. */
  public String redoOption(String job) {
    return unused(new Verdict(Verdict.WHOLE_JOB, false)).asOption(job);
  }

  /** If so, an output that it needed may now differ only because of the upgrade. */
  public boolean ranInAnEarlierRelease() {
    return generation != GENERATION;
  }

  /** The latest of its run ids, quoted if a shell needs that. */
  public String idForShell() {
    return forShell(runIds.get(runIds.size() - 1));
  }

  public static String forShell(String id) {
    return id.matches("[\\w.:+/@=-]+") ? id : "'" + id.replace("'", "'\\''") + "'";
  }

  /** Whether the run has these parameters, or has none recorded. */
  public boolean mayHaveParameters(String others) {
    return parameters.isEmpty() || parameters.equals(others);
  }

  /** A full list keeps its first id, which is the one that a scheduler will retry with. */
  private static List<String> plus(List<String> ids, String id) {
    List<String> all = new ArrayList<>(ids);
    if (!all.contains(id)) {
      all.add(id);
    }
    if (all.size() > MAX_IDS) {
      all.remove(1);
    }
    return all;
  }
}
