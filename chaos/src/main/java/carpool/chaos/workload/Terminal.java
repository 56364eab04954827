package carpool.chaos.workload;

import carpool.chaos.history.Event;
import carpool.chaos.history.Event.Ending;
import carpool.chaos.history.Event.Excuse;
import carpool.chaos.testbed.ChaosContext;
import carpool.chaos.testbed.Input;
import carpool.chaos.testbed.Spell;
import carpool.node.process.Descendants;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Runs one client's commands, each a real process on the clients' machine, and records them. Only
 * here is a failure excused. Each method returns what the command printed, if it succeeded.
 */
public final class Terminal {
  private static final long HANG_MINUTES = 10;

  private final String name;
  private final Path printed;
  private final ChaosContext chaosContext;
  private final int port;
  private final Spell ownFault = new Spell();
  private volatile Process process;
  private volatile boolean idle;
  private Excuse lastExcuse;
  private volatile long lastCallBeganAtMillis;

  Terminal(String name, Path printed, ChaosContext chaosContext, int port) {
    this.port = port;
    this.name = name;
    this.printed = printed;
    this.chaosContext = chaosContext;
  }

  public Optional<ProcessHandle> process() {
    return Optional.ofNullable(process).filter(Process::isAlive).map(Process::toHandle);
  }

  long lastCallBeganAtMillis() {
    return lastCallBeganAtMillis;
  }

  /** Holds until the next command. */
  void idle() {
    idle = true;
  }

  boolean isIdle() {
    return idle;
  }

  /** This client is killed, paused or cut off. */
  public Spell ownFault() {
    return ownFault;
  }

  Optional<String> call(List<String> arguments, Input input)
      throws IOException, InterruptedException {
    Supplier<List<Integer>> podsAway = chaosContext.activeFaults().watchPods();
    return run(
        arguments,
        concat(carpool(), arguments),
        Excuse.INPUT_AWAY,
        said -> podsAway.get().stream().anyMatch(pod -> chaosContext.observer().needs(input, pod)));
  }

  /** A command that may fail with this excuse, if what it has printed bears that out. */
  Optional<String> call(List<String> arguments, Excuse plea, Predicate<String> pleaHolds)
      throws IOException, InterruptedException {
    return run(arguments, concat(carpool(), arguments), plea, pleaHolds);
  }

  /** Null if the last command succeeded, or had no excuse. */
  Excuse lastExcuse() {
    return lastExcuse;
  }

  /** A command that changes the pool's nodes. */
  Optional<String> change(List<String> arguments) throws IOException, InterruptedException {
    BooleanSupplier wasStruck = chaosContext.activeFaults().anyFault().watch();
    return run(
        arguments,
        concat(carpool(), arguments),
        Excuse.CHANGE_STRUCK,
        said -> wasStruck.getAsBoolean());
  }

  /** A program that calls carpool itself, by the command line that follows its own arguments. */
  Optional<String> script(List<String> command) throws IOException, InterruptedException {
    return run(command, concat(command, carpool()), null, said -> false);
  }

  private Optional<String> run(
      List<String> command, List<String> line, Excuse plea, Predicate<String> pleaHolds)
      throws IOException, InterruptedException {
    var builder = new ProcessBuilder(concat(chaosContext.testbed().onMachine(port), line));
    BooleanSupplier wasStruck = ownFault.watch();
    Supplier<List<List<Integer>>> pairsAway = chaosContext.activeFaults().watchPairs();
    long startMillis = System.currentTimeMillis();
    lastCallBeganAtMillis = startMillis;
    idle = false;
    process = builder.redirectErrorStream(true).redirectOutput(printed.toFile()).start();
    Ending ending = await(process);
    long endMillis = System.currentTimeMillis();
    String said = Files.readString(printed).strip();
    Excuse excuse = null;
    if (ending != Ending.SUCCEEDED) {
      excuse = wasStruck.getAsBoolean() ? Excuse.OWN_FAULT : pleaHolds.test(said) ? plea : null;
      if (excuse == null
          && pairsAway.get().stream()
              .anyMatch(pair -> chaosContext.observer().namesAFileHeldOnlyBy(said, pair))) {
        excuse = Excuse.PAIR_AWAY;
      }
      if (excuse == null) {
        System.err.printf("%tT %s's %s %s: %s%n", endMillis, name, command.get(0), ending, said);
      }
    }
    lastExcuse = excuse;
    chaosContext
        .history()
        .add(new Event.Call(name, command, startMillis, endMillis, ending, excuse, said));
    return ending == Ending.SUCCEEDED ? Optional.of(said) : Optional.empty();
  }

  private List<String> carpool() {
    return concat(
        chaosContext.carpool(), List.of("--dir", chaosContext.testbed().poolDir().toString()));
  }

  private static Ending await(Process process) throws InterruptedException {
    if (process.waitFor(HANG_MINUTES, TimeUnit.MINUTES)) {
      return process.exitValue() == 0 ? Ending.SUCCEEDED : Ending.FAILED;
    }
    Descendants.killWith(process);
    return Ending.HUNG;
  }

  private static List<String> concat(List<String> first, List<String> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
