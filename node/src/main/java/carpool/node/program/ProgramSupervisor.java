package carpool.node.program;

import carpool.link.CallHandler;
import carpool.link.RefusedException;
import carpool.link.Threads;
import carpool.metadata.common.Json;
import carpool.metadata.jobs.FencingToken;
import carpool.node.process.Jvm;
import carpool.node.program.ProgramCall.Assign;
import carpool.node.program.ProgramCall.Close;
import carpool.node.program.ProgramCall.Commit;
import carpool.node.program.ProgramCall.Find;
import carpool.node.program.ProgramCall.Found;
import carpool.node.program.ProgramCall.IsFresh;
import carpool.node.program.ProgramCall.Kill;
import carpool.node.program.ProgramCall.ListRecords;
import carpool.node.program.ProgramCall.MarkBegun;
import carpool.node.program.ProgramCall.Order;
import carpool.node.program.ProgramCall.Poll;
import carpool.node.program.ProgramCall.Read;
import carpool.node.program.ProgramCall.Release;
import carpool.node.program.ProgramCall.Start;
import carpool.node.program.ProgramCall.Write;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Runs programs' processes for the pod's latest driver, as its {@link ProgramCall}s say. A process
 * that has no try ends with the driver that started it. One that is assigned to a try lives for as
 * long as the journal lets that try write, whoever the driver is. Thread-safe.
 */
public final class ProgramSupervisor implements CallHandler, AutoCloseable {
  /**
   * A try is killed once its node has not been a live member for so long. That is longer than
   * ZooKeeper takes to replace a server, or it would stop healthy programs.
   */
  public static final Duration LEASE = Duration.ofSeconds(20);

  /** Tells a program's JVM that it has no program yet. */
  public static final String SPARE_PROPERTY = "carpool.spare";

  /** A script's job is complete a moment before its driver releases the process for another. */
  static final Duration TIME_TO_RELEASE = Duration.ofSeconds(3);

  /** A driver always polls the processes that it knows of. */
  static final Duration MAX_UNASKED = Duration.ofMinutes(1);

  private static final long POLL_MILLIS = 3000;
  private static final int MAX_HEAP_BYTES = 32 << 20;

  /** Gives the command line of a program's JVM. */
  public interface Command {
    List<String> of(Start order, Path temp);
  }

  private static final class Entry {
    final ProgramProcess process;
    volatile long epoch;
    volatile long askedAtNanos;
    volatile Assignment assignment;
    volatile boolean isClosing;

    Entry(ProgramProcess process) {
      this.process = process;
    }
  }

  private static final class Assignment {
    final FencingToken token;
    volatile long renewedAtNanos;
    volatile boolean isOver;

    Assignment(FencingToken token, long nowNanos) {
      this.token = token;
      renewedAtNanos = nowNanos;
    }
  }

  private final Path folder;
  private final Command command;
  private final String site;
  private final boolean isWatched;
  private final LongSupplier clockNanos;
  private final SliceStore store;
  private final Map<String, Entry> entries = new ConcurrentHashMap<>();
  private final AtomicLong latestEpoch = new AtomicLong(-1);

  /** For what may wait long, so that it holds up neither the daemon's calls nor other programs. */
  private final ExecutorService threads = Threads.pool("programs", 64);

  /**
   * @param folder for the processes' temporary files
   * @param isWatched whether they are killed if this process stalls for a {@link #LEASE}
   */
  public ProgramSupervisor(
      Path folder, Command command, String site, boolean isWatched, LongSupplier clockNanos) {
    this.folder = folder;
    this.command = command;
    this.site = site;
    this.isWatched = isWatched;
    this.clockNanos = clockNanos;
    int heapBytes = (int) Math.min(MAX_HEAP_BYTES, Runtime.getRuntime().maxMemory() / 16);
    store = new SliceStore(folder, heapBytes);
  }

