package carpool.chaos.faults;

import carpool.chaos.history.PlannedFault;
import carpool.chaos.history.Role;
import carpool.chaos.testbed.Clocks;
import carpool.chaos.testbed.NodeDisk;
import carpool.chaos.testbed.Shell;
import carpool.chaos.testbed.Testbed;
import carpool.chaos.testbed.Victim;
import carpool.chaos.workload.Workload;
import carpool.cli.host.Deadline;
import carpool.cli.host.LinkRate;
import carpool.cli.host.ProcessStat;
import carpool.link.PoolSecret;
import carpool.metadata.client.ServerCheck;
import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.PoolSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;

/** Inflicts one fault, holds it, lifts it, and tells what showed that it really struck. */
final class Strike {
  private static final int ALL_PERCENT = 100;
  private static final int LOSS_PERCENT = 5;
  private static final int MAX_PASSING_PACKET_BYTES = 1_200;
  private static final LinkRate THROTTLED_RATE = new LinkRate(2);
  private static final List<Duration> CLOCK_JUMPS =
      List.of(
          Duration.ofMinutes(1), Duration.ofMinutes(20), Duration.ofHours(7), Duration.ofDays(30));

  /** Longer than a process takes to notice that its clock was set. */
  private static final long MIN_CLOCK_HOLD_MILLIS = 2_000;

  private static final Duration KEEPER_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration DROP_TIMEOUT = Duration.ofMinutes(2);
  private static final long POLL_MILLIS = 250;

  private final Testbed testbed;
  private final PlannedFault blow;
  private final Victim victim;
  private final Hold hold;
  private final Random random;

  Strike(Testbed testbed, PlannedFault blow, Victim victim, Hold hold) {
    this.hold = hold;
    this.testbed = testbed;
    this.blow = blow;
    this.victim = victim;
    this.random = new Random(blow.seed());
  }

  /** Empty if it missed, as when a client was just ending. */
  Optional<String> inflict() throws IOException, InterruptedException {
    return switch (blow.kind()) {
      case KILL -> evidence(kill(), "processes killed");
      case PAUSE -> evidence(pause(), "processes stopped");
      case SLOW -> evidence(slow(), "times seen stopped");
      case PARTITION -> evidence(drop(ALL_PERCENT, ALL_PERCENT), "packets dropped");
      case ONE_WAY ->
          random.nextBoolean()
              ? evidence(drop(ALL_PERCENT, 0), "packets from it dropped")
              : evidence(drop(0, ALL_PERCENT), "packets to it dropped");
      case LOSS -> evidence(drop(LOSS_PERCENT, LOSS_PERCENT), "packets dropped");
      case PARTIAL_PARTITION -> partitionPartly();
      case LARGE_PACKET_LOSS -> {
        testbed.network().dropLargerThan(port(), MAX_PASSING_PACKET_BYTES);
        hold.await();
        yield evidence(testbed.network().mend(port()), "large packets dropped");
      }
      case THROTTLE -> {
        testbed.network().throttle(port(), THROTTLED_RATE);
        hold.await();
        yield evidence(testbed.network().unthrottle(port()), "times a packet had to wait");
      }
      case CLOCK_JUMP -> jumpClock();
      case FULL_DISK -> {
        boolean full = disk().fill();
        hold.await();
        disk().makeRoom();
        yield evidence(full ? 1 : 0, "write refused for lack of space");
      }
      case WIPED_DISK -> evidence(whileDown(NodeDisk::wipe), "files deleted");
      case OLD_DISK -> evidence(whileDown(NodeDisk::restore), "old files put back");
      case FLIPPED_BITS -> evidence(disk().flipBits(random), "files damaged");
      case ROTTEN_KEEPER ->
          evidence(whileDown(disk -> disk.flipKeeperBits(random)), "files damaged");
      case WIPED_KEEPER -> {
        int files = disk().wipeKeeper();
        hold.begin();
        awaitKeeper();
        yield evidence(files, "files deleted");
      }
      case READ_ONLY_DISK -> {
        boolean readOnly = disk().makeReadOnly();
        hold.await();
        disk().makeWritable();
        yield evidence(readOnly ? 1 : 0, "write refused as read-only");
      }
      case FAILED_DISK -> evidence(failSecondDisk(), "files on a disk that its node dropped");
      case DISKS_LOST_IN_LOAD -> throw new IllegalArgumentException("that is two strikes");
    };
  }

  private interface DiskChange {
    int apply(NodeDisk disk) throws IOException, InterruptedException;
  }

  private long whileDown(DiskChange change) throws IOException, InterruptedException {
    testbed.kill(victim.nodes());
    hold.begin();
    int files = 0;
    for (NodeSpec node : victim.nodes()) {
      files += change.apply(testbed.disk(node));
    }
    testbed.ensureRunning(victim.nodes());
    return files;
  }

