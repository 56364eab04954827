package carpool.shuffle.sim;

import carpool.coding.Member;
import carpool.link.Calls;
import carpool.shuffle.health.NodeTracker;
import carpool.shuffle.protocol.Messages;
import carpool.shuffle.protocol.Pong;
import carpool.shuffle.protocol.Sighting;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Nodes of one core each for {@link ReduceStage}s. Nodes 0 and 1 are a pair, and so on. */
final class PairedPod {
  final Events events;
  final NodeTracker tracker;
  final Executors executors;
  final int nodes;
  final int victim;
  int victimsSlowness = 1;

  private final Runnable step;
  private final IntConsumer crash;
  private Map<Integer, CompletableFuture<byte[]>> delayedAnswers = Map.of();

  private Set<Integer> sendingToPeers = Set.of();

  private PairedPod(
      Events events, NodeTracker tracker, int home, Runnable step, IntConsumer crash) {
    this.events = events;
    this.tracker = tracker;
    this.executors = new Executors(events, node -> 1);
    this.nodes = tracker.members().size();
    this.victim = (home + 2) % nodes;
    tracker.setPairs(
        IntStream.range(0, nodes / 2).mapToObj(n -> List.of(2 * n, 2 * n + 1)).toList());
    this.step = step;
    this.crash = crash;
  }

  /** Its daemons only answer pings, and it may run for longer than a {@link World}. */
  static PairedPod withoutWorkers(int nodes) {
    Events events = new Events(1);
    Set<Integer> down = new HashSet<>();
    Map<Integer, CompletableFuture<byte[]>> delayed = new HashMap<>();
    Set<Integer> sending = new HashSet<>();
    Calls calls =
        (node, request, meter) ->
            down.contains(node)
                ? new CompletableFuture<>()
                : delayed.getOrDefault(
                    node, CompletableFuture.completedFuture(pong(request, sending)));
    NodeTracker tracker =
        new NodeTracker(oneCoreEach(nodes), 1, new Program(events, 0), calls, events.random);
    IntStream.range(0, nodes).forEach(node -> tracker.executors().setPresent(node, true));
    PairedPod pod = new PairedPod(events, tracker, 0, events::runNext, down::add);
    pod.delayedAnswers = delayed;
    pod.sendingToPeers = sending;
    return pod;
  }

  private static byte[] pong(byte[] request, Set<Integer> sending) {
    Pong.Builder pong = Pong.newBuilder();
    Messages.decode(request).getPing().getLateList().stream()
        .filter(sending::contains)
        .forEach(node -> pong.addSightings(Sighting.newBuilder().setPeer(node)));
    return pong.build().toByteArray();
  }

  static void inWorld(int nodes, Consumer<PairedPod> test) {
    Job job = new Job(6, 6, 6, 1_000, false, 0, 0);
    // A harmless fault, because a run without any is also held to P6.
    var strikes = List.of(new Scenario.Strike(Fault.FRAME_DUPLICATION, 0, 0, 1));
    Scenario mixed = Scenario.of(1, nodes, 2, 1, job, strikes);
    World.run(
        new Scenario(
            1,
            oneCoreEach(nodes),
            mixed.layout(),
            mixed.holders(),
            1,
            false,
            false,
            job,
            strikes,
            0),
        world -> {},
        world ->
            test.accept(
                new PairedPod(
                    world.events,
                    world.driver().pod,
                    world.driver().program.node,
                    world::step,
                    node -> world.machines.get(node).crash())));
  }

  private static List<NodeTracker.Node> oneCoreEach(int nodes) {
    return IntStream.range(0, nodes)
        .mapToObj(id -> new NodeTracker.Node(new Member(id, 1), "n" + id, "h" + id))
        .toList();
  }

  void runFor(long millis) {
    for (long endMillis = events.nowMillis() + millis; events.nowMillis() < endMillis; ) {
      step.run();
    }
  }

  /** For a pod {@link #withoutWorkers}. */
  void delayAnswers(List<Integer> some, long millis) {
    CompletableFuture<byte[]> answer = new CompletableFuture<>();
    some.forEach(node -> delayedAnswers.put(node, answer));
    events.after(millis, () -> answer.complete(new byte[0]));
  }

  /** For a pod {@link #withoutWorkers}: the other nodes get bytes from this one for so long. */
  void sendToPeers(int node, long millis) {
    sendingToPeers.add(node);
    events.after(millis, () -> sendingToPeers.remove(node));
  }

  void loseVictim() {
    crash.accept(victim);
    executors.lose(victim);
  }
}
