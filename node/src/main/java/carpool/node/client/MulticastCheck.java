package carpool.node.client;

import carpool.link.PoolSecret;
import carpool.link.udp.MulticastProbe;
import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.PoolSpec;
import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Whether this machine's multicasts reach the other machines of its pool, or of one pod. The pool's
 * file can only forbid multicast: whether it works is found by trying, again and again, because a
 * switch may stop forwarding a group long after it was joined. Thread-safe.
 */
public final class MulticastCheck {
  private static final Logger LOG = LoggerFactory.getLogger(MulticastCheck.class);

  /** How often a long-lived process should call {@link #check}. */
  public static final long CHECK_MILLIS = 2_000;

  private static final int WITNESSES = 3;

  private final Supplier<PoolSpec> spec;
  private final Predicate<NodeSpec> isAudience;
  private final MulticastProbe probe;
  private final MulticastVerdict verdict;

  public MulticastCheck(Supplier<PoolSpec> spec, PoolSecret secret, InetAddress bindOrNull) {
    this(spec, node -> true, secret, bindOrNull);
  }

  private MulticastCheck(
      Supplier<PoolSpec> spec,
      Predicate<NodeSpec> isAudience,
      PoolSecret secret,
      InetAddress bindOrNull) {
    this.spec = spec;
    this.isAudience = isAudience;
    probe =
        new MulticastProbe(
            secret,
            bindOrNull,
            spec.get().multicastGroup(),
            node -> spec.get().node(node).socketAddress());
    verdict = new MulticastVerdict(spec.get().multicast(), System.nanoTime());
  }

  /**
   * For a node's frames, which never leave its pod. A pod within one machine or one switch can code
   * although multicast does not cross the rest of the network.
   */
  public static MulticastCheck inPodOf(NodeSpec self, Supplier<PoolSpec> spec, PoolSecret secret) {
    return new MulticastCheck(
        spec, node -> node.pod() == self.pod(), secret, self.socketAddress().getAddress());
  }

  /** Whether pods can multicast, as far as a client can tell. Blocks as {@link #check} does. */
  public static boolean worksInPods(PoolSpec spec, PoolSecret secret) throws InterruptedException {
    Predicate<Integer> spansMachines =
        pod -> spec.nodesOf(pod).stream().map(NodeSpec::address).distinct().count() > 1;
    Set<Integer> spanning = spec.pods().stream().filter(spansMachines).collect(Collectors.toSet());
    return new MulticastCheck(() -> spec, node -> spanning.contains(node.pod()), secret, null)
        .check();
  }

  /** The latest finding, or the pool's setting while there is none. Never blocks. */
  public boolean works() {
    return verdict.works();
  }

  /** As {@link #works}, but first probes, for up to three seconds, unless its finding is fresh. */
  public synchronized boolean check() throws InterruptedException {
    if (spec.get().multicast() && verdict.isProbeDue(System.nanoTime())) {
      try {
        List<Integer> witnesses = witnesses();
        (witnesses.isEmpty() ? Optional.of(true) : probe.reaches(witnesses)).ifPresent(this::note);
      } catch (IOException e) {
        LOG.warn("cannot probe for multicast: {}", e.toString());
      }
    }
    return verdict.works();
  }

  private void note(boolean found) {
    boolean worked = verdict.works();
    verdict.record(found, System.nanoTime());
    if (verdict.works() != worked) {
      LOG.info(
          found
              ? "multicast reaches the other machines again"
              : "multicast does not reach the other machines, so frames go by unicast");
    } else if (worked && !found) {
      LOG.info("a multicast probe got no answer, and will be repeated");
    }
  }

  /** Drawn afresh each time, since some may be down. */
  private List<Integer> witnesses() throws IOException {
    List<NodeSpec> candidates = new ArrayList<>(spec.get().nodes());
    candidates.removeIf(isAudience.negate());
    Collections.shuffle(candidates);
    List<Integer> witnesses = new ArrayList<>();
    for (NodeSpec node : candidates) {
      if (witnesses.size() < WITNESSES && isElsewhere(node.socketAddress().getAddress())) {
        witnesses.add(node.id());
      }
    }
    return witnesses;
  }

  private static boolean isElsewhere(InetAddress addressOrNull) throws IOException {
    return addressOrNull != null
        && !addressOrNull.isLoopbackAddress()
        && NetworkInterface.getByInetAddress(addressOrNull) == null;
  }
}