  /** The disk comes back with its files, once the node has gone on without it. */
  private int failSecondDisk() throws IOException, InterruptedException {
    int files = disk().unmountSecond();
    hold.await();
    NodeSpec node = victim.nodes().get(0);
    var deadline = Deadline.after(DROP_TIMEOUT);
    while (testbed.disksInUse(node) != 1 && !deadline.hasPassed()) {
      Thread.sleep(POLL_MILLIS);
    }
    disk().mountSecondAgain();
    return deadline.hasPassed() ? 0 : files;
  }

  /** The next fault must not strike another keeper while this one has no copy of the catalog. */
  private void awaitKeeper() throws IOException, InterruptedException {
    NodeSpec node = victim.nodes().get(0);
    PoolSecret secret = PoolSecret.load(PoolSpec.secretDir(testbed.poolDir()));
    var deadline = Deadline.after(KEEPER_TIMEOUT);
    while (!deadline.hasPassed()
        && !(Files.exists(node.zooKeeper()) && ServerCheck.ofKeeper(node, secret).serves())) {
      Thread.sleep(POLL_MILLIS);
    }
  }

  private long kill() throws IOException, InterruptedException {
    long killed = victim.processes().stream().filter(ProcessHandle::destroyForcibly).count();
    if (blow.role().isNode() || blow.role().isSeveralNodes() || blow.role() == Role.DAEMON) {
      hold.await();
      testbed.ensureRunning(victim.nodes());
    }
    return killed;
  }

  private long pause() throws IOException, InterruptedException {
    List<ProcessHandle> processes = victim.processes();
    Shell.run("kill -STOP $1 || true; sleep 0.2", pids(processes));
    long stopped =
        processes.stream()
            .flatMap(it -> ProcessStat.of(it.pid()).stream())
            .filter(ProcessStat::isPaused)
            .count();
    hold.await();
    Shell.run("kill -CONT $1 || true", pids(processes));
    return stopped;
  }

  /** Looks for new children every second. */
  private long slow() throws IOException, InterruptedException {
    String second =
        """
        exec 2>/dev/null; set +e; seen=0
        for cycle in {1..5}; do
          kill -STOP $1; sleep 0.18
          read -r stat <"/proc/${1%% *}/stat" && [[ $stat == *") T "* ]] && ((++seen))
          kill -CONT $1; sleep 0.02
        done
        echo $seen""";
    long seen = 0;
    while (!hold.isOver() && victim.isAlive()) {
      seen += Long.parseLong(Shell.run(second, pids(victim.processes())));
      hold.begin();
    }
    return seen;
  }

  private static String pids(List<ProcessHandle> processes) {
    return processes.stream()
        .filter(ProcessHandle::isAlive)
        .map(it -> "" + it.pid())
        .collect(Collectors.joining(" "));
  }

  private long drop(int fromPercent, int toPercent) throws IOException, InterruptedException {
    for (int port : victim.ports()) {
      testbed.network().drop(port, fromPercent, toPercent);
    }
    hold.await();
    long dropped = 0;
    for (int port : victim.ports()) {
      dropped += testbed.network().mend(port);
    }
    return dropped;
  }

  private Optional<String> partitionPartly() throws IOException, InterruptedException {
    PartialCut cut = PartialCut.choose(blow.role(), victim.nodes(), testbed.nodes(), random);
    testbed.network().separate(port(), cut.switchPorts(), cut.sparedTcpPorts(testbed.nodes()));
    hold.await();
    return evidence(testbed.network().mend(port()), "packets dropped between it and " + cut);
  }

  private Optional<String> jumpClock() throws IOException, InterruptedException {
    Clocks clocks = testbed.clocks();
    Duration jump = Workload.pick(CLOCK_JUMPS, random).multipliedBy(random.nextBoolean() ? 1 : -1);
    clocks.set(port(), jump);
    long governed = victim.processes().stream().filter(it -> clocks.governs(port(), it)).count();
    Duration measured = clocks.measureOffset(port());
    hold.begin();
    Thread.sleep(MIN_CLOCK_HOLD_MILLIS);
    hold.await();
    clocks.set(port(), Duration.ZERO);
    boolean jumped = measured.minus(jump).abs().compareTo(jump.abs().dividedBy(2)) < 0;
    return evidence(
        jumped ? governed : 0,
        "processes on a clock that read %+d s".formatted(measured.toSeconds()));
  }

  private int port() {
    return victim.ports().get(0);
  }

  private NodeDisk disk() {
    return testbed.disk(victim.nodes().get(0));
  }

  private static Optional<String> evidence(long count, String what) {
    return count > 0 ? Optional.of(count + " " + what) : Optional.empty();
  }
}
