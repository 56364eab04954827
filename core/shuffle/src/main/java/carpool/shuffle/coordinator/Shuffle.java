package carpool.shuffle.coordinator;

import carpool.coding.Layout;
import carpool.coding.Mappers;
import carpool.coding.Member;
import carpool.link.Digest;
import carpool.shuffle.health.Pod;
import carpool.shuffle.health.StageFailure;
import carpool.shuffle.health.StageFailure.Blame;
import carpool.shuffle.protocol.MapReport;
import carpool.shuffle.protocol.RecoveryListing;
import carpool.shuffle.protocol.Request;
import carpool.shuffle.protocol.SealedPartition;
import carpool.shuffle.tasks.Work;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One stage's exchange, as the driver runs it. In order: find what earlier attempts left; map the
 * rest on r nodes each; accept a root for every input; offer rows to their owners meanwhile; make
 * the roots durable; have the owners collect. After that any node can be given any partition.
 */
public final class Shuffle {
  /** Owners are chosen once this part of the inputs has shown how large the partitions are. */
  private static final int SAMPLE_ONE_IN = 8;

  /**
   * @param r how many nodes map each input that has a layout
   * @param priority of its frames; lower goes first
   * @param seatsBySize whether owners may be chosen by the partitions' sizes
   * @param layouts by input, for those that are chunks of a table, or parts of an output
   * @param dealtAs for each partition, the number of the reduce partition whose owner it gets
   */
  public record Plan(
      Digest id,
      int partitions,
      int r,
      int priority,
      boolean seatsBySize,
      Map<Integer, Layout> layouts,
      List<Integer> dealtAs) {
    /** For a stage whose partitions are the reduce partitions themselves. */
    public Plan(
        Digest id,
        int partitions,
        int r,
        int priority,
        boolean seatsBySize,
        Map<Integer, Layout> layouts) {
      this(
          id,
          partitions,
          r,
          priority,
          seatsBySize,
          layouts,
          IntStream.range(0, partitions).boxed().toList());
    }

    Optional<Layout> layout(int input) {
      return Optional.ofNullable(layouts.get(input));
    }
  }

  private final Pod pod;
  private final Plan plan;
  private final Work<MapReport> work;
  private final AcceptedChecksums roots;
  private final List<Integer> inputs;
  private final ShuffleMetrics tally = new ShuffleMetrics();
  private final MapOutputTracker outputs;
  private final Deliveries deliveries;
  private final CompletableFuture<Void> ready = new CompletableFuture<>();
  private final EarlierDeliveries leftovers = new EarlierDeliveries();
  private final Map<Integer, List<Integer>> mappersByInput = new TreeMap<>();
  private final List<Integer> accepted = new ArrayList<>();
  private final long[] partitionBytes;

  /** Whether an earlier attempt got as far as making the roots durable. */
  private boolean wasMapped;

  private Pushes offers;
  private List<Digest> seals;

  public Shuffle(Pod pod, Plan plan, Work<MapReport> work, AcceptedChecksums roots) {
    this.pod = pod;
    this.plan = plan;
    this.work = work;
    this.roots = roots;
    this.inputs = IntStream.range(0, work.inputs()).boxed().toList();
    this.outputs =
        new MapOutputTracker(pod, work, tally, this::onAccepted, ready::completeExceptionally);
    this.deliveries = new Deliveries(pod, plan.id(), pod.newId(), outputs, tally);
    this.partitionBytes = new long[plan.partitions()];
  }

  /**
   * Completes when the roots are durable and the owners that are up have their partitions, or fails
   * with a {@link StageFailure}. The stage must have at least one input.
   */
  public CompletableFuture<Void> start() {
    List<CompletableFuture<?>> findings = new ArrayList<>();
    findings.add(pod.onLoop(roots.read()).thenAccept(known -> known.ifPresent(this::bind)));
    for (Member member : pod.members()) {
      if (pod.isReachable(member.node())) {
        findings.add(survey(member.node(), 0).exceptionally(failure -> null));
      }
    }
    orFail(
        CompletableFuture.allOf(findings.toArray(CompletableFuture<?>[]::new))
            .thenRun(this::mapTheRest));
    return ready;
  }

  private void bind(List<Digest> known) {
    wasMapped = true;
    inputs.forEach(input -> outputs.of(input).bind(known.get(input)));
  }

