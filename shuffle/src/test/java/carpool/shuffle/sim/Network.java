package carpool.shuffle.sim;

import carpool.link.Calls;
import carpool.link.Frames;
import carpool.link.Meter;
import carpool.link.Transmission;
import carpool.link.UnreachableException;
import carpool.shuffle.protocol.Messages;
import carpool.shuffle.protocol.ShuffleRequest.BodyCase;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * A model of the link, which keeps the contracts of {@link Calls} and {@link Frames} and no more.
 */
final class Network {
  private static final int CALL_OVERHEAD_BYTES = 300;
  private static final int FRAME_OVERHEAD_BYTES = 100;
  private static final Set<BodyCase> PULLS =
      Set.of(BodyCase.READ_BUNDLES, BodyCase.READ_UNITS, BodyCase.MEASURE_BUNDLES);
  private static final long PROBE_MILLIS = 500;
  private static final int MAX_SILENT_PROBES = 8;

  /** What can happen to a node's traffic, each with a probability for each frame or answer. */
  enum Mishap {
    LOSS,
    DUPLICATION,
    DELAY,
    FRAME_CORRUPTION,
    PULL_CORRUPTION
  }

  private final World world;
  private final Events events;
  private final int[][] cuts;
  private final double[][] odds;
  private final int[] maxMessageBytes;
  private final double[] millisPerByte;
  private long corrupted;

  /** The journal is the node after the last machine. */
  Network(World world, int machines) {
    this.world = world;
    this.events = world.events;
    this.cuts = new int[machines + 1][machines + 1];
    this.odds = new double[machines][Mishap.values().length];
    this.maxMessageBytes = new int[machines];
    this.millisPerByte = new double[machines];
    Arrays.fill(maxMessageBytes, Integer.MAX_VALUE);
  }

  /** Loses all that the ones send to the others. Returns what mends it. */
  Runnable cut(List<Integer> from, List<Integer> to) {
    from.forEach(one -> to.forEach(other -> cuts[one][other]++));
    return () -> from.forEach(one -> to.forEach(other -> cuts[one][other]--));
  }

  Runnable afflict(int node, Mishap mishap, double probability) {
    odds[node][mishap.ordinal()] = probability;
    return () -> odds[node][mishap.ordinal()] = 0;
  }

  /** The node's calls and frames are lost unless they are small. Returns what mends it. */
  Runnable dropLargePackets(int node) {
    maxMessageBytes[node] = 1_200;
    return () -> maxMessageBytes[node] = Integer.MAX_VALUE;
  }

  /** Each of the node's calls moves at this speed. Returns what mends it. */
  Runnable throttle(int node, int bytesPerSecond) {
    millisPerByte[node] = 1000.0 / bytesPerSecond;
    return () -> millisPerByte[node] = 0;
  }

  private boolean fits(int one, int other, byte[] message) {
    return one == other || message.length <= Math.min(maxMessageBytes[one], maxMessageBytes[other]);
  }

  /** Holds an answer back for as long as the call takes on a sick link, or fails the call. */
  private CompletableFuture<byte[]> cross(Program client, int node, byte[] request, byte[] answer) {
    CompletableFuture<byte[]> crossed = new CompletableFuture<>();
    double pace =
        client.node == node ? 0 : Math.max(millisPerByte[client.node], millisPerByte[node]);
    if (!fits(client.node, node, request) || !fits(client.node, node, answer)) {
      client.schedule(
          MAX_SILENT_PROBES * PROBE_MILLIS,
          () ->
              crossed.completeExceptionally(
                  new UnreachableException("node " + node + " is silent")));
    } else if (pace > 0) {
      long millis = (long) (pace * (request.length + answer.length));
      client.schedule(millis, () -> crossed.complete(answer));
    } else {
      crossed.complete(answer);
    }
    return crossed;
  }

  long corrupted() {
    return corrupted;
  }

  boolean areConnected(int one, int other) {
    return isOpen(one, other) && isOpen(other, one);
  }

  private boolean isOpen(int from, int to) {
    return from == to || cuts[from][to] == 0;
  }

  private boolean befalls(int node, Mishap mishap) {
    return events.chance(odds[node][mishap.ordinal()]);
  }

  private long latencyMillis() {
    return 1 + events.random.nextInt(20);
  }

  /** Has {@code server} run the handler at most once, and tells the client what came of it. */
  <T> CompletableFuture<T> ask(
      Program client, Program server, Supplier<CompletableFuture<T>> handler) {
    CompletableFuture<T> result = new CompletableFuture<>();
    BiConsumer<T, Throwable> answer =
        (value, failure) -> carry(server, client, result, () -> end(result, value, failure));
    carry(client, server, result, () -> handler.get().whenComplete(answer));
    client.schedule(server.isAlive() ? PROBE_MILLIS : 1, () -> probe(client, server, result, 0));
    return result;
  }

