package carpool.cli.chaos;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;

/** Inflicts one fault, holds it, lifts it, and tells what showed that it really struck. */
final class Strike {
  private static final int ALL_PERCENT = 100;
  private static final int LOSS_PERCENT = 5;
  private static final long SLOW_CYCLE_MILLIS = 200;

  private final Testbed testbed;
  private final Blow blow;
  private final Victim victim;
  private final Random random;

  Strike(Testbed testbed, Blow blow, Victim victim) {
    this.testbed = testbed;
    this.blow = blow;
    this.victim = victim;
    this.random = new Random(blow.seed());
  }

  /** Empty if it missed, as when a client was just ending. */
  Optional<String> inflict() throws IOException, InterruptedException {
    return switch (blow.kind()) {
      case KILL -> evidence(kill(), "processes killed");
      case PAUSE -> evidence(stopAndGo(1, blow.holdMillis(), 0), "times seen stopped");
      case SLOW -> {
        long cycles = blow.holdMillis() / SLOW_CYCLE_MILLIS;
        long goMillis = SLOW_CYCLE_MILLIS / 10;
        yield evidence(stopAndGo(cycles, 9 * goMillis, goMillis), "times seen stopped");
      }
      case PARTITION -> evidence(drop(ALL_PERCENT, ALL_PERCENT), "packets dropped");
      case ONE_WAY ->
          random.nextBoolean()
              ? evidence(drop(ALL_PERCENT, 0), "packets from it dropped")
              : evidence(drop(0, ALL_PERCENT), "packets to it dropped");
      case LOSS -> evidence(drop(LOSS_PERCENT, LOSS_PERCENT), "packets dropped");
      case FULL_DISK -> {
        boolean full = disk().fill();
        Thread.sleep(blow.holdMillis());
        disk().makeRoom();
        yield evidence(full ? 1 : 0, "write refused for lack of space");
      }
      case WIPED_DISK -> evidence(whileDown(disk()::wipe), "files deleted");
      case OLD_DISK -> evidence(whileDown(disk()::restore), "old files put back");
      case FLIPPED_BITS -> evidence(disk().flipBits(random), "files damaged");
    };
  }

  private interface DiskChange {
    int apply() throws IOException, InterruptedException;
  }

  private long whileDown(DiskChange change) throws IOException, InterruptedException {
    testbed.kill(List.of(victim.node()));
    int files = change.apply();
    testbed.ensureRunning(victim.node());
    return files;
  }

  private long kill() throws IOException, InterruptedException {
    long killed = victim.processes().stream().filter(ProcessHandle::destroyForcibly).count();
    if (blow.role().isNode() || blow.role() == Role.DAEMON) {
      Thread.sleep(blow.holdMillis());
      testbed.ensureRunning(victim.node());
    }
    return killed;
  }

  /** Returns in how many cycles the kernel showed the victim as stopped. */
  private long stopAndGo(long cycles, long stopMillis, long goMillis)
      throws IOException, InterruptedException {
    String pids =
        victim.processes().stream().map(it -> "" + it.pid()).collect(Collectors.joining(" "));
    String seen =
        Shell.run(
            """
            exec 2>/dev/null; set +e; seen=0
            for ((cycle = 0; cycle < $2; cycle++)); do
              kill -STOP $1; sleep $3
              read -r stat <"/proc/${1%% *}/stat" && [[ $stat == *") T "* ]] && ((++seen))
              kill -CONT $1; sleep $4
            done
            echo $seen""",
            pids, cycles, stopMillis / 1000.0, goMillis / 1000.0);
    return Long.parseLong(seen);
  }

  private long drop(int fromPercent, int toPercent) throws IOException, InterruptedException {
    testbed.network().drop(victim.port(), fromPercent, toPercent);
    Thread.sleep(blow.holdMillis());
    return testbed.network().mend(victim.port());
  }

  private NodeDisk disk() {
    return testbed.disk(victim.node());
  }

  private static Optional<String> evidence(long count, String what) {
    return count > 0 ? Optional.of(count + " " + what) : Optional.empty();
  }
}
