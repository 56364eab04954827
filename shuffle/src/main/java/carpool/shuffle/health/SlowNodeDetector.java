package carpool.shuffle.health;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import carpool.coding.Member;
import carpool.link.Meter;
import carpool.shuffle.protocol.Messages;
import carpool.shuffle.protocol.Speed;
import carpool.shuffle.protocol.SpeedTest;
import carpool.shuffle.protocol.Speeds;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds a node whose network is so slow that the pod is better off without it, and readmits it when
 * it has recovered. See journal/sick-nodes.md.
 *
 * <p>Nothing is tested unless a transfer is overdue while the link is less than half used: a full
 * link explains any delay, and has no room for tests. Then one node times a small exchange with all
 * the others. The slowest is excluded if it is several times slower than a healthy peer in two
 * larger tests, made by different nodes. Each test compares nodes at the same moment, so whatever
 * slows all of them excludes none. A wide pod is screened in fixed teams, side by side, so that no
 * node connects to all the others.
 */
final class SlowNodeDetector {
  private static final Logger LOG = LoggerFactory.getLogger(SlowNodeDetector.class);

  /** A test takes a suspect, a node to compare it with, and one that measures both. */
  private static final int MIN_NODES = 3;

  /**
   * For so long a new driver sends every executor its code and its first broadcasts. No daemon
   * counts that traffic, and tests of the driver's node wait behind it.
   */
  private static final long DRIVER_START_MILLIS = 30_000;

  private static final int SCREENING_BYTES = Messages.FULL_SIZE_BYTES;
  private static final int SCREENING_MILLIS = 400;
  private static final long MIN_SUSPECT_MILLIS = 40;
  private static final long MIN_REST_MILLIS = 1_500;

  /** Screening takes at most one part in this many of the link's time. */
  private static final int REST_FACTOR = 50;

  /** A wide pod's screening sends far more, and is mostly in vain. */
  private static final int WIDE_REST_FACTOR = 500;

  private static final int TEAM_NODES = 16;

  private static final int TEST_BYTES = 256 << 10;
  private static final int TEST_MILLIS = 600;
  private static final int TESTS_TO_EXCLUDE = 2;

  /**
   * Among hundreds of nodes, one is always held up for a second or two, and a screening finds it.
   * So a wide pod waits this long before each of the larger tests.
   */
  private static final long WIDE_TEST_PAUSE_MILLIS = 2_000;

  private static final double SLOWDOWN_TO_EXCLUDE = 5;

  /** Larger, because a rate limiter lets an idle node send a burst at full speed. */
  private static final int RETEST_BYTES = 1 << 20;

  private static final int RETEST_MILLIS = 1_000;
  private static final double SLOWDOWN_TO_READMIT = 2;
  private static final long FIRST_RETEST_MILLIS = 4_000;
  private static final long MAX_RETEST_MILLIS = 32_000;

  /**
   * @param speeds of the measuring node's peers, fastest first
   */
  private record Screening(int measurer, List<Speed> speeds) {
    long medianMillis() {
      return speeds.get((speeds.size() - 1) / 2).getMillis();
    }

    Speed slowest() {
      return speeds.get(speeds.size() - 1);
    }

    boolean hasSuspect() {
      return slowest().getMillis() >= Math.max(MIN_SUSPECT_MILLIS, 2 * medianMillis());
    }
  }

  private static final class Exclusion {
    /** Whether it is used all the same, for work that no other node can do. */
    boolean isTolerated;

    long retestAtMillis;
  }

  private final NodeTracker pod;
  private final Map<Integer, Exclusion> exclusions = new TreeMap<>();

  /** Doubles with each failed test, and outlasts a readmission in case the node relapses. */
  private final Map<Integer, Long> retestDelaysMillis = new HashMap<>();

  private final RecentRate traffic = new RecentRate();
  private long firstTickMillis = Long.MAX_VALUE;
  private boolean isTesting;
  private long screenAtMillis = Long.MIN_VALUE;
  private long lastMedianMillis;
  private int turn;

  SlowNodeDetector(NodeTracker pod) {
    this.pod = pod;
  }

  boolean isSlow(int node) {
    return exclusions.containsKey(node) && !exclusions.get(node).isTolerated;
  }

  boolean isTolerated(int node) {
    return exclusions.containsKey(node) && exclusions.get(node).isTolerated;
  }

  void exclude(int node) {
    LOG.warn("{} is excluded: its network is much slower than its peers'", pod.name(node));
    exclusions.put(node, new Exclusion());
    postponeRetest(node);
  }

  void tolerate(int node) {
    LOG.warn("{} is slow, but gets the work that no other node can do", pod.name(node));
    exclusions.get(node).isTolerated = true;
  }

