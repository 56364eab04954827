package carpool.planner;

import static java.util.Comparator.comparingLong;

import carpool.coding.Member;
import carpool.planner.Excess.Limit;
import java.util.ArrayList;
import java.util.List;

/**
 * What a pod's driver and daemons must remember, with so many jobs at once and all their stages at
 * their peak. journal/large-stages.md and journal/planner-disks.md say how the constants were
 * measured.
 */
final class Heaps {
  /** The rest of a heap is for new objects, and for the collector to work in. */
  private static final double USABLE_SHARE = 0.6;

  private static final long IDLE_DRIVER_BYTES = 256L << 20;

  /** Of this, 1,700 were measured in the exchange. The rest is a guess for Spark's side. */
  private static final int DRIVER_BYTES_PER_INPUT = 3_700;

  /** These two are kept only for a stage that its owners fetch. */
  private static final int DRIVER_BYTES_PER_PIECE = 3;

  private static final int DRIVER_BYTES_PER_BUNDLE = 50;

  private static final int DAEMON_BYTES_PER_UNIT = 250;
  private static final int DAEMON_BYTES_PER_MAPPED_PIECE = 32;
  private static final int DAEMON_BYTES_PER_RECEIVED_PIECE = 36;
  private static final int DAEMON_BYTES_PER_INPUT = 600;

  private static final int CATALOG_BYTES_PER_CHUNK = 200;
  private static final int CATALOG_BYTES_PER_HOLDER = 20;

  private final PodNight night;
  private final PodModel pod;
  private final Machine largest;
  private final double catalogBytes;
  private double driverBytes = IDLE_DRIVER_BYTES;
  private double inputs;

  /** Of the stages that go to the driver's node alone. */
  private double gatheredInputs;

  /** Of all daemons together. Each has its share of the keys. */
  private double pieceBytes;

  Heaps(PodNight night, List<Plan.TableUse> tables, int jobsAtOnce) {
    this.night = night;
    this.pod = night.pod;
    this.largest =
        pod.members.stream()
            .map(Member::node)
            .map(pod::machine)
            .max(comparingLong(Machine::memoryBytes))
            .orElseThrow();
    this.catalogBytes = tables.stream().mapToDouble(Heaps::catalogBytes).sum();
    night.stagesOf(night.heaviest(jobsAtOnce)).forEach(this::add);
  }

  private static double catalogBytes(Plan.TableUse table) {
    int holders = table.r() * table.pods().size();
    return table.chunks() * (CATALOG_BYTES_PER_CHUNK + CATALOG_BYTES_PER_HOLDER * holders);
  }

  private void add(StageModel stage) {
    if (stage.owners() == 1) {
      gatheredInputs += stage.inputs();
    } else {
      inputs += stage.inputs();
    }
    pieceBytes +=
        stage.pieces() * stage.r() * DAEMON_BYTES_PER_MAPPED_PIECE
            + stage.pieces() * stage.receivers() * DAEMON_BYTES_PER_RECEIVED_PIECE
            + stage.units() * stage.receivers() * DAEMON_BYTES_PER_UNIT;
    driverBytes += stage.inputs() * DRIVER_BYTES_PER_INPUT;
    if (!stage.needsMulticast() && pod.members.size() <= Limits.MAX_FETCHING_NODES) {
      driverBytes +=
          stage.pieces() * DRIVER_BYTES_PER_PIECE + stage.bundles() * DRIVER_BYTES_PER_BUNDLE;
    }
  }

  /** What is needed beside what is allowed, whether it is more or not. */
  List<Excess> demands() {
    List<Excess> demands = new ArrayList<>(List.of(driverHeap()));
    pod.members.forEach(member -> demands.add(daemonHeap(member.node())));
    return demands;
  }

  private Excess daemonHeap(int node) {
    Machine machine = pod.machine(node);
    boolean mayRunDriver = machine.memoryBytes() == largest.memoryBytes();
    double received = inputs + (mayRunDriver ? gatheredInputs : 0);
    double bytes =
        catalogBytes + received * DAEMON_BYTES_PER_INPUT + pieceBytes * pod.keyShare(node);
    return new Excess(
        Limit.DAEMON_HEAP,
        machine.nodeClass(),
        Math.round(bytes / USABLE_SHARE) + Limits.shuffleBufferBytes(machine.memoryBytes()),
        Limits.daemonHeapBytes(machine.memoryBytes()));
  }

  private Excess driverHeap() {
    return new Excess(
        Limit.DRIVER_HEAP,
        largest.nodeClass(),
        Math.round((driverBytes + catalogBytes) / USABLE_SHARE),
        Limits.driverHeapBytes(largest.memoryBytes()));
  }
}
