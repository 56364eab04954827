package carpool.shuffle.sim;

import carpool.link.RefusedException;
import carpool.shuffle.coordinator.Shuffle;
import carpool.shuffle.health.StageFailure;
import carpool.shuffle.health.StageFailure.FailureKind;
import carpool.shuffle.protocol.DiskBudget;
import carpool.shuffle.protocol.PartitionHandle;
import carpool.shuffle.tasks.Task;
import carpool.shuffle.tasks.Work;
import carpool.shuffle.worker.MissingPieceException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/**
 * A model of Spark as the driver uses it: a task goes to its node once the node has the partition
 * that it reads, and a task that finds a piece missing has the node distrusted.
 */
final class Engine<R> implements Work<R> {
  private static final long NOMINAL_INPUT_BYTES = 700_000;

  interface Body<R> {
    R run(Machine machine, int input, byte[] rows) throws IOException;
  }

  private final World world;
  private final Program driver;
  private final Optional<Shuffle> earlier;
  private final int inputs;
  private final Body<R> body;
  private final BiConsumer<Integer, Integer> onLaunch;

  /** It reads the earlier stage's partitions, or else the table's chunks. */
  Engine(
      World world,
      Program driver,
      Optional<Shuffle> earlier,
      int inputs,
      Body<R> body,
      BiConsumer<Integer, Integer> onLaunch) {
    this.world = world;
    this.driver = driver;
    this.earlier = earlier;
    this.inputs = inputs;
    this.body = body;
    this.onLaunch = onLaunch;
  }

  @Override
  public int inputs() {
    return inputs;
  }

  @Override
  public long bytes(int input) {
    return NOMINAL_INPUT_BYTES;
  }

  @Override
  public List<Integer> candidates(int input) {
    if (earlier.isEmpty()) {
      return world.scenario.holders().get(input);
    }
    Stream<Integer> all = world.machines.stream().map(Machine::id);
    int owner = earlier.get().owner(input);
    int first =
        world.scenario.codedTwins() && input % 2 == 1 ? world.scenario.twinOf(owner) : owner;
    if (world.prefersHolders) {
      all = Stream.concat(earlier.get().holders(input).stream(), all);
    }
    return Stream.concat(Stream.of(first), all).distinct().toList();
  }

  @Override
  public String describe(int input) {
    return (earlier.isEmpty() ? "chunk " : "partition ") + input;
  }

  @Override
  public void run(List<Task<R>> tasks) {
    for (Task<R> task : tasks) {
      task.inputs().forEach(input -> onLaunch.accept(input, task.node()));
      earlier
          .map(shuffle -> shuffle.deliver(task.node(), task.inputs()))
          .orElse(CompletableFuture.completedFuture(null))
          .thenCompose(ignored -> submit(task))
          .whenComplete((results, failure) -> driver.execute(() -> report(task, results, failure)));
    }
  }

  private CompletableFuture<List<R>> submit(Task<R> task) {
    Machine machine = world.machines.get(task.node());
    task.queued();
    long millis = task.inputs().size() * world.events.random.nextLong(50, 150);
    return world.network.ask(
        driver,
        machine.program(),
        () -> machine.execute(task, millis, input -> runOne(machine, input)));
  }

  private R runOne(Machine machine, int input) {
    if (input == 0 && machine.heapBytes() < world.firstInputHeapBytes) {
      world.shortagesOfMemory++;
      throw new StageFailure(FailureKind.MEMORY, "the heap is full");
    }
    try {
      return body.run(machine, input, read(machine, input));
    } catch (MissingPieceException e) {
      throw new StageFailure(FailureKind.INPUT, e.getMessage());
    } catch (IOException e) {
      throw new StageFailure(FailureKind.NODE, e.toString());
    } catch (RuntimeException e) {
      if ((e instanceof CompletionException ? e.getCause() : e) instanceof RefusedException no) {
        throw StageFailure.of(
            no, no.code() == DiskBudget.FULL ? FailureKind.DISK : FailureKind.NODE);
      }
      world.promises.onSurprise(e);
      throw e;
    }
  }

  private byte[] read(Machine machine, int input) throws IOException {
    if (earlier.isEmpty()) {
      return world.scenario.job().chunk(input);
    }
    PartitionHandle sealed = earlier.get().handle(input);
    ByteArrayOutputStream rows = new ByteArrayOutputStream();
    try (InputStream in = machine.local.open(sealed)) {
      in.transferTo(rows);
    } catch (IOException e) {
      world.promises.onRead(sealed, rows.toByteArray(), false);
      throw e;
    }
    world.promises.onRead(sealed, rows.toByteArray(), true);
    return rows.toByteArray();
  }

  private void report(Task<R> task, List<R> results, Throwable failure) {
    if (failure == null) {
      task.finished(results);
      return;
    }
    StageFailure known = StageFailure.of(failure, FailureKind.NODE);
    if (known.blame() == FailureKind.INPUT) {
      earlier.orElseThrow().distrust(task.node());
    }
    task.failed(known);
  }
}