  public static Command applications(Jvm jvm, Path poolDir) {
    return (order, temp) ->
        jvm.application(
            order.shape().heapBytes(),
            temp,
            Map.of(
                Jvm.POOL_DIR_PROPERTY,
                poolDir.toAbsolutePath().toString(),
                SPARE_PROPERTY,
                String.valueOf(order.spare())));
  }

  /** Refuses all earlier drivers from now on. */
  public void follow(long epoch) {
    latestEpoch.accumulateAndGet(epoch, Math::max);
  }

  /**
   * Blocks on ZooKeeper. Call it every second.
   *
   * @param isLive whether the pool counts this node as live
   */
  public void renewLeases(Predicate<FencingToken> mayWrite, BooleanSupplier isLive) {
    for (Entry entry : entries.values()) {
      Assignment assignment = entry.assignment;
      long askedAtNanos = clockNanos.getAsLong();
      if (assignment == null || assignment.isOver) {
        continue;
      }
      if (!mayWrite.test(assignment.token)) {
        assignment.renewedAtNanos = askedAtNanos;
        assignment.isOver = true;
      } else if (isLive.getAsBoolean()) {
        assignment.renewedAtNanos = askedAtNanos;
      }
    }
  }

  /** Ends the processes that must not go on. Call it often, and never behind ZooKeeper. */
  public void review() {
    entries.forEach(
        (id, entry) -> {
          if (condemn(entry)) {
            inBackground(() -> close(id, entry));
          } else if (isUnrenewedFor(entry.assignment, LEASE) && entry.process.isAlive()) {
            String why = "its node was out of touch with ZooKeeper for %d s";
            entry.process.kill(why.formatted(LEASE.toSeconds()));
          }
        });
  }

  /** True at most once, when nobody has any use for the process. */
  private boolean condemn(Entry entry) {
    synchronized (entry.process.mailbox) {
      if (entry.isClosing) {
        return false;
      }
      Assignment assignment = entry.assignment;
      entry.isClosing =
          assignment != null
              ? assignment.isOver && isUnrenewedFor(assignment, TIME_TO_RELEASE)
              : entry.epoch < latestEpoch.get()
                  || clockNanos.getAsLong() - entry.askedAtNanos > MAX_UNASKED.toNanos();
      return entry.isClosing;
    }
  }

  private boolean isUnrenewedFor(Assignment assignment, Duration time) {
    return assignment != null
        && clockNanos.getAsLong() - assignment.renewedAtNanos > time.toNanos();
  }

  @Override
  public void close() {
    entries.values().forEach(entry -> entry.process.kill(null));
    threads.shutdown();
  }

  @Override
  public CompletableFuture<byte[]> handle(byte[] request) {
    ProgramCall call = ProgramCall.decode(request);
    Order order = call.order();
    if (order instanceof Find find) {
      return CompletableFuture.completedFuture(Json.toBytes(find(find.job())));
    }
    requireLatest(call);
    if (order instanceof Start start) {
      return inBackground(() -> start(call, start));
    }
    Entry entry = entries.get(call.process());
    if (entry == null) {
      throw new RefusedException(ProgramCall.UNKNOWN_PROCESS, "its daemon no longer has it");
    }
    if (order instanceof Poll poll) {
      Mailbox mailbox = entry.process.mailbox;
      return fenced(call, entry, () -> mailbox.awaitNews(poll))
          .completeOnTimeout(null, POLL_MILLIS, TimeUnit.MILLISECONDS)
          .thenApplyAsync(done -> Json.toBytes(mailbox.news(poll)), threads);
    }
    return inBackground(() -> obey(call, entry, request));
  }