  void tick() {
    long now = pod.loop().nowMillis();
    firstTickMillis = Math.min(firstTickMillis, now);
    traffic.record(now, pod.transferLimiter().trafficBytes());
    exclusions.keySet().removeIf(node -> !pod.membership().isMember(node));
    if (isTesting) {
      return;
    }
    for (int node : List.copyOf(exclusions.keySet())) {
      if (now >= exclusions.get(node).retestAtMillis) {
        begin(retest(node));
        return;
      }
    }
    if (now >= screenAtMillis && pod.network().hasOverdueTransfer() && linkHasRoom()) {
      begin(screen());
    }
  }

  /** A test whose measuring node fails has no verdict. */
  private void begin(CompletableFuture<Void> test) {
    isTesting = true;
    test.whenComplete((ignored, failure) -> isTesting = false);
  }

  /** The driver hears of a copy only when it ends, but its source reports it as it goes. */
  boolean linkHasRoom() {
    return Math.max(pod.network().sentBytesPerSecond(), traffic.bytesPerSecond())
        < pod.transferLimiter().linkBytesPerSecond() / 2;
  }

  /**
   * Such a node is not slow: the tests have only waited behind its other traffic. Its share is at
   * most half of what a peer could send, since the link's figure may be far too high.
   */
  private boolean sendsItsShare(int node, double peersBytesPerSecond) {
    double ofLink = pod.transferLimiter().linkBytesPerSecond() / pod.members().size();
    return pod.network().sentBytesPerSecond(node) >= Math.min(ofLink, peersBytesPerSecond / 2);
  }

  private boolean isStartingItsDriver(int node) {
    return pod.isHome(node) && pod.loop().nowMillis() - firstTickMillis < DRIVER_START_MILLIS;
  }

  private CompletableFuture<Void> screen() {
    List<Integer> nodes = healthyNodes();
    screenAtMillis = pod.loop().nowMillis() + MIN_REST_MILLIS;
    if (nodes.size() < MIN_NODES || exclusions.size() >= Math.max(1, pod.members().size() / 4)) {
      return CompletableFuture.completedFuture(null);
    }
    List<Integer> members = pod.members().stream().map(Member::node).toList();
    int teamCount = pod.isWide() ? members.size() / TEAM_NODES : 1;
    int thisTurn = turn++;
    List<Screening> screenings = new ArrayList<>();
    CompletableFuture<?>[] teams =
        nodes.stream()
            .collect(groupingBy(node -> members.indexOf(node) % teamCount, TreeMap::new, toList()))
            .values()
            .stream()
            .filter(team -> team.size() >= MIN_NODES)
            .map(team -> screen(team, thisTurn).thenAccept(screenings::add))
            .toArray(CompletableFuture<?>[]::new);
    return CompletableFuture.allOf(teams)
        .exceptionally(aMeasurerFailed -> null)
        .thenCompose(done -> followUp(screenings));
  }

  private CompletableFuture<Screening> screen(List<Integer> team, int thisTurn) {
    int measurer = team.get(Math.floorMod(thisTurn, team.size()));
    List<Integer> peers = team.stream().filter(node -> node != measurer).toList();
    return measure(measurer, peers, SCREENING_BYTES, SCREENING_MILLIS)
        .thenApply(all -> all.stream().sorted(Comparator.comparing(Speed::getMillis)).toList())
        .thenApply(speeds -> new Screening(measurer, speeds));
  }

  /** Tests the slowest suspect of all teams again, if there is one. */
  private CompletableFuture<Void> followUp(List<Screening> screenings) {
    if (!screenings.isEmpty()) {
      screenings.sort(Comparator.comparing(Screening::medianMillis));
      restAfterScreening(
          screenings.stream().mapToInt(team -> team.speeds.size()).sum(),
          screenings.get(screenings.size() / 2).medianMillis());
    }
    return screenings.stream()
        .filter(team -> team.hasSuspect() && !isStartingItsDriver(team.slowest().getPeer()))
        .max(Comparator.comparing(team -> team.slowest().getMillis()))
        .map(
            team ->
                confirm(
                    team.slowest().getPeer(),
                    team.measurer,
                    team.speeds.get(0).getPeer(),
                    TESTS_TO_EXCLUDE,
                    0))
        .orElse(CompletableFuture.completedFuture(null));
  }

