package carpool.shuffle.sim;

import carpool.link.RefusedException;
import carpool.shuffle.health.NodeTracker;
import carpool.shuffle.health.StageFailure;
import carpool.shuffle.health.StageFailure.FailureKind;
import carpool.shuffle.protocol.DropStages;
import carpool.shuffle.protocol.Messages;
import carpool.shuffle.protocol.ShuffleRequest;
import carpool.shuffle.tasks.Task;
import carpool.shuffle.worker.LocalShuffle;
import carpool.shuffle.worker.ShuffleWorker;
import carpool.shuffle.worker.storage.FolderSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.IntFunction;

/** A node: the real {@link ShuffleWorker} and {@link LocalShuffle}, and a model of its executor. */
final class Machine {
  private static final long EXECUTOR_START_MILLIS = 300;

  final NodeTracker.Node spec;
  final Disk disk;
  final LocalShuffle local;
  int slowness = 1;
  int executorDefects;

  boolean isExecutorMissing;

  /** Whether its executor takes tasks and never starts them. */
  boolean isExecutorStuck;

  boolean hasBeenToldToSend;

  /** From its next start on. With 0 there is no limit. */
  long pieceBudgetBytes;

  private final World world;
  private final long[] coreFreeAtMillis;
  private Program program;
  private ShuffleWorker exchange;
  private long startedAtMillis;
  private long latestEpoch;
  private int outages = 1;
  private int executorsEnded;

  Machine(World world, NodeTracker.Node spec, Path stages) {
    this.world = world;
    this.spec = spec;
    this.disk = new Disk(world.events, stages);
    this.coreFreeAtMillis = new long[(int) spec.member().capacity()];
    this.local =
        new LocalShuffle(
            stages,
            this::askDaemon,
            world.events.random::nextLong,
            world.scenario.bufferBytes() / 4);
    restart();
  }

  int id() {
    return spec.member().node();
  }

  /** Its executor has a gigabyte for each core. */
  long heapBytes() {
    return (long) spec.member().capacity() << 30;
  }

  Program program() {
    return program;
  }

  /** Kills all its processes. It is down until there has been a restart for each crash. */
  void crash() {
    if (outages++ == 0) {
      world.programsOn(id()).forEach(Program::kill);
      Io.run(exchange::close);
      disk.release(disk.reservedBytes());
    }
  }

  void restart() {
    if (--outages > 0) {
      return;
    }
    Program life = new Program(world.events, id());
    program = life;
    startedAtMillis = life.nowMillis();
    latestEpoch = 0;
    Arrays.fill(coreFreeAtMillis, 0);
    exchange =
        new ShuffleWorker(
            id(),
            FolderSet.of(disk.stages),
            world.network.callsOf(life),
            world.network.framesOf(life),
            disk,
            world.scenario.bufferBytes(),
            pieceBudgetBytes,
            life,
            action -> life.schedule(ShuffleWorker.LAST_FRAMES_MILLIS, action),
            life::nowMillis);
  }

  boolean hasExecutor() {
    return !isExecutorMissing
        && program.isAlive()
        && program.nowMillis() >= startedAtMillis + EXECUTOR_START_MILLIS;
  }

  void onFrame(byte[] payload) {
    exchange.onFrame(payload);
  }

  ShuffleWorker.Traffic traffic() {
    return exchange.traffic();
  }

  CompletableFuture<byte[]> handle(byte[] bytes) {
    ShuffleRequest request = Messages.decode(bytes);
    DropStages drop = request.getDropStages();
    hasBeenToldToSend |= request.hasSendRound();
    if (request.hasPing()) {
      latestEpoch = Math.max(latestEpoch, request.getPing().getEpoch());
    } else if (request.hasDropStages() && drop.getEpoch() >= latestEpoch) {
      disk.mapped.removeIf(
          output ->
              drop.getStagesList().contains(Messages.bytes(output.stage())) != drop.getAllBut());
    }
    return exchange.handle(bytes).exceptionally(this::refuse);
  }

  private byte[] refuse(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    if (cause instanceof RefusedException refused) {
      throw refused;
    } else if (!(cause instanceof IOException || cause instanceof UncheckedIOException)) {
      world.promises.onSurprise(cause);
    }
    throw new RefusedException(RefusedException.UNEXPECTED, cause.toString());
  }

  private byte[] askDaemon(byte[] request) {
    return handle(request).join();
  }

  /** Its queued and running tasks never end. */
  void endTasks() {
    executorsEnded++;
    Arrays.fill(coreFreeAtMillis, 0);
  }

  /** Runs the body at the end of the task's time on a core, unless it was withdrawn first. */
  <R> CompletableFuture<List<R>> execute(Task<R> task, long millis, IntFunction<R> body) {
    if (isExecutorStuck) {
      return new CompletableFuture<>();
    }
    Arrays.sort(coreFreeAtMillis);
    long waitMillis = Math.max(0, coreFreeAtMillis[0] - program.nowMillis());
    long runMillis = executorDefects > 0 ? 0 : millis * slowness;
    coreFreeAtMillis[0] = program.nowMillis() + waitMillis + runMillis;
    CompletableFuture<List<R>> results = new CompletableFuture<>();
    Program life = program;
    int executor = executorsEnded;
    life.schedule(
        waitMillis,
        () -> {
          if (task.outcome().isDone()) {
            results.cancel(false);
          } else {
            task.started();
            results.completeAsync(
                () -> executor == executorsEnded ? run(task, body) : List.of(),
                end -> life.schedule(runMillis, end));
          }
        });
    return results;
  }

  private <R> List<R> run(Task<R> task, IntFunction<R> body) {
    if (executorDefects > 0) {
      throw new StageFailure(FailureKind.NODE, "the executor is broken");
    }
    return task.inputs().stream().map(body::apply).toList();
  }
}