  private CompletableFuture<Void> survey(int node, int firstInput) {
    return pod.call(node, new Request.Survey(plan.id(), firstInput), tally.control)
        .thenCompose(
            answer -> {
              RecoveryListing page = RecoveryListing.decode(answer);
              reuse(node, page);
              return page.nextInput() > firstInput
                  ? survey(node, page.nextInput())
                  : CompletableFuture.completedFuture(null);
            });
  }

  private void reuse(int node, RecoveryListing holdings) {
    holdings.received().forEach(bundle -> leftovers.add(node, bundle));
    for (MapReport report : holdings.outputs()) {
      if (report.input() < inputs.size() && report.pieceBytes().count() == plan.partitions()) {
        outputs.of(report.input()).add(node, report);
      }
    }
  }

  private void mapTheRest() {
    List<Integer> chunks = new ArrayList<>();
    Map<Integer, List<Integer>> missingReplicas = new TreeMap<>();
    for (int input : inputs) {
      if (outputs.of(input).accept()) {
        tally.mapsReused += outputs.of(input).nodes().size();
        missingReplicas.put(input, missingReplicas(input));
      } else if (plan.layout(input).isPresent() && !availableCandidates(input).isEmpty()) {
        chunks.add(input);
      } else {
        mappersByInput.put(input, availableCandidates(input).stream().limit(1).toList());
      }
    }
    List<List<Integer>> chosen =
        Mappers.choose(
            chunks.stream().map(this::availableCandidates).toList(),
            chunks.stream().mapToLong(work::bytes).toArray(),
            plan.r,
            pod.members().stream().collect(Collectors.toMap(Member::node, Member::capacity)));
    for (int i = 0; i < chunks.size(); i++) {
      mappersByInput.put(chunks.get(i), chosen.get(i));
    }
    Map<Integer, List<Integer>> unmapped = Map.copyOf(mappersByInput);
    missingReplicas.forEach(
        (input, more) ->
            mappersByInput.put(
                input,
                Stream.concat(outputs.of(input).nodes().stream(), more.stream())
                    .sorted()
                    .toList()));
    outputs.start(unmapped, missingReplicas);
  }

  /**
   * The nodes that should still map an input whose output is reused. An attempt that ended in the
   * middle of the maps leaves many inputs on fewer than r nodes, and their rows would cross the
   * link up to r times as often.
   */
  private List<Integer> missingReplicas(int input) {
    List<Integer> have = outputs.of(input).nodes();
    return wasMapped || outputs.of(input).differ() || plan.layout(input).isEmpty()
        ? List.of()
        : availableCandidates(input).stream()
            .filter(node -> !have.contains(node))
            .limit(Math.max(0, plan.r - have.size()))
            .toList();
  }

  private List<Integer> availableCandidates(int input) {
    return work.candidates(input).stream().filter(pod::isAvailable).toList();
  }

  private void onAccepted(int input) {
    accepted.add(input);
    long[] pieceBytes = outputs.of(input).accepted().pieceBytes().toArray();
    for (int partition = 0; partition < partitionBytes.length; partition++) {
      partitionBytes[partition] += pieceBytes[partition];
    }
    if (offers != null) {
      offers.offer(input);
    } else if (accepted.size() * SAMPLE_ONE_IN >= inputs.size()) {
      PartitionAssignment seating =
          PartitionAssignment.choose(pod, plan, partitionBytes)
              .orResumed(pod, plan, leftovers, inputs.size());
      offers = new Pushes(pod, plan, outputs, deliveries, tally, seating, leftovers);
      for (int each : inputs) {
        offers.expect(each, mappersByInput.getOrDefault(each, outputs.of(each).nodes()));
      }
      accepted.forEach(offers::offer);
    }
    if (accepted.size() == inputs.size()) {
      orFail(
          CompletableFuture.allOf(seal(), offers.finish(inputs.size()))
              .thenAccept(ready::complete));
    }
  }

  private CompletableFuture<Void> seal() {
    List<Digest> ours = acceptedRoots();
    return pod.onLoop(roots.propose(ours))
        .thenAccept(
            winner -> {
              if (!winner.equals(ours)) {
                throw new StageFailure(Blame.IRREPRODUCIBLE, "another attempt accepted other rows");
              }
            });
  }

