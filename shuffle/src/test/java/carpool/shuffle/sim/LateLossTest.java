package carpool.shuffle.sim;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.link.Digest;
import carpool.shuffle.coordinator.AcceptedChecksums;
import carpool.shuffle.coordinator.Shuffle;
import carpool.shuffle.protocol.MapReport;
import carpool.shuffle.worker.MapOutputWriter;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/** A finished stage of one input, as a notebook keeps it, whose only map output is then lost. */
class LateLossTest {
  private static final Digest STAGE = new Digest(7, 7);

  @Test
  void aStageCanBeReadAgainOnceTheHoldersOfItsInputAreBack() {
    afterAFailedRead(
        (world, shuffle) -> {
          CompletableFuture<Void> again = shuffle.deliver(readerIn(world, shuffle), List.of(0));
          world.runFor(30_000);
          assertThat(again).isCompleted();
        });
  }

  @Test
  void aCancelledStageMapsNothingAgain() {
    afterAFailedRead(
        (world, shuffle) -> {
          shuffle.cancel();
          CompletableFuture<Void> again = shuffle.deliver(readerIn(world, shuffle), List.of(0));
          world.runFor(30_000);
          assertThat(again).isCompletedExceptionally();
          assertThat(shuffle.tally().mapsRun).isOne();
        });
  }

  /** A reader may be that far when a result is lost, and comes out shorter. */
  @Test
  void thereIsNothingPastAPartitionsEnd() {
    afterAFailedRead(
        (world, shuffle) -> {
          int reader = readerIn(world, shuffle);
          CompletableFuture<byte[]> rest =
              shuffle
                  .deliver(reader, List.of(0))
                  .thenCompose(done -> shuffle.read(reader, 0, shuffle.bytes(0) + 1, 1_000));
          world.runFor(30_000);
          assertThat(rest.getNow(null)).isEmpty();
        });
  }

  private static void afterAFailedRead(BiConsumer<World, Shuffle> test) {
    Job job = new Job(6, 6, 6, 1_000, false, 0, 0);
    // A harmless fault, because a run without any is also held to P6.
    List<Scenario.Strike> strikes = List.of(new Scenario.Strike(Fault.FRAME_DUPLICATION, 0, 0, 1));
    World.run(
        Scenario.of(1, 8, 2, 1, job, strikes),
        world -> {},
        world -> {
          Shuffle shuffle = shuffleIn(world);
          CompletableFuture<Void> ready = shuffle.start();
          world.runFor(10_000);
          assertThat(ready).isCompleted();

          List<Machine> holders =
              world.scenario.holders().get(0).stream().map(world.machines::get).toList();
          assertThat(holders).noneMatch(it -> it.id() == world.driver().program.node);
          holders.forEach(Machine::crash);
          holders.forEach(machine -> machine.disk.wipe());
          world.runFor(20_000);
          CompletableFuture<Void> read = shuffle.deliver(readerIn(world, shuffle), List.of(0));
          world.runFor(120_000);
          assertThat(read.handle((done, e) -> "" + e).getNow("")).contains("Bring one back");

          holders.forEach(Machine::restart);
          world.runFor(30_000);
          test.accept(world, shuffle);
        });
  }

  private static int readerIn(World world, Shuffle shuffle) {
    return world.machines.stream()
        .map(Machine::id)
        .filter(node -> node != shuffle.owner(0))
        .filter(node -> !world.scenario.holders().get(0).contains(node))
        .findFirst()
        .orElseThrow();
  }

  private static Shuffle shuffleIn(World world) {
    Driver driver = world.driver();
    Engine<MapReport> engine =
        new Engine<>(
            world, driver.program, Optional.empty(), 1, LateLossTest::map, (input, node) -> {});
    Shuffle.Plan plan = new Shuffle.Plan(STAGE, 1, 1, 0, false, Map.of());
    return new Shuffle(driver.pod, plan, engine, new Unrecorded());
  }

  private static MapReport map(Machine machine, int input, byte[] rows) throws IOException {
    try (MapOutputWriter output = machine.local.newOutput(1)) {
      output.append(0, new byte[100], 0, 100);
      return machine.local.keep(STAGE, input, output);
    }
  }

  private static final class Unrecorded implements AcceptedChecksums {
    @Override
    public CompletableFuture<Optional<List<Digest>>> read() {
      return CompletableFuture.completedFuture(Optional.empty());
    }

    @Override
    public CompletableFuture<List<Digest>> propose(List<Digest> checksums) {
      return CompletableFuture.completedFuture(checksums);
    }

    @Override
    public CompletableFuture<Void> forget() {
      return CompletableFuture.completedFuture(null);
    }
  }
}
