package carpool.shuffle.sim;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.shuffle.output.FinishedParts;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A driver is lost once half of the last stage's 40 parts are written. */
class LostDriverPartsTest {
  private static final int PARTS = 40;
  private static final Job JOB = new Job(15, 12, PARTS, 200, false, 0, 0);

  @Test
  void noFinishedPartIsWrittenAgain() {
    loseDriver(world -> world.driver().program.kill());
  }

  @Test
  void norIsOneThatWasCopiedFromTheDriversNodeBeforeThatDied() {
    loseDriver(world -> world.machines.get(world.driver().program.node).crash());
  }

  private static void loseDriver(Consumer<World> fault) {
    // A harmless fault, because a run without any is also held to P6.
    List<Scenario.Strike> strikes = List.of(new Scenario.Strike(Fault.FRAME_DUPLICATION, 0, 0, 1));
    for (long seed = 0; seed < 8; seed++) {
      Set<Integer> finished = new HashSet<>();
      World ended =
          World.run(
              Scenario.mirrored(seed, 12, 4, JOB, strikes),
              world -> strikeHalfway(world, fault, finished),
              world -> {});

      assertThat(ended.drivers).hasSize(2);
      assertThat(finished).hasSizeBetween(PARTS / 4, PARTS - 1);
      assertThat(ended.driver().reducersLaunched)
          .isNotEmpty()
          .doesNotContainAnyElementsOf(finished);
      assertThat(ended.driver().committer.partsAdopted()).isGreaterThanOrEqualTo(finished.size());
      assertThat(ended.journal.outcome().orElseThrow().parts()).hasSize(PARTS);
    }
  }

  private static void strikeHalfway(World world, Consumer<World> fault, Set<Integer> finished) {
    if (partsOnLiveNodes(world).size() < PARTS / 2) {
      world.events.after(1, () -> strikeHalfway(world, fault, finished));
    } else {
      fault.accept(world);
      // The tasks of a real executor end with its driver.
      world.machines.forEach(Machine::endTasks);
      world.promises.onFault(new Scenario.Strike(Fault.CRASH, 0, 0, Scenario.FOR_EVER));
      finished.addAll(partsOnLiveNodes(world));
    }
  }

  private static Set<Integer> partsOnLiveNodes(World world) {
    Set<Integer> inputs = new HashSet<>();
    for (Machine machine : world.machines) {
      if (machine.program().isAlive()) {
        machine.disk.receipts.values().stream()
            .flatMap(List::stream)
            .map(FinishedParts.Found::input)
            .forEach(inputs::add);
      }
    }
    return inputs;
  }
}
