package carpool.shuffle.sim;

import carpool.shuffle.sim.Network.Mishap;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/** What can go wrong with a node. */
enum Fault {
  FRAME_LOSS((world, victim) -> world.network.afflict(victim.id(), Mishap.LOSS, 0.3)),
  FRAME_DUPLICATION((world, victim) -> world.network.afflict(victim.id(), Mishap.DUPLICATION, 0.5)),
  FRAME_DELAY((world, victim) -> world.network.afflict(victim.id(), Mishap.DELAY, 0.3)),
  FRAME_CORRUPTION(
      (world, victim) -> world.network.afflict(victim.id(), Mishap.FRAME_CORRUPTION, 0.3)),
  PULL_CORRUPTION(
      (world, victim) -> world.network.afflict(victim.id(), Mishap.PULL_CORRUPTION, 0.7)),
  BIT_ROT(Fault::rot),
  CRASH((world, victim) -> crash(victim, () -> {})),
  POWER_LOSS((world, victim) -> crash(victim, victim.disk::losePower)),
  WIPED_DISK((world, victim) -> crash(victim, victim.disk::wipe)),
  OLD_DISK((world, victim) -> crash(victim, world.backups.get(victim.id()))),
  FULL_DISK(
      (world, victim) -> {
        victim.disk.fullnesses++;
        return () -> victim.disk.fullnesses--;
      }),
  BROKEN_EXECUTOR(
      (world, victim) -> {
        victim.executorDefects++;
        return () -> victim.executorDefects--;
      }),
  SLOWNESS(
      (world, victim) -> {
        victim.slowness = 10;
        return () -> victim.slowness = 1;
      }),
  PAUSE((world, victim) -> all(world.programsOn(victim.id()).stream().map(Program::pause))),
  PARTITION((world, victim) -> cutBothWays(world, List.of(victim.id()), world.others(victim))),
  DEAFNESS((world, victim) -> world.network.cut(world.others(victim), List.of(victim.id()))),
  MUTENESS((world, victim) -> world.network.cut(List.of(victim.id()), world.others(victim))),
  /** The driver reaches the node and sees nothing wrong, but no other node does. */
  HIDDEN_PARTITION(Fault::cutFromAllButDriver),
  DRIVER_CRASH(
      (world, victim) -> {
        world.driver().program.kill();
        return () -> {};
      }),
  DRIVER_PAUSE(Fault::pauseDriver),
  /** Every process of every node is killed. */
  BLACKOUT((world, victim) -> all(world.machines.stream().map(each -> crash(each, () -> {}))));

  private static final long ROT_EVERY_MILLIS = 150;

  private final BiFunction<World, Machine, Runnable> strike;

  Fault(BiFunction<World, Machine, Runnable> strike) {
    this.strike = strike;
  }

  /** Returns what ends the fault. */
  Runnable strike(World world, Machine victim) {
    return strike.apply(world, victim);
  }

  private static Runnable crash(Machine victim, Runnable harm) {
    victim.crash();
    harm.run();
    return victim::restart;
  }

  private static Runnable rot(World world, Machine victim) {
    Program rot = new Program(world.events, victim.id());
    rotAgain(rot, victim);
    return rot::kill;
  }

  private static void rotAgain(Program rot, Machine victim) {
    victim.disk.rot(0.2);
    rot.schedule(ROT_EVERY_MILLIS, () -> rotAgain(rot, victim));
  }

  private static Runnable cutBothWays(World world, List<Integer> ones, List<Integer> others) {
    return all(Stream.of(world.network.cut(ones, others), world.network.cut(others, ones)));
  }

  private static Runnable cutFromAllButDriver(World world, Machine victim) {
    int driver = world.driver().program.node;
    List<Integer> peers = world.others(victim).stream().filter(node -> node != driver).toList();
    return cutBothWays(world, List.of(victim.id()), peers);
  }

  /** If it was deposed meanwhile, it wakes at the worst moment: about to delete every stage. */
  private static Runnable pauseDriver(World world, Machine victim) {
    Driver driver = world.driver();
    Runnable resume = driver.program.pause();
    return () -> {
      resume.run();
      if (driver != world.driver()) {
        driver.program.schedule(100, driver::sweep);
      }
    };
  }

  private static Runnable all(Stream<Runnable> endings) {
    List<Runnable> list = endings.toList();
    return () -> list.forEach(Runnable::run);
  }
}
