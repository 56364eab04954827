package carpool.shuffle.sim;

import carpool.coding.Batch;
import carpool.coding.Layout;
import carpool.coding.Member;
import carpool.coding.Pairing;
import carpool.link.Digest;
import carpool.shuffle.coordinator.Audience;
import carpool.shuffle.health.NodeTracker;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * A pod, a job and what befalls them, all drawn from a seed.
 *
 * @param holders by chunk
 * @param r at which the first stage runs; at most the layout's
 * @param twins whether two nodes write each part
 * @param codedTwins whether every stage's partitions are sent to twins too, who read half of them
 * @param bufferBytes of each daemon, for passes
 */
record Scenario(
    long seed,
    List<NodeTracker.Node> nodes,
    Layout layout,
    List<List<Integer>> holders,
    int r,
    boolean twins,
    boolean codedTwins,
    Job job,
    List<Strike> strikes,
    long bufferBytes) {
  static final long FOR_EVER = 1_000_000_000;

  record Strike(Fault fault, int node, long atMillis, long forMillis) {}

  private static final List<Fault> RESTARTS =
      List.of(Fault.DRIVER_CRASH, Fault.DRIVER_PAUSE, Fault.BLACKOUT);

  /** Of ten seeds, one is calm, four have one fault, one has restarts and four are storms. */
  static Scenario of(long seed) {
    Random random = new Random(Digest.hasher().putLong(seed).finish().low());
    int nodes = random.nextInt(4, 9);
    int copies = random.nextInt(2, Math.min(4, nodes - 2) + 1);
    List<Fault> any = List.of(Fault.values());
    List<Strike> strikes =
        switch ((int) (seed % 10)) {
          case 0 -> List.of();
          case 1, 2, 3, 4 -> strikes(random, any, 1, nodes);
          case 5 -> strikes(random, RESTARTS, random.nextInt(2, 4), nodes);
          default -> strikes(random, any, random.nextInt(2, 13), nodes);
        };
    // Large pieces fill waves and early pulls. P6 needs units worth a frame's header.
    int pieceBytes =
        random.nextInt(100) == 0 ? 150_000 : strikes.isEmpty() ? 20_000 : 1 << random.nextInt(12);
    Job job =
        new Job(
            random.nextInt(strikes.isEmpty() ? 12 : 1, 25),
            random.nextInt(strikes.isEmpty() ? nodes : 1, 13),
            random.nextInt(1, 9),
            pieceBytes,
            random.nextInt(4) == 0,
            strikes.isEmpty() ? 0.1 : new double[] {0, 0, 0.3, 0.9}[random.nextInt(4)],
            random.nextInt(6) == 0 ? 0.3 : 0);
    int r = random.nextBoolean() ? copies : random.nextInt(1, copies + 1);
    return of(seed, nodes, copies, r, job, strikes);
  }

  static Scenario of(long seed, int count, int copies, int r, Job job, List<Strike> strikes) {
    Random random = new Random(Digest.hasher().putLong(~seed).finish().low());
    // With two hosts, the loss of one node could leave nowhere for a second copy.
    int hosts = new int[] {1, 3, count}[random.nextInt(3)];
    List<NodeTracker.Node> nodes =
        IntStream.range(0, count)
            .mapToObj(
                id ->
                    new NodeTracker.Node(
                        new Member(id, 1 << random.nextInt(3)), "n" + id, "h" + id % hosts))
            .toList();
    List<Member> members = nodes.stream().map(NodeTracker.Node::member).toList();
    Layout layout =
        random.nextBoolean() ? Layout.complete(members, copies) : Layout.grid(members, copies);
    List<Batch> batches = new ArrayList<>(layout.batches());
    Collections.shuffle(batches, random);
    List<List<Integer>> holders =
        IntStream.range(0, job.chunks())
            .mapToObj(chunk -> batches.get(chunk % batches.size()).holders())
            .toList();
    boolean twins = random.nextInt(3) == 0;
    return new Scenario(
        seed, nodes, layout, holders, r, twins, twins && random.nextBoolean(), job, strikes, 0);
  }

  /**
   * As {@link #of(long)}, with the same faults and job, but on a pod that stores the table
   * mirrored. Half of these pods have an odd number of nodes, and so a spare.
   */
  static Scenario mirrored(long seed) {
    Scenario plain = of(seed);
    Random random = new Random(Digest.hasher().putLong(seed).putLong(seed).finish().low());
    int r = new int[] {1, 2, 4, 4}[random.nextInt(4)];
    return mirrored(seed, plain.nodes.size() + 2, r, plain.job, plain.strikes);
  }

  /** The strikes of {@link #mirrored} never reach its last two nodes. These spare the first two. */
  static Scenario mirroredWithOtherVictims(long seed) {
    Scenario same = mirrored(seed);
    List<Strike> moved =
        same.strikes.stream()
            .map(it -> new Strike(it.fault, it.node + 2, it.atMillis, it.forMillis))
            .toList();
    return mirrored(seed, same.nodes.size(), same.r, same.job, moved);
  }

  static Scenario mirrored(long seed, int count, int r, Job job, List<Strike> strikes) {
    Scenario plain = of(seed, count, 2, 2, job, strikes);
    List<Member> members = plain.nodes.stream().map(NodeTracker.Node::member).toList();
    Layout layout = Layout.mirrored(Pairing.of(members, List.of(id -> plain.nodes.get(id).host())));
    List<Batch> batches = new ArrayList<>(layout.batches());
    Collections.shuffle(batches, new Random(seed));
    List<List<Integer>> holders =
        IntStream.range(0, job.chunks())
            .mapToObj(chunk -> batches.get(chunk % batches.size()).holders())
            .toList();
    return new Scenario(
        seed, plain.nodes, layout, holders, r, seed % 4 > 0, false, job, strikes, 0);
  }

  /**
   * One of the other two kinds, on nodes that have buffers. These range from too small for one unit
   * to large enough for a whole round, so that rounds have any number of passes.
   */
  static Scenario inPasses(long seed) {
    Random random = new Random(Digest.hasher().putLong(seed).putString("passes").finish().low());
    Scenario base = random.nextBoolean() ? of(seed) : mirrored(seed);
    long bufferBytes = (base.job.pieceBytes() + 32L) << random.nextInt(1, 9);
    return new Scenario(
        seed,
        base.nodes,
        base.layout,
        base.holders,
        base.r,
        base.twins,
        base.codedTwins,
        base.job,
        base.strikes,
        bufferBytes);
  }

  /** The same pod, job and faults, with or without a second writer for each part. */
  Scenario withTwins(boolean hasTwins) {
    return new Scenario(
        seed, nodes, layout, holders, r, hasTwins, false, job, strikes, bufferBytes);
  }

  /** The same, but its second stage has one partition, as a broadcast does. */
  Scenario withABroadcast() {
    Job changed =
        new Job(
            job.chunks(),
            job.firstPartitions(),
            1,
            job.pieceBytes(),
            job.skewed(),
            job.emptyOdds(),
            job.whimOdds());
    return new Scenario(
        seed, nodes, layout, holders, r, twins, false, changed, strikes, bufferBytes);
  }

  /** As if the second stage's partitions were replies to the table's first chunks. */
  Audience holdersOfChunks() {
    return new Audience.Holders(
        IntStream.range(0, job.secondPartitions())
            .mapToObj(partition -> holders.get(partition % holders.size()))
            .toList());
  }

  List<List<Integer>> pairs() {
    return layout.pairs().stream()
        .map(pair -> pair.members().stream().map(Member::node).toList())
        .toList();
  }

  private static List<Strike> strikes(Random random, List<Fault> faults, int count, int nodes) {
    List<Strike> strikes = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      Fault fault = faults.get(random.nextInt(faults.size()));
      long forMillis = (long) (20 * Math.pow(1_500, random.nextDouble()));
      if (fault == Fault.DRIVER_PAUSE && random.nextBoolean()) {
        forMillis = World.SESSION_MILLIS + random.nextInt(3_000);
      } else if (count == 1 && fault != Fault.BLACKOUT && random.nextBoolean()) {
        forMillis = FOR_EVER;
      }
      long atMillis = 400 + random.nextInt(1_800 + 1_200 * i);
      strikes.add(new Strike(fault, random.nextInt(nodes), atMillis, forMillis));
    }
    return strikes;
  }

  boolean hasTrial() {
    return seed / 10 % 4 == 3;
  }

  int twinOf(int owner) {
    return (owner + 1) % nodes.size();
  }

  int frameBytes() {
    return Math.min(60_000, 64 + job.pieceBytes() / 2);
  }

  /** Only faults of several nodes at once may fail a job. */
  boolean mustComplete() {
    return strikes.size() <= 1 || strikes.stream().allMatch(s -> RESTARTS.contains(s.fault));
  }
}
