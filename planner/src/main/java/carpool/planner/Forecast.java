package carpool.planner;

import static java.util.Comparator.comparingDouble;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import carpool.coding.Layout;
import carpool.planner.Excess.Limit;
import carpool.planner.Plan.ClassUse;
import carpool.planner.Plan.PodUse;
import carpool.planner.Plan.TableUse;
import carpool.planner.Workload.Job;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Predicts a night for one division into pods and one setting. */
public final class Forecast {
  private final Hardware hardware;
  private final Workload workload;
  private final Setting setting;
  private final Calibration calibration;
  private final Map<Integer, List<Integer>> nodesByPod;
  private List<PodNight> pods;

  private Forecast(
      Hardware hardware, Workload workload, int[] podOf, Setting setting, Calibration calibration) {
    this.hardware = hardware;
    this.workload = workload;
    this.setting = setting;
    this.calibration = calibration;
    this.nodesByPod =
        new TreeMap<>(
            IntStream.range(0, podOf.length).boxed().collect(groupingBy(id -> podOf[id])));
  }

  /**
   * @param podOf the pod of each node, counted from 0
   */
  public static Plan of(
      Hardware hardware, Workload workload, int[] podOf, Setting setting, Calibration calibration) {
    return new Forecast(hardware, workload, podOf, setting, calibration).plan();
  }

  private Plan plan() {
    int nodes = nodesByPod.values().stream().mapToInt(List::size).max().orElseThrow();
    if (nodes > Layout.MAX_MEMBERS) {
      var excess = new Excess(Limit.POD_NODES, "pod", nodes, Layout.MAX_MEMBERS);
      List<PodUse> idle = nodesByPod.keySet().stream().map(pod -> podUse(pod, List.of())).toList();
      return new Plan(
          idle, setting, List.of(), List.of(), 0, null, null, null, null, null, List.of(excess));
    }
    pods = emptyPods(Math.min(nodesByPod.size(), workload.jobs().size()));
    Map<String, Integer> podOfJob =
        Postings.spread(workload, pods, hardware.network().linkBytesPerSecond());
    pods = emptyPods(Set.copyOf(podOfJob.values()).size());
    workload.jobs().forEach(job -> pods.get(podOfJob.get(job.name())).add(job));
    Postings.storeUnread(workload, pods);
    int mostJobs = pods.stream().mapToInt(night -> night.jobs.size()).max().orElseThrow();
    // A driver holds a job back while its shuffles do not fit beside those under way.
    int atOnce = Math.min(Limits.JOBS_AT_ONCE, mostJobs);
    List<ClassUse> classes = classUses(atOnce);
    while (atOnce > 1 && classes.stream().anyMatch(use -> use.diskShare() > 1)) {
      classes = classUses(--atOnce);
    }
    List<TableUse> tables = workload.tableBytes().keySet().stream().map(this::tableUse).toList();
    Transfers transfers = new Transfers(hardware, calibration, pods);
    return new Plan(
        pods.stream().map(night -> podUse(night.pod.id, night.jobs)).toList(),
        setting,
        tables,
        classes,
        atOnce,
        night(pods, atOnce),
        nightAfter(1, atOnce),
        workload.newShare() == null ? null : nightAfter(1 - workload.newShare(), atOnce),
        transfers.load(workload),
        transfers.fetch(),
        excesses(tables, classes, atOnce));
  }

  /** The pods that have jobs share the link, which makes its bytes dearer to each. */
  private List<PodNight> emptyPods(int busyPods) {
    var shared =
        new PodModel.Shared(hardware, workload, setting, calibration, Math.max(1, busyPods));
    return nodesByPod.entrySet().stream()
        .map(pod -> new PodNight(new PodModel(pod.getKey(), pod.getValue(), shared)))
        .toList();
  }

  private PodUse podUse(int pod, List<Job> jobs) {
    Map<String, Long> nodes =
        nodesByPod.get(pod).stream()
            .map(hardware.nodes()::get)
            .collect(groupingBy(Machine::nodeClass, LinkedHashMap::new, counting()));
    return new PodUse(pod, nodes, jobs.stream().map(Job::name).sorted().toList());
  }

  private List<ClassUse> classUses(int jobsAtOnce) {
    BinaryOperator<ClassUse> fuller = BinaryOperator.maxBy(comparingDouble(ClassUse::diskShare));
    return List.copyOf(
        pods.stream()
            .flatMap(night -> new Footprint(night, jobsAtOnce).uses().stream())
            .collect(toMap(ClassUse::name, use -> use, fuller, LinkedHashMap::new))
            .values());
  }

