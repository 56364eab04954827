package carpool.shuffle.coordinator;

import carpool.coding.Family;
import carpool.coding.Layout;
import carpool.link.Digest;
import carpool.shuffle.protocol.Lanes;
import carpool.shuffle.protocol.MappedBatch;
import carpool.shuffle.protocol.Messages;
import carpool.shuffle.protocol.OpenRound;
import carpool.shuffle.protocol.Participant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/**
 * Who takes part in a round, and who has which of its inputs. That is all that the driver says: it
 * grows with the inputs and the nodes, but not with the groups, which the nodes work out.
 *
 * <p>An input counts as mapped by a pair only if all of the pair's nodes in the round have it,
 * since they all must cancel it. One that no participant has in this way is sent uncoded by one of
 * its mappers, which then takes part once more, on its own. So are all inputs of {@link
 * Multicasts}.
 */
final class RoundPlan {
  /**
   * A partner that lacks more than this part of its pair's inputs stays out of the round, and its
   * partner works alone. With fewer missing, it is cheaper to send just those inputs uncoded.
   */
  private static final double MAX_MISSING = 0.25;

  private record BatchKey(List<Integer> mappers, int lanes) {}

  private final Pushes.Context stage;
  private final Predicate<Integer> canTakePart;
  private final Map<Integer, List<BiPredicate<Integer, Digest>>> earlier;
  private final List<Owner> owners = new ArrayList<>();
  private final Map<Integer, List<Integer>> ownersByNode = new HashMap<>();
  private final List<Participant> participants = new ArrayList<>();
  private final Map<Integer, Integer> participantsByNode = new HashMap<>();
  private final Map<Integer, Integer> loneMappersByNode = new HashMap<>();
  private final Map<Layout, Integer> laneNumbers = new IdentityHashMap<>();
  private final List<Lanes> lanes = new ArrayList<>();
  private final Map<Integer, List<MappedBatch>> batchesByNode = new TreeMap<>();

  /**
   * @param inputs accepted, and ascending
   * @param canTakePart tells the nodes that may
   */
  static CompletableFuture<RoundPlan> of(
      Pushes.Context stage, List<Integer> inputs, Predicate<Integer> canTakePart) {
    RoundPlan plan = new RoundPlan(stage, inputs, canTakePart);
    Map<BatchKey, MappedBatch.Builder> batches = new LinkedHashMap<>();
    return stage
        .pod()
        .loop()
        .inSlices(inputs.size(), index -> plan.addInput(inputs.get(index), batches))
        .thenApply(
            ignored -> {
              batches.values().forEach(batch -> plan.addBatch(batch.build()));
              return plan;
            });
  }

  private RoundPlan(Pushes.Context stage, List<Integer> inputs, Predicate<Integer> canTakePart) {
    this.stage = stage;
    this.canTakePart = canTakePart;
    addOwners(inputs);
    this.earlier = earlierDeliveries();
  }

  private void addInput(int input, Map<BatchKey, MappedBatch.Builder> batches) {
    List<Integer> mappers = mappersOf(input);
    BitSet delivered = delivered(input);
    if (!mappers.isEmpty() && (earlier.isEmpty() || isWanted(input, mappers, delivered))) {
      MappedBatch.Builder batch =
          batches.computeIfAbsent(
              new BatchKey(mappers, lanesOf(input)),
              key -> MappedBatch.newBuilder().addAllMappers(mappers).setLanes(key.lanes));
      batch.addInputs(input);
      if (!earlier.isEmpty()) {
        batch.addDelivered(Messages.bytes(delivered));
      }
    }
  }

  private void addBatch(MappedBatch batch) {
    for (int mapper : batch.getMappersList()) {
      for (int node : participants.get(mapper).getNodesList()) {
        batchesByNode.computeIfAbsent(node, key -> new ArrayList<>()).add(batch);
      }
    }
  }

  private void addOwners(List<Integer> inputs) {
    Map<Integer, BitSet> codedInputsByNode = new HashMap<>();
    for (int i = 0; i < inputs.size(); i++) {
      if (stage.isMirrored(inputs.get(i))) {
        for (int node : stage.outputs().of(inputs.get(i)).nodes()) {
          codedInputsByNode.computeIfAbsent(node, key -> new BitSet()).set(i);
        }
      }
    }
    for (Owner owner : stage.owners()) {
      List<Integer> nodes = owner.nodes().stream().filter(canTakePart).toList();
      if (nodes.size() == 2) {
        BitSet first = codedInputsByNode.getOrDefault(nodes.get(0), new BitSet());
        BitSet second = codedInputsByNode.getOrDefault(nodes.get(1), new BitSet());
        BitSet both = (BitSet) first.clone();
        both.and(second);
        int most = Math.max(first.cardinality(), second.cardinality());
        if (both.cardinality() < (1 - MAX_MISSING) * most) {
          nodes = List.of(nodes.get(first.cardinality() == most ? 0 : 1));
        }
      }
      if (!nodes.isEmpty()) {
        for (int node : nodes) {
          if (stage.ownersMap()) {
            participantsByNode.put(node, participants.size());
          }
          if (!owner.partitions().isEmpty()) {
            ownersByNode.computeIfAbsent(node, key -> new ArrayList<>()).add(participants.size());
          }
        }
        List<Integer> holders = nodes.stream().filter(owner.holders()::contains).toList();
        owners.add(new Owner(nodes, owner.partitions(), holders));
        participants.add(
            Participant.newBuilder()
                .addAllNodes(nodes)
                .addAllPartitions(owner.partitions())
                .build());
      }
    }
  }