  /** One long screening may be the measuring node's own fault, so it takes two to rest longer. */
  private void restAfterScreening(int peers, long medianMillis) {
    double linkMillis =
        2000.0 * peers * SCREENING_BYTES / pod.transferLimiter().linkBytesPerSecond();
    long queueMillis = Math.min(medianMillis, lastMedianMillis) / 2;
    int linkFactor = pod.isWide() ? WIDE_REST_FACTOR : REST_FACTOR;
    long restMillis = (long) Math.max(linkFactor * linkMillis, REST_FACTOR * queueMillis);
    screenAtMillis = pod.loop().nowMillis() + Math.max(MIN_REST_MILLIS, restMillis);
    lastMedianMillis = medianMillis;
  }

  /**
   * @param peersBytesPerSecond the most that a peer has sent in the tests so far
   */
  private CompletableFuture<Void> confirm(
      int suspect, int measurer, int reference, int testsLeft, double peersBytesPerSecond) {
    if (testsLeft == 0) {
      // A node that has fallen silent meanwhile is back as soon as it answers again.
      if (pod.isReachable(suspect)
          && linkHasRoom()
          && !sendsItsShare(suspect, peersBytesPerSecond)) {
        exclude(suspect);
      }
      return CompletableFuture.completedFuture(null);
    }
    return pauseBeforeTest()
        .thenCompose(
            paused -> measure(measurer, List.of(suspect, reference), TEST_BYTES, TEST_MILLIS))
        .thenCompose(
            speeds ->
                speeds.get(0).getBytes() < TEST_BYTES && isSlower(speeds, SLOWDOWN_TO_EXCLUDE)
                    ? confirm(
                        suspect,
                        reference,
                        measurer,
                        testsLeft - 1,
                        Math.max(peersBytesPerSecond, 1000 * bytesPerMilli(speeds.get(1))))
                    : CompletableFuture.completedFuture(null));
  }

  private CompletableFuture<Void> pauseBeforeTest() {
    CompletableFuture<Void> pause = new CompletableFuture<>();
    if (pod.isWide()) {
      pod.loop().schedule(WIDE_TEST_PAUSE_MILLIS, () -> pause.complete(null));
    } else {
      pause.complete(null);
    }
    return pause;
  }

  /** On a full link a slow node keeps up with its peers, so there only its own speed counts. */
  private CompletableFuture<Void> retest(int node) {
    List<Integer> nodes = healthyNodes();
    if (nodes.size() < MIN_NODES - 1) {
      readmit(node);
      return CompletableFuture.completedFuture(null);
    }
    postponeRetest(node);
    if (pod.network().silentMillis(node) > RETEST_MILLIS) {
      exclusions.get(node).retestAtMillis = pod.loop().nowMillis() + RETEST_MILLIS;
      return CompletableFuture.completedFuture(null);
    }
    boolean hadRoom = linkHasRoom();
    int measurer = nodes.get(Math.floorMod(turn++, nodes.size()));
    int reference = nodes.get(Math.floorMod(turn, nodes.size()));
    return measure(measurer, List.of(node, reference), RETEST_BYTES, RETEST_MILLIS)
        .thenAccept(
            speeds -> {
              boolean keptUp =
                  speeds.get(0).getBytes() > 0 && !isSlower(speeds, SLOWDOWN_TO_READMIT);
              if (speeds.get(0).getBytes() == RETEST_BYTES || keptUp && hadRoom && linkHasRoom()) {
                readmit(node);
              }
            });
  }

  private void readmit(int node) {
    LOG.warn("{} is no longer excluded for being slow", pod.name(node));
    exclusions.remove(node);
  }

  private void postponeRetest(int node) {
    long delayMillis = retestDelaysMillis.getOrDefault(node, FIRST_RETEST_MILLIS);
    retestDelaysMillis.put(node, Math.min(MAX_RETEST_MILLIS, 2 * delayMillis));
    exclusions.get(node).retestAtMillis = pod.loop().nowMillis() + delayMillis;
  }

  /** Whether the first of two nodes was that many times slower than the second. */
  private static boolean isSlower(List<Speed> speeds, double factor) {
    return factor * bytesPerMilli(speeds.get(0)) < bytesPerMilli(speeds.get(1));
  }

  private static double bytesPerMilli(Speed speed) {
    return speed.getBytes() / (speed.getMillis() + 1.0);
  }

  private List<Integer> healthyNodes() {
    return pod.network().reachableMembers().stream()
        .filter(node -> !exclusions.containsKey(node))
        .toList();
  }

  private CompletableFuture<List<Speed>> measure(
      int measurer, List<Integer> peers, int bytes, int limitMillis) {
    SpeedTest.Builder test =
        SpeedTest.newBuilder().addAllPeers(peers).setBytes(bytes).setLimitMillis(limitMillis);
    return pod.probe(measurer, Messages.request().setSpeedTest(test), new Meter())
        .thenApply(answer -> Messages.parse(Speeds.parser(), answer).getSpeedsList());
  }
}