  private void orFail(CompletableFuture<?> step) {
    step.whenComplete(
        (ignored, failure) -> {
          if (failure != null) {
            outputs.onFailure(StageFailure.of(failure, Blame.FINAL));
          }
        });
  }

  public void cancel() {
    outputs.onFailure(new StageFailure(Blame.FINAL, "the stage was cancelled"));
  }

  public Digest id() {
    return plan.id();
  }

  public ShuffleMetrics tally() {
    return tally;
  }

  /**
   * The part of all that it will send that is known to have crossed the link, from 0 to 1. The
   * inputs that are not mapped yet are taken to be like those that are.
   */
  public double partSent() {
    double dueBytes = Math.max(tally.theoryBytes, tally.computedBytes);
    double sent = dueBytes == 0 ? 0 : Math.min(1, (tally.frameBytes + tally.pullBytes) / dueBytes);
    return sent * accepted.size() / inputs.size();
  }

  /** Whether two nodes have made different outputs of some input. */
  public boolean replicasDiffered() {
    return inputs.stream().anyMatch(input -> outputs.of(input).differ());
  }

  // What follows is for after start() has completed.

  public List<Digest> acceptedRoots() {
    return inputs.stream().map(input -> outputs.of(input).accepted().root()).toList();
  }

  /** By input: the memo of its accepted output. */
  public List<byte[]> memos() {
    return inputs.stream().map(input -> outputs.of(input).accepted().memo()).toList();
  }

  public long bytes(int partition) {
    return partitionBytes[partition];
  }

  /** Where the partition was sent. */
  public int owner(int partition) {
    return offers.seating().owners().get(partition);
  }

  /** All the nodes that the partition was sent to, its owner first. */
  public List<Integer> holders(int partition) {
    return List.of(owner(partition));
  }

  /** Sends every partition once more, to other nodes. Completes with what this cost. */
  public CompletableFuture<ShuffleMetrics> offerTo(PartitionAssignment twins) {
    ShuffleMetrics apart = new ShuffleMetrics();
    apart.isForTwins = true;
    Deliveries theirs = new Deliveries(pod, plan.id(), deliveries.session(), outputs, apart);
    Pushes again = new Pushes(pod, plan, outputs, theirs, apart, twins, leftovers);
    inputs.forEach(input -> again.expect(input, outputs.of(input).nodes()));
    inputs.forEach(again::offer);
    return again.finish(inputs.size()).thenApply(ignored -> apart);
  }

  public synchronized SealedPartition sealed(int partition) {
    if (seals == null) {
      seals = sealAll();
    }
    return new SealedPartition(plan.id(), deliveries.session(), partition, seals.get(partition));
  }

  /** All at once, which reads each input's sizes in order. They never change once accepted. */
  private List<Digest> sealAll() {
    List<Digest.Hasher> hashers = Stream.generate(Digest::hasher).limit(plan.partitions()).toList();
    for (int input : inputs) {
      MapReport report = outputs.of(input).accepted();
      for (int p = 0; p < hashers.size(); p++) {
        SealedPartition.include(hashers.get(p), input, report.root(), report.pieceBytes().get(p));
      }
    }
    return hashers.stream().map(Digest.Hasher::finish).toList();
  }

  /** Completes when the node has verified every piece of these partitions. */
  public CompletableFuture<Void> deliver(int node, List<Integer> partitions) {
    return deliveries.deliver(node, partitions, inputs);
  }

  /**
   * Brings the driver a partition that was delivered to this node, from {@code offset} to its end
   * or to the first window that makes {@code most} bytes.
   */
  public CompletableFuture<byte[]> read(int node, int partition, long offset, int most) {
    return read(node, sealed(partition), offset, most, new ByteArrayOutputStream());
  }

  private CompletableFuture<byte[]> read(
      int node, SealedPartition sealed, long offset, int most, ByteArrayOutputStream rows) {
    return pod.call(node, new Request.Read(sealed, offset + rows.size()), tally.control)
        .thenCompose(
            window -> {
              rows.writeBytes(window);
              return window.length < Request.Read.WINDOW_BYTES || rows.size() >= most
                  ? CompletableFuture.completedFuture(rows.toByteArray())
                  : read(node, sealed, offset, most, rows);
            });
  }

  /** A reader on this node found pieces missing: the next delivery there looks again. */
  public void distrust(int node) {
    deliveries.forget(node);
  }
}
