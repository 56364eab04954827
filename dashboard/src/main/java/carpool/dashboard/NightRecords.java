package carpool.dashboard;

import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.JobRecord.State;
import carpool.metadata.jobs.Night;
import carpool.metadata.metrics.CostMetrics;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * A night and its jobs, as the journal has them. With what the drivers say, they give what is
 * shown.
 *
 * @param precedents by job, for those that have one
 */
record NightRecords(Night night, List<JobRecord> jobs, Map<String, LastRun> precedents) {
  /** A program may have thousands. {@code carpool report --stages} lists them all. */
  private static final int MAX_STAGES_SHOWN = 12;

  static long endedMillis(Night night, JobRecord finished) {
    return night.submittedAtMillis() + Math.round(finished.seconds() * 1000);
  }

  boolean isFinished() {
    return jobs.stream().allMatch(job -> job.state().finished() && job.missingOutput() == null);
  }

  /** Of the last of its jobs to end so far. */
  long endedMillis() {
    return jobs.stream()
        .mapToLong(job -> endedMillis(night, job))
        .max()
        .orElse(night.submittedAtMillis());
  }

  List<Snapshot.Job> views(DriverView drivers, long nowMillis) {
    return jobs.stream().map(job -> view(job, course(job, drivers, nowMillis))).toList();
  }

  DeadlineForecast outlook(DriverView drivers, long nowMillis) {
    if (isFinished()) {
      return DeadlineForecast.ofFinished(night, endedMillis());
    }
    List<JobProgress> work =
        jobs.stream()
            .filter(NightRecords::isWork)
            .map(job -> course(job, drivers, nowMillis))
            .toList();
    return DeadlineForecast.ofUnfinished(night, new Estimate(work, nowMillis), nowMillis);
  }

  /** A job that ended short, or needed no run, would flatter the pace. */
  private static boolean isWork(JobRecord job) {
    return !job.state().finished() || job.state() == State.COMPLETE && job.startedAtMillis() > 0;
  }

  private JobProgress course(JobRecord record, DriverView drivers, long nowMillis) {
    String name = record.job().name();
    LastRun precedent = precedents.get(name);
    boolean plansAsItRuns = record.job().isProgram() || drivers.stagesDone().containsKey(name);
    double progress =
        plansAsItRuns && record.state() == State.RUNNING
            ? JobProgress.ofProgram(
                drivers.stagesDone().getOrDefault(name, 0.0),
                Math.max(0, nowMillis - record.startedAtMillis()),
                precedent)
            : drivers.progress().getOrDefault(name, 0.0);
    return new JobProgress(
        name,
        record.job().needs().values(),
        record.job().isProgram(),
        record.startedAtMillis() == 0 ? null : record.startedAtMillis(),
        drivers.efforts().getOrDefault(name, 0.0),
        record.state().finished() ? 1 : Math.min(JobProgress.MAX_PROGRESS, progress),
        precedent);
  }

  private Snapshot.Job view(JobRecord job, JobProgress course) {
    CostMetrics figures = job.figures();
    boolean isGuess = course.isProgram() && course.precedent() == null && !job.state().finished();
    return new Snapshot.Job(
        course.name(),
        job.state().word(),
        job.posting().hasPod() ? job.posting().pod() : null,
        course.startedMillis(),
        job.state().finished() ? endedMillis(night, job) : null,
        isGuess ? null : course.progress(),
        Objects.requireNonNullElse(
            job.error(), job.state() == State.QUEUED ? awaited(course) : job.progress()),
        figures.shuffleBytes(),
        figures.computedShuffleBytes(),
        figures.uncodedShuffleBytes(),
        figures.outputCopyBytes(),
        stagesOf(job),
        job.state() == State.COMPLETE && job.output() != null && job.output().choices() != null
            ? job.output().choices().explainHotKeys()
            : List.of());
  }

  private static List<Snapshot.Stage> stagesOf(JobRecord job) {
    return job.stages().stream()
        .filter(stage -> stage.size() != null && stage.size().longestTaskSeconds() > 0)
        .map(
            stage ->
                new Snapshot.Stage(
                    stage.description(),
                    stage.size().longestTaskSeconds(),
                    stage.size().medianTaskSeconds()))
        .sorted(Comparator.comparingDouble(Snapshot.Stage::longestTaskSeconds).reversed())
        .limit(MAX_STAGES_SHOWN)
        .toList();
  }

  private String awaited(JobProgress course) {
    List<String> names =
        jobs.stream()
            .filter(job -> !job.state().finished())
            .map(job -> job.job().name())
            .filter(course.needs()::contains)
            .toList();
    return names.isEmpty() ? "" : "needs " + String.join(", ", names);
  }
}
