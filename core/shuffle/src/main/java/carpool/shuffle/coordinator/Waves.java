package carpool.shuffle.coordinator;

import carpool.coding.Layout;
import carpool.coding.Split;
import carpool.link.Digest;
import carpool.link.WireReader;
import carpool.shuffle.health.Pod;
import carpool.shuffle.protocol.Request;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Forms a stage's groups from what was really mapped, and sets them going in waves while other
 * inputs are still being mapped. It only makes offers, so it never retries and never fails.
 */
final class Waves {
  /** Each wave costs a call to every member, so small groups wait for company. */
  private static final long WAVE_BYTES = 4 << 20;

  /** One task's results make many groups ready, and the next task's are often close behind. */
  private static final long GATHER_MILLIS = 50;

  private record Want(int input, long bytes) {}

  /** A list's own hash is the same for thousands of a large pod's groups. */
  private record Key(List<Integer> members) {
    @Override
    public int hashCode() {
      int hash = 0;
      for (int member : members) {
        hash = (hash + member) * 0x9E3779B1;
      }
      return hash;
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Key key && members.equals(key.members);
    }
  }

  private static final class Group {
    final List<Integer> members;
    final Map<Integer, List<Want>> units = new TreeMap<>();
    int awaitedInputs;

    Group(List<Integer> members) {
      this.members = members;
    }

    List<Want> unit(int member) {
      return units.getOrDefault(member, List.of());
    }

    long unitBytes(int member) {
      return unit(member).stream().mapToLong(Want::bytes).sum();
    }
  }

  private final Pod pod;
  private final Digest stage;
  private final int priority;
  private final Map<Integer, List<Integer>> shares;
  private final ShuffleMetrics tally;
  private final Map<Key, Group> forming = new LinkedHashMap<>();
  private final Map<Integer, List<Group>> awaitingByInput = new HashMap<>();
  private final List<Group> ready = new ArrayList<>();
  private final List<CompletableFuture<?>> sending = new ArrayList<>();
  private final Map<Integer, BitSet> codedByOwner = new HashMap<>();
  private long readyBytes;
  private boolean gathering;

  Waves(
      Pod pod,
      Digest stage,
      int priority,
      Map<Integer, List<Integer>> shares,
      ShuffleMetrics tally) {
    this.pod = pod;
    this.stage = stage;
    this.priority = priority;
    this.shares = shares;
    this.tally = tally;
  }

  /** Holds back the groups that this input will be part of, if these nodes map it as planned. */
  void expect(int input, Layout layout, List<Integer> mappers) {
    List<Group> groups = new ArrayList<>();
    for (int owner : shares.keySet()) {
      if (mappers.size() > 1 && !mappers.contains(owner)) {
        Group group = group(layout, mappers, owner);
        group.awaitedInputs++;
        groups.add(group);
      }
    }
    awaitingByInput.put(input, groups);
  }

  /** The owner needs a bundle that all these mappers have. */
  void want(int input, Layout layout, List<Integer> mappers, int owner, long bytes) {
    group(layout, mappers, owner)
        .units
        .computeIfAbsent(owner, key -> new ArrayList<>())
        .add(new Want(input, bytes));
  }

  private Group group(Layout layout, List<Integer> mappers, int owner) {
    return forming.computeIfAbsent(
        new Key(layout.group(mappers, owner)), key -> new Group(key.members));
  }

  /** All that is wanted of this input has been said. */
  void settled(int input) {
    for (Group group : awaitingByInput.getOrDefault(input, List.of())) {
      if (--group.awaitedInputs == 0) {
        ready.add(forming.remove(new Key(group.members)));
        readyBytes += group.members.stream().mapToLong(group::unitBytes).sum();
      }
    }
    awaitingByInput.remove(input);
    if (readyBytes >= WAVE_BYTES && !gathering) {
      gathering = true;
      pod.loop().schedule(GATHER_MILLIS, this::send);
    }
  }

  /** The inputs whose bundles have been sent to the owner in frames. */
  BitSet codedFor(int owner) {
    return codedByOwner.computeIfAbsent(owner, key -> new BitSet());
  }

  /** Sends all that is left. Completes when every member has sent its frames or fallen silent. */
  CompletableFuture<Void> finish() {
    ready.addAll(forming.values());
    forming.clear();
    send();
    return CompletableFuture.allOf(sending.toArray(CompletableFuture<?>[]::new));
  }

  private void send() {
    Map<Integer, List<Request.Group>> ordersByNode = new TreeMap<>();
    for (int number = 0; number < ready.size(); number++) {
      order(number, ready.get(number), ordersByNode);
    }
    ready.clear();
    readyBytes = 0;
    gathering = false;
    long wave = pod.newId();
    ordersByNode.forEach(
        (node, orders) -> {
          Request code =
              new Request.Code(stage, priority, wave, sharesFor(orders), orders, tally.isForTwins);
          sending.add(
              pod.call(node, code, tally.control).thenAccept(this::count).exceptionally(e -> null));
        });
  }

  private void count(byte[] answer) {
    WireReader in = new WireReader(answer);
    tally.frameBytes += in.varint();
    tally.frameHeaderBytes += in.varint();
  }

  /** A group that lacks a member codes among the rest. A lone unit gains nothing, and is pulled. */
  private void order(int number, Group group, Map<Integer, List<Request.Group>> ordersByNode) {
    List<Integer> members = group.members.stream().filter(pod::isAvailable).toList();
    if (members.stream().filter(group.units::containsKey).count() < 2) {
      tally.computedBytes += members.stream().mapToLong(group::unitBytes).sum();
      return;
    }
    Split split = Split.fit(members.stream().mapToLong(group::unitBytes).toArray());
    tally.computedBytes += pod.hasMulticast() ? split.length() : split.unicastLength();
    List<List<Integer>> units =
        members.stream()
            .map(member -> group.unit(member).stream().map(Want::input).toList())
            .toList();
    for (int member : members) {
      group.unit(member).forEach(want -> codedFor(member).set(want.input));
      List<Long> own = group.unit(member).stream().map(Want::bytes).toList();
      ordersByNode
          .computeIfAbsent(member, key -> new ArrayList<>())
          .add(new Request.Group(number, members, units, own));
    }
  }

  private List<Request.Share> sharesFor(List<Request.Group> orders) {
    Set<Integer> nodes = new TreeSet<>();
    orders.forEach(order -> nodes.addAll(order.members()));
    return nodes.stream()
        .filter(shares::containsKey)
        .map(node -> new Request.Share(node, shares.get(node)))
        .toList();
  }
}
