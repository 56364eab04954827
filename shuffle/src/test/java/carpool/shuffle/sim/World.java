package carpool.shuffle.sim;

import carpool.shuffle.coordinator.Audience;
import carpool.shuffle.health.NodeTracker;
import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One run of a scenario, from the job's submission to the sweep after its end. */
final class World {
  /** How long a driver may be silent before another is elected. */
  static final long SESSION_MILLIS = 6_000;

  private static final long ELECT_EVERY_MILLIS = 250;
  private static final long BACKUP_AGE_MILLIS = 900;

  /** Long enough after the end for a deposed driver to wake and do its worst. */
  private static final long AFTERMATH_MILLIS = 4_000;

  final Scenario scenario;
  final Events events;
  final Network network;
  final Journal journal;
  final Promises promises;
  final List<Machine> machines = new ArrayList<>();
  final List<Runnable> backups = new ArrayList<>();
  final List<Driver> drivers = new ArrayList<>();
  final List<Fault> struck = new ArrayList<>();

  /** The heap that the first input of each stage needs. */
  long firstInputHeapBytes;

  int shortagesOfMemory;

  /** A stage that is smaller than this is sent to one node. */
  long maxGatheredBytes;

  /** A map output of at most this size rides in its report, to a driver on a machine of its own. */
  int maxRidingBytes;

  /** Whether the stages choose their nodes as the sides of a join do. */
  boolean joinsStages;

  /** Who is sent the second stage's partitions, besides their owners. */
  Audience audience = Audience.OWNERS;

  /** Whether a partition's other holders come right after its owner, as in the real engine. */
  boolean prefersHolders;

  private long driverHeardAtMillis;

  private World(Scenario scenario, FileSystem disks) {
    this.scenario = scenario;
    this.events = new Events(scenario.seed());
    this.network = new Network(this, scenario.nodes().size());
    this.journal = new Journal(this, scenario.nodes().size());
    this.promises = new Promises(this);
    for (NodeTracker.Node node : scenario.nodes()) {
      Machine machine = new Machine(this, node, disks.getPath("/", node.name()));
      machines.add(machine);
      backups.add(machine.disk::wipe);
    }
  }

  /** Throws, naming the seed and the promise, as soon as one is broken. */
  static World run(Scenario scenario) {
    return run(scenario, world -> {}, world -> {});
  }

  /** For a test that does more to the world before the job starts, and after it has ended. */
  static World run(Scenario scenario, Consumer<World> before, Consumer<World> after) {
    Configuration inMemory = Configuration.unix().toBuilder().setBlockSize(2048).build();
    try (FileSystem disks = Jimfs.newFileSystem(inMemory)) {
      World world = new World(scenario, disks);
      before.accept(world);
      world.run();
      after.accept(world);
      return world;
    } catch (IOException | RuntimeException | StackOverflowError | AssertionError e) {
      String faults = scenario.strikes() + " " + scenario.job();
      throw new AssertionError("seed %d: %s%n  %s".formatted(scenario.seed(), e, faults), e);
    }
  }

  /** Only the two largest nodes and their equals can run them, so one may still be lost. */
  void makeFirstInputsLarge() {
    firstInputHeapBytes =
        machines.stream().map(Machine::heapBytes).sorted().toList().get(machines.size() - 2);
  }

  /** Starts every daemon again, with so much heap for its lists of pieces. */
  void limitPieces(long bytes) {
    for (Machine machine : machines) {
      machine.pieceBudgetBytes = bytes;
      machine.crash();
      machine.restart();
    }
  }

  private void run() {
    drivers.add(new Driver(this, events.random.nextInt(machines.size())));
    elect();
    for (Scenario.Strike strike : scenario.strikes()) {
      events.after(strike.atMillis(), () -> strike(strike));
      if (strike.fault() == Fault.OLD_DISK) {
        Disk disk = machines.get(strike.node()).disk;
        events.after(
            Math.max(0, strike.atMillis() - BACKUP_AGE_MILLIS),
            () -> backups.set(strike.node(), disk.backUp()));
      }
    }
    while (journal.outcome().isEmpty()) {
      step();
    }
    runFor(AFTERMATH_MILLIS);
    promises.checkSwept();
  }

  void runFor(long millis) {
    for (long end = events.nowMillis() + millis; events.nowMillis() < end; ) {
      step();
    }
  }

  void step() {
    events.runNext();
    promises.check();
  }

  private void strike(Scenario.Strike strike) {
    if (journal.outcome().isEmpty()) {
      struck.add(strike.fault());
    }
    Runnable ending = strike.fault().strike(this, machines.get(strike.node()));
    promises.onFault(strike);
    events.after(strike.forMillis(), ending);
  }

  private void elect() {
    Program current = driver().program;
    if (isHeard(current)) {
      driverHeardAtMillis = events.nowMillis();
    } else if (!current.isAlive() || events.nowMillis() - driverHeardAtMillis >= SESSION_MILLIS) {
      List<Machine> fit = machines.stream().filter(each -> isHeard(each.program())).toList();
      if (!fit.isEmpty()) {
        drivers.add(new Driver(this, fit.get(events.random.nextInt(fit.size())).id()));
        driverHeardAtMillis = events.nowMillis();
      }
    }
    events.after(ELECT_EVERY_MILLIS, this::elect);
  }

  private boolean isHeard(Program program) {
    return program.isRunning() && network.areConnected(program.node, journal.program.node);
  }

  Driver driver() {
    return drivers.get(drivers.size() - 1);
  }

  List<Program> programsOn(int node) {
    return Stream.concat(
            Stream.of(machines.get(node).program()), drivers.stream().map(each -> each.program))
        .filter(program -> program.node == node)
        .toList();
  }

  /** All other machines, and the journal. */
  List<Integer> others(Machine machine) {
    return IntStream.rangeClosed(0, machines.size())
        .filter(n -> n != machine.id())
        .boxed()
        .toList();
  }
}
