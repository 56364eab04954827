package carpool.shuffle.health;

import carpool.coding.Member;
import carpool.link.Meter;
import carpool.shuffle.protocol.Fill;
import carpool.shuffle.protocol.Messages;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Finds what the link can carry just now, by filling it for a moment from many nodes. */
public final class LinkGauge {
  private static final long SETTLE_MILLIS = 100;
  private static final long MEASURE_MILLIS = 400;
  private static final int CALLS_AT_ONCE = 16;

  private final NodeTracker pod;
  private final Meter meter = new Meter();
  private long receivedBytes;
  private boolean stopped;

  private LinkGauge(NodeTracker pod) {
    this.pod = pod;
  }

  /** In bytes a second, and never zero. */
  public static CompletableFuture<Double> measure(NodeTracker pod) {
    LinkGauge gauge = new LinkGauge(pod);
    List<Integer> nodes = sources(pod);
    for (int call = 0; call < CALLS_AT_ONCE && !nodes.isEmpty(); call++) {
      gauge.keepAsking(nodes.get(call % nodes.size()));
    }
    CompletableFuture<Double> rate = new CompletableFuture<>();
    pod.loop().schedule(SETTLE_MILLIS, () -> gauge.count(rate));
    return rate;
  }

  /** Answers from the driver's own host or rack would not cross the link. */
  private static List<Integer> sources(NodeTracker pod) {
    List<Integer> all = pod.members().stream().map(Member::node).filter(pod::isReachable).toList();
    List<Integer> far =
        all.stream()
            .filter(node -> pod.home().map(it -> pod.areApart(it, node)).orElse(true))
            .toList();
    return far.isEmpty() ? all : far;
  }

  private void count(CompletableFuture<Double> rate) {
    long startMillis = pod.loop().nowMillis();
    receivedBytes = Messages.FILL_BYTES;
    Runnable finish =
        () -> {
          stopped = true;
          rate.complete(receivedBytes * 1000.0 / (pod.loop().nowMillis() - startMillis));
        };
    pod.loop().schedule(MEASURE_MILLIS, finish);
  }

  private void keepAsking(int node) {
    if (!stopped) {
      pod.call(node, Messages.request().setFill(Fill.getDefaultInstance()), meter)
          .thenAccept(
              answer -> {
                receivedBytes += answer.length;
                keepAsking(node);
              });
    }
  }
}