  private TableUse tableUse(String name) {
    List<PodNight> storing = pods.stream().filter(night -> night.tables.contains(name)).toList();
    Stored table = storing.get(0).pod.stored(name);
    Layout layout = table.layout;
    double[] unitBytes =
        storing.stream()
            .flatMap(night -> night.stages().stream())
            .filter(stage -> stage.stage().tables().contains(name))
            .mapToDouble(stage -> layout.meanUnitShare() * stage.bytes())
            .sorted()
            .toArray();
    return new TableUse(
        name,
        table.bytes,
        storing.stream().map(night -> night.pod.id).toList(),
        layout.family(),
        layout.r(),
        Math.round(layout.batchCount()),
        Math.round(table.chunks),
        table.chunkBytes,
        table.load(layout.r()) / table.load(1),
        unitBytes.length == 0 ? 0 : Math.round(unitBytes[unitBytes.length / 2]),
        unitBytes.length == 0 ? 0 : Math.round(unitBytes[unitBytes.length - 1]));
  }

  /** A night that finds runs for this part of each table. */
  private Plan.Night nightAfter(double oldShare, int jobsAtOnce) {
    return night(
        pods.stream()
            .map(first -> first.reusing(oldShare * new Footprint(first, jobsAtOnce).keptShare()))
            .toList(),
        jobsAtOnce);
  }

  private Plan.Night night(List<PodNight> pods, int jobsAtOnce) {
    Cost total = pods.stream().map(PodNight::cost).reduce(Cost.NONE, Cost::plus);
    double computedBytes = 0;
    int running = 0;
    Map<Integer, Long> uncodedByR = new TreeMap<>();
    for (PodNight night : pods) {
      running += Math.min(jobsAtOnce, night.jobs.size());
      for (StageModel stage : night.stages()) {
        computedBytes += stage.sentBytes(hardware.network().multicast());
        uncodedByR.merge(stage.r(), Math.round(night.pod.uncodedBytes(stage.stage())), Long::sum);
      }
    }
    BusyTimes busy = new BusyTimes(hardware, pods, jobsAtOnce);
    double evenSeconds = calibration.makespanSeconds(busy.seconds(), running);
    List<Plan.LongestTask> tasks = longestTasks();
    double longestSeconds = tasks.isEmpty() ? 0 : tasks.get(0).seconds();
    return new Plan.Night(
        Math.round(total.linkBytes()),
        Math.round(total.linkBytes() - total.repeatedBytes()),
        Math.round(computedBytes),
        uncodedByR,
        total.cpuSeconds(),
        busy.disk().byUse(),
        busy.seconds(),
        tasks,
        evenSeconds,
        Math.max(evenSeconds, longestSeconds),
        withLostNode(pods, jobsAtOnce, running, longestSeconds));
  }

  /** A task that the node had begun is repeated. */
  private Plan.WithLostNode withLostNode(
      List<PodNight> pods, int jobsAtOnce, int running, double longestTaskSeconds) {
    List<LostNode> afterLoss = pods.stream().map(LostNode::new).toList();
    BusyTimes busy = new BusyTimes(hardware, afterLoss, jobsAtOnce);
    return new Plan.WithLostNode(
        Math.round(afterLoss.stream().mapToDouble(pod -> pod.cost().linkBytes()).sum()),
        busy.disk().byUse(),
        busy.seconds(),
        Math.max(calibration.makespanSeconds(busy.seconds(), running), longestTaskSeconds)
            + longestTaskSeconds);
  }

  private List<Plan.LongestTask> longestTasks() {
    return workload.jobs().stream()
        .map(
            job ->
                new Plan.LongestTask(
                    job.name(), job.longestTaskCpuSeconds() / hardware.coreSpeed()))
        .filter(task -> task.seconds() > 0)
        .sorted(comparingDouble(Plan.LongestTask::seconds).reversed())
        .toList();
  }

  /** A partition lies whole on one node, which may be any node of the pod. */
  private static List<Excess> partitionDemands(PodNight night, List<ClassUse> classes) {
    long roomBytes = classes.stream().mapToLong(ClassUse::diskBytes).min().orElseThrow();
    List<Excess> demands = new ArrayList<>();
    for (Job job : night.jobs) {
      for (StageModel stage : night.stagesOf(List.of(job))) {
        Workload.Measured measured = stage.stage().measured();
        if (measured != null) {
          long bytes = Math.round(stage.bytes() * measured.largestPartitionShare());
          demands.add(new Excess(Limit.PARTITION, job.name(), bytes, roomBytes));
        }
      }
    }
    return demands;
  }

  private List<Excess> excesses(List<TableUse> tables, List<ClassUse> classes, int jobsAtOnce) {
    List<Excess> demands = new ArrayList<>();
    for (ClassUse use : classes) {
      demands.add(new Excess(Limit.DISK, use.name(), use.usedDiskBytes(), use.diskBytes()));
      demands.add(new Excess(Limit.MEMORY, use.name(), use.usedMemoryBytes(), use.memoryBytes()));
    }
    pods.forEach(night -> demands.addAll(new Heaps(night, tables, jobsAtOnce).demands()));
    pods.forEach(night -> demands.addAll(partitionDemands(night, classes)));
    return Stream.of(Limit.values())
        .map(
            limit ->
                demands.stream()
                    .filter(demand -> demand.limit() == limit && demand.ratio() > 1)
                    .toList())
        .filter(exceeded -> !exceeded.isEmpty())
        .map(exceeded -> Collections.max(exceeded, comparingDouble(Excess::ratio)))
        .toList();
  }
}
