package carpool.dashboard;

import carpool.dashboard.Snapshot.Health;
import carpool.metadata.jobs.Night;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;

/** Made-up snapshots, of a size that no test can run. */
final class Samples {
  static final long START = 1_800_000_000_000L;
  static final long MINUTE = 60_000;
  static final String NASTY = "</script><img src=\"x\"> \\ {{style}}";

  private Samples() {}

  static Night night(long deadlineMillis) {
    return new Night(
        "id", List.of(), 0, true, false, START, "nightly", deadlineMillis, Map.of(), false);
  }

  static JobProgress course(Long startedMillis, double effort, double progress, LastRun precedent) {
    return new JobProgress("job", List.of(), false, startedMillis, effort, progress, precedent);
  }

  /**
   * 600 nodes in 40 pods, two hours into 40 jobs. A node is down, two lag, a job failed and one was
   * cancelled.
   */
  static Snapshot larkspur() {
    Random random = new Random(1);
    long now = START + 120 * MINUTE;
    List<Snapshot.Job> jobs = IntStream.range(0, 40).mapToObj(i -> job(i, now, random)).toList();
    Ticks ticks = Ticks.between(START, now);
    List<LinkUse> steps =
        IntStream.range(1, ticks.count())
            .mapToObj(i -> new LinkUse(25 + random.nextInt(9), random.nextInt(4), i / 30))
            .map(step -> step.times(1e9))
            .toList();
    return new Snapshot(
        "pool",
        now,
        true,
        DeadlineForecast.ofUnfinished(
            night(START + 240 * MINUTE),
            new Estimate(List.of(course(START, 1, 0.65, null)), now),
            now),
        jobs,
        new Snapshot.Link(START, ticks.stepMillis(), steps),
        IntStream.range(0, 40).mapToObj(pod -> new Snapshot.Pod(pod, "large" + pod)).toList(),
        IntStream.range(0, 600).mapToObj(id -> node(id, random)).toList(),
        List.of(
            new Snapshot.Index(
                "scans(parcel)",
                31_000_000_000_000L,
                List.of("dwell", "legs"),
                29_000_000_000_000L)));
  }

  private static Snapshot.Job job(int index, long now, Random random) {
    long start = START + index * 210_000L;
    long end = start + (20 + random.nextInt(50)) * MINUTE;
    boolean hasEnded = end <= now;
    String state =
        index == 7
            ? "failed"
            : index == 11
                ? "cancelled"
                : hasEnded ? "complete" : start > now ? "queued" : "running";
    long uncoded = hasEnded ? random.nextLong(2_000_000_000_000L) : 0;
    return new Snapshot.Job(
        "job_" + index,
        state,
        start > now ? null : index,
        start > now ? null : start,
        hasEnded ? end : null,
        Math.max(0, Math.min(1, (now - start) / (double) (end - start))),
        index == 7 ? NASTY : "",
        uncoded / 4,
        uncoded / 5,
        uncoded,
        uncoded / 20,
        List.of(new Snapshot.Stage("scans to files", 95, 2.5)),
        hasEnded ? List.of("split the hot keys of the join on hub") : List.of());
  }

  private static Snapshot.Node node(int id, Random random) {
    int size = id < 80 ? 0 : id < 480 ? 1 : 2;
    String nodeClass = List.of("small", "mid", "large").get(size);
    Health health = id == 99 ? Health.DOWN : id % 300 == 13 ? Health.LAGGING : Health.UP;
    long disk = 2_000_000_000_000L << size;
    long memory = 16_000_000_000L << size;
    var vitals =
        new Vitals(
            random.nextLong(disk / 2, disk / 3 * 2),
            random.nextLong(memory / 3, memory / 5 * 4),
            0,
            LinkUse.NONE);
    return new Snapshot.Node(
        nodeClass + id,
        nodeClass,
        id % 40,
        "rack" + id % 15,
        health,
        health == Health.LAGGING ? "it is much slower than its peers" : null,
        disk,
        memory,
        health == Health.DOWN ? null : vitals);
  }
}
