package carpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.Meanwhile;
import carpool.system.harness.Outcome;
import carpool.system.harness.TestNode;
import carpool.system.harness.TestPool;
import carpool.system.harness.Unchecked;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;

/** A program moves by taking the driver along, whose other programs would end with it. */
class MovingProgramTest {
  private static final String HELD =
      """
      import os, sys, time
      with open(sys.argv[1], "w") as hold:
          hold.write("begun")
      while os.path.exists(sys.argv[1]):
          time.sleep(0.1)
      """;

  /** It ends once as the pool's code does on a node that will not do. */
  private static final String RESTLESS =
      """
      import os, sys
      if os.path.exists(sys.argv[1]):
          os.remove(sys.argv[1])
          print("The pool ends this try: its node will not do", file=sys.stderr, flush=True)
          sys.exit(75)
      """;

  private final TestPool pool = new TestPool("moving-program");

  @AfterAll
  void stop() {
    pool.close();
  }

  @Test
  void aProgramThatAsksToMoveWaitsForItsNeighbourAndHoldsUpNoOther() {
    pool.up("--nodes", "3,0,0");
    Path hold = pool.folder().write("hold", "");
    Path held = pool.folder().write("held.py", HELD);
    var neighbour = inBackground(() -> pool.carpool("run", held, "--", hold));
    Meanwhile.await("the neighbour", () -> neighbour.isDone() || has(hold, "begun"));
    String firstDriver = driver().name();

    // With the neighbour, they are as many as the programs that a driver runs at once.
    var movers = Stream.of("first", "second", "third").map(this::startMover).toList();
    Meanwhile.await("the moves", () -> movers.stream().allMatch(Mover::isWaitingOrDone));
    pool.carpool("run", pool.folder().write("idle.py", "")).succeeds();
    Unchecked.call(() -> Files.deleteIfExists(hold));

    neighbour.join().succeeds();
    movers.forEach(mover -> mover.outcome.join().succeeds());
    assertThat(driver().name()).isNotEqualTo(firstDriver);
  }

  private Mover startMover(String name) {
    Path log = pool.folder().write(name + ".log", "");
    var teeing = List.of("bash", "-o", "pipefail", "-c", "\"$@\" 2>&1 | tee \"$0\" >&2", "" + log);
    Path restless = pool.folder().write(name + ".py", RESTLESS);
    Path once = pool.folder().write(name + ".once", "");
    return new Mover(
        inBackground(() -> pool.carpoolUnder(teeing, "run", "--restartable", restless, "--", once)),
        log);
  }

  private record Mover(CompletableFuture<Outcome> outcome, Path log) {
    boolean isWaitingOrDone() {
      return outcome.isDone() || has(log, "on another node, once");
    }
  }

  private TestNode driver() {
    return pool.nodes().stream().filter(TestNode::runsDriver).findAny().orElseThrow();
  }

  private static boolean has(Path file, String text) {
    return Unchecked.call(() -> Files.readString(file)).contains(text);
  }

  private static CompletableFuture<Outcome> inBackground(Supplier<Outcome> command) {
    return CompletableFuture.supplyAsync(command, task -> new Thread(task).start());
  }
}