  private Object obey(ProgramCall call, Entry entry, byte[] request)
      throws IOException, InterruptedException {
    Order order = call.order();
    ProgramProcess process = entry.process;
    Mailbox mailbox = process.mailbox;
    if (order instanceof Read read) {
      return fenced(call, entry, () -> mailbox.slice(read.sequence(), read.slice())).read();
    } else if (order instanceof ListRecords list) {
      return fenced(call, entry, () -> mailbox.listRecords(list.after()));
    } else if (order instanceof IsFresh) {
      return process.isFresh();
    } else if (order instanceof Write write) {
      SliceStore.Slice slice = process.keep(ProgramCall.payloadOf(request));
      try {
        change(call, entry, () -> mailbox.write(write, slice));
      } catch (RefusedException e) {
        slice.delete();
        throw e;
      }
    } else if (order instanceof Commit commit) {
      change(call, entry, () -> commit(entry, commit));
    } else if (order instanceof MarkBegun mark) {
      change(call, entry, () -> mailbox.markBegun(mark.request()));
    } else if (order instanceof Assign assign) {
      change(
          call,
          entry,
          () -> entry.assignment = new Assignment(assign.token(), clockNanos.getAsLong()));
    } else if (order instanceof Release) {
      change(call, entry, () -> release(entry));
    } else if (order instanceof Kill) {
      process.kill(null);
    } else if (order instanceof Close) {
      close(call.process(), entry);
    }
    return true;
  }

  private synchronized boolean start(ProgramCall call, Start order) throws IOException {
    if (!entries.containsKey(call.process())) {
      Entry entry =
          new Entry(
              new ProgramProcess(
                  order.shape(), folder, temp -> command.of(order, temp), store, site, isWatched));
      entry.epoch = call.epoch();
      entry.askedAtNanos = clockNanos.getAsLong();
      entries.put(call.process(), entry);
    }
    return true;
  }

  private Found find(String job) {
    Map<String, String> processes = new HashMap<>();
    entries.forEach(
        (id, entry) -> {
          Assignment assignment = entry.assignment;
          if (assignment != null && assignment.token.job().equals(job)) {
            processes.put(assignment.token.tryId(), id);
          }
        });
    return new Found(processes);
  }

  private static void commit(Entry entry, Commit commit) {
    Assignment assignment = entry.assignment;
    boolean isOfItsTry = assignment != null && assignment.token.tryId().equals(commit.tryId());
    entry
        .process
        .mailbox
        .commit(commit, isOfItsTry)
        .ifPresent(reply -> entry.process.reply(commit.request(), reply));
  }

  private static void release(Entry entry) {
    if (entry.isClosing) {
      throw new RefusedException(ProgramCall.UNKNOWN_PROCESS, "its daemon is ending it");
    }
    entry.assignment = null;
    entry.process.mailbox.forgetTry();
  }

  /** It can be found until it has ended. */
  private boolean close(String id, Entry entry) throws InterruptedException {
    entry.process.close();
    entries.remove(id);
    return true;
  }

  /** Once a driver has read the mailbox, no earlier one can change it. */
  private <T> T fenced(ProgramCall call, Entry entry, Supplier<T> step) {
    synchronized (entry.process.mailbox) {
      requireLatest(call);
      entry.epoch = call.epoch();
      entry.askedAtNanos = clockNanos.getAsLong();
      entry.process.mailbox.serve(call.epoch());
      return step.get();
    }
  }

  private void change(ProgramCall call, Entry entry, Runnable step) {
    fenced(
        call,
        entry,
        () -> {
          step.run();
          return null;
        });
  }

  private void requireLatest(ProgramCall call) {
    if (latestEpoch.accumulateAndGet(call.epoch(), Math::max) > call.epoch()) {
      throw new RefusedException(ProgramCall.DEPOSED, "a later driver has taken over");
    }
  }

  private CompletableFuture<byte[]> inBackground(Callable<?> step) {
    CompletableFuture<byte[]> answer = new CompletableFuture<>();
    threads.execute(
        () -> {
          try {
            Object value = step.call();
            answer.complete(value instanceof byte[] bytes ? bytes : Json.toBytes(value));
          } catch (IOException e) {
            answer.completeExceptionally(
                new RefusedException(ProgramCall.NODE_FAULT, String.valueOf(e.getMessage())));
          } catch (Exception e) {
            answer.completeExceptionally(e);
          }
        });
    return answer;
  }
}