  private static <T> void end(CompletableFuture<T> result, T value, Throwable failure) {
    if (failure == null) {
      result.complete(value);
    } else {
      result.completeExceptionally(
          failure instanceof CompletionException ? failure.getCause() : failure);
    }
  }

  /** As TCP does, it tries again until the call is given up. */
  private void carry(Program from, Program to, CompletableFuture<?> call, Runnable arrival) {
    if (isOpen(from.node, to.node)) {
      to.schedule(latencyMillis(), arrival);
    } else if (!call.isDone()) {
      from.schedule(PROBE_MILLIS, () -> carry(from, to, call, arrival));
    }
  }

  private void probe(Program client, Program server, CompletableFuture<?> call, int silences) {
    if (call.isDone()) {
      return;
    }
    boolean connected = areConnected(client.node, server.node);
    if (connected && !server.isAlive() || silences == MAX_SILENT_PROBES) {
      call.completeExceptionally(new UnreachableException("node " + server.node + " is silent"));
    } else {
      int next = connected && server.isRunning() ? 0 : silences + 1;
      client.schedule(PROBE_MILLIS, () -> probe(client, server, call, next));
    }
  }

  Calls callsOf(Program client) {
    Map<Integer, Long> heardAtMillis = new HashMap<>();
    return new Calls() {
      @Override
      public CompletableFuture<byte[]> call(int node, byte[] request, Meter meter) {
        return callOf(client, node, request, meter)
            .thenApply(
                answer -> {
                  heardAtMillis.put(node, events.nowMillis());
                  return answer;
                });
      }

      @Override
      public long silentMillis(int node) {
        Long atMillis = heardAtMillis.get(node);
        return atMillis == null ? Long.MAX_VALUE : events.nowMillis() - atMillis;
      }
    };
  }

  private CompletableFuture<byte[]> callOf(Program client, int node, byte[] request, Meter meter) {
    Machine server = world.machines.get(node);
    boolean isPull = PULLS.contains(Messages.decode(events.traced(request)).getBodyCase());
    return ask(client, server.program(), () -> server.handle(request))
        .thenCompose(answer -> cross(client, node, request, answer))
        .thenApply(
            answer -> {
              meter.add(CALL_OVERHEAD_BYTES + request.length + answer.length);
              boolean harmed = isPull && befalls(node, Mishap.PULL_CORRUPTION);
              return events.traced(harmed ? corrupt(answer) : answer);
            });
  }

  private byte[] corrupt(byte[] message) {
    corrupted++;
    return events.flipBit(message, 0);
  }

  Frames framesOf(Program sender) {
    return new Frames() {
      @Override
      public int maxPayloadBytes() {
        return world.scenario.frameBytes();
      }

      @Override
      public int mostReceiversAtOnce() {
        return 5;
      }

      @Override
      public CompletableFuture<Void> send(Transmission transmission, Meter meter) {
        CompletableFuture<Void> sent = new CompletableFuture<>();
        sender.schedule(latencyMillis(), () -> transmit(sender, transmission, 0, meter, sent));
        return sent;
      }
    };
  }

  private void transmit(
      Program sender, Transmission frames, int index, Meter meter, CompletableFuture<Void> sent) {
    if (index == frames.frameCount()) {
      sent.complete(null);
      return;
    }
    try {
      byte[] payload = events.traced(frames.frame(index));
      meter.add(FRAME_OVERHEAD_BYTES + payload.length);
      frames.receivers().forEach(receiver -> multicast(sender.node, receiver, payload));
      sender.schedule(
          world.machines.get(sender.node).slowness,
          () -> transmit(sender, frames, index + 1, meter, sent));
    } catch (IOException e) {
      sent.complete(null);
    }
  }

  private void multicast(int from, int to, byte[] payload) {
    Predicate<Mishap> happens = mishap -> befalls(from, mishap) || befalls(to, mishap);
    if (!isOpen(from, to) || !fits(from, to, payload) || happens.test(Mishap.LOSS)) {
      return;
    }
    Machine receiver = world.machines.get(to);
    for (int copies = happens.test(Mishap.DUPLICATION) ? 2 : 1; copies > 0; copies--) {
      byte[] arriving = happens.test(Mishap.FRAME_CORRUPTION) ? corrupt(payload) : payload;
      long delayMillis = happens.test(Mishap.DELAY) ? events.random.nextInt(3_000) : 0;
      receiver.program().schedule(delayMillis + latencyMillis(), () -> receiver.onFrame(arriving));
    }
  }
}
