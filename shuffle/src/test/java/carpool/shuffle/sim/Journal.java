package carpool.shuffle.sim;

import carpool.link.Digest;
import carpool.shuffle.output.OutputCommitter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/** A model of the job's record in ZooKeeper, where every write is checked against an epoch. */
final class Journal {
  /** How the job ended: with the parts of the stage that it read last, or with an error. */
  record Outcome(
      Digest lastStage, List<OutputCommitter.Kept> parts, long knownAtMillis, String error) {}

  final Program program;

  private final World world;
  private final Map<Digest, List<Digest>> roots = new HashMap<>();
  private long epoch;
  private int redos;
  private Outcome outcome;

  Journal(World world, int node) {
    this.world = world;
    this.program = new Program(world.events, node);
  }

  long takeOver() {
    return ++epoch;
  }

  long epoch() {
    return epoch;
  }

  /** How often the job was started afresh. It salts the stages' names. */
  int redos() {
    return redos;
  }

  Optional<Outcome> outcome() {
    return Optional.ofNullable(outcome);
  }

  Optional<List<Digest>> roots(Digest stage) {
    return Optional.ofNullable(roots.get(stage));
  }

  // The writes. Each gives nothing if it was fenced off.

  Optional<List<Digest>> decide(long writer, Digest stage, List<Digest> proposed) {
    return write(writer, () -> roots.computeIfAbsent(stage, key -> proposed));
  }

  Optional<Integer> redo(long writer) {
    return write(writer, () -> ++redos);
  }

  Optional<Outcome> finish(long writer, Outcome proposed) {
    return write(writer, () -> outcome = proposed);
  }

  private <T> Optional<T> write(long writer, Supplier<T> change) {
    if (writer != epoch) {
      return Optional.empty();
    }
    world.promises.onWrite(writer);
    return Optional.of(change.get());
  }
}