  private List<Integer> mappersOf(int input) {
    List<Integer> nodes = stage.outputs().of(input).nodes();
    List<Integer> mappers = new ArrayList<>();
    for (int node : nodes) {
      Integer number = participantsByNode.get(node);
      if (number != null
          && !mappers.contains(number)
          && nodes.containsAll(participants.get(number).getNodesList())) {
        mappers.add(number);
      }
    }
    if (mappers.isEmpty()) {
      nodes.stream().filter(canTakePart).findFirst().map(this::loneMapper).ifPresent(mappers::add);
    }
    mappers.sort(null);
    return mappers;
  }

  private int loneMapper(int node) {
    return loneMappersByNode.computeIfAbsent(
        node,
        key -> {
          participants.add(Participant.newBuilder().addNodes(node).build());
          return participants.size() - 1;
        });
  }

  private int lanesOf(int input) {
    Layout layout = stage.plan().layout(input).orElse(null);
    if (layout == null || layout.family() != Family.GRID) {
      return 0;
    }
    return laneNumbers.computeIfAbsent(
        layout,
        key -> {
          Lanes.Builder builder = Lanes.newBuilder();
          participants.forEach(each -> builder.addLane(layout.laneOf(each.getNodes(0))));
          Lanes found = builder.build();
          if (!lanes.contains(found)) {
            lanes.add(found);
          }
          return lanes.indexOf(found) + 1;
        });
  }

  /**
   * By owner, a test for each of its holders. It is empty if no earlier driver delivered anything,
   * and all nodes are holders.
   */
  private Map<Integer, List<BiPredicate<Integer, Digest>>> earlierDeliveries() {
    Map<Integer, List<BiPredicate<Integer, Digest>>> tests = new TreeMap<>();
    boolean maySkip =
        !stage.earlier().isEmpty()
            || owners.stream().anyMatch(it -> !it.holders().equals(it.nodes()));
    for (int number = 0; number < owners.size() && maySkip; number++) {
      Owner owner = owners.get(number);
      tests.put(
          number,
          owner.holders().stream()
              .map(node -> stage.earlier().heldBy(node, owner.partitions()))
              .toList());
    }
    return tests;
  }

  private BitSet delivered(int input) {
    Replicas replicas = stage.outputs().of(input);
    BitSet delivered = new BitSet();
    earlier.forEach(
        (number, tests) -> {
          boolean allHaveIt = true;
          for (int i = 0; i < tests.size() && allHaveIt; i++) {
            allHaveIt =
                tests.get(i).test(input, replicas.accepted().checksum)
                    || replicas.nodes().contains(owners.get(number).holders().get(i));
          }
          delivered.set(number, allHaveIt);
        });
    return delivered;
  }

  private boolean isWanted(int input, List<Integer> mappers, BitSet delivered) {
    AcceptedOutput output = stage.outputs().of(input).accepted();
    for (int number = 0; number < participants.size(); number++) {
      if (!delivered.get(number)
          && !mappers.contains(number)
          && output.hasRowsFor(participants.get(number).getPartitionsList())) {
        return true;
      }
    }
    return false;
  }

  boolean hasNothingToSend() {
    return batchesByNode.isEmpty();
  }

  int participantCount() {
    return participants.size();
  }

  /** The nodes that send or receive, ascending. */
  List<Integer> nodes() {
    return participants.stream()
        .flatMap(participant -> participant.getNodesList().stream())
        .filter(node -> batchesByNode.containsKey(node) || !ownerNumbers(node).isEmpty())
        .distinct()
        .sorted()
        .toList();
  }

  /** The participants as which the node receives. */
  List<Integer> ownerNumbers(int node) {
    return ownersByNode.getOrDefault(node, List.of());
  }

  boolean sends(int node) {
    return batchesByNode.containsKey(node);
  }

  /** The other nodes that can send this one's coded frames. */
  List<Integer> partnersOf(int node) {
    Integer number = participantsByNode.get(node);
    return number == null
        ? List.of()
        : participants.get(number).getNodesList().stream().filter(each -> each != node).toList();
  }

  OpenRound.Builder requestFor(int node, long round) {
    return OpenRound.newBuilder()
        .setStage(Messages.bytes(stage.plan().id()))
        .setRound(round)
        .setPriority(stage.plan().priority())
        .setForReplicaWriters(stage.metrics().isForReplicaWriters)
        .setInputCount(stage.outputs().inputs())
        .addAllParticipants(participants)
        .addAllLanes(lanes)
        .addAllBatches(batchesByNode.getOrDefault(node, List.of()));
  }
}
