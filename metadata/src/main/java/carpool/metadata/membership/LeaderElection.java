package carpool.metadata.membership;

import carpool.metadata.client.Document;
import carpool.metadata.client.Documents;
import carpool.metadata.client.Session;
import carpool.metadata.client.Transaction;
import carpool.metadata.client.Watch;
import carpool.metadata.common.CoalescingRunner;
import carpool.metadata.common.Subscription;
import carpool.metadata.common.ZnodePaths;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.zookeeper.data.Stat;

/**
 * One node's candidacy for leader of a pod. The leader holds an ephemeral node, the seat, and
 * whoever finds the seat empty takes it.
 *
 * <p>Curator's recipes give up leadership with the session, and a client gives up its session when
 * ZooKeeper is slow to elect a leader of its own, though nobody else could be elected meanwhile.
 * Restarting a driver is costly, so here the leader moves its seat to its new session, and has lost
 * only when another has taken it. Its rivals allow it a grace for that.
 */
final class LeaderElection implements Subscription {
  /** Out of touch for so long, a leader assumes that it was replaced. */
  private static final Duration GIVE_UP_AFTER = Duration.ofSeconds(30);

  private static final long NOT_LEADING = 0;

  /** Who took the seat last. Every taking rewrites this, so that two cannot both succeed. */
  record Term(int node, String candidate) {}

  private enum Outcome {
    LOST,
    KEPT,
    WON
  }

  private final Session session;
  private final Documents documents;
  private final int pod;
  private final Term ours;
  private final Duration grace;
  private final Membership.Preference preference;
  private final Runnable won;
  private final Runnable lost;
  private final CoalescingRunner contender = new CoalescingRunner("pool-contender", this::contend);
  private final CoalescingRunner announcer = new CoalescingRunner("pool-election", this::announce);
  private volatile Subscription connectionWatch;
  private volatile boolean closed;

  /** Numbers the times that we led, so that a loss is announced even if we have won again. */
  private volatile long reign = NOT_LEADING;

  private long reigns;
  private long announcedReign = NOT_LEADING;
  private long connections;

  /** Null unless the seat was vacant at the last look. The contender's alone, as is the next. */
  private Long waitEndNanos;

  /** The preference's check, once it has been started for this vacancy. */
  private CompletableFuture<?> check;

  LeaderElection(
      Session session,
      Documents documents,
      int pod,
      int node,
      Duration grace,
      Membership.Preference preference,
      Runnable won,
      Runnable lost) {
    this.session = session;
    this.documents = documents;
    this.pod = pod;
    this.ours = new Term(node, UUID.randomUUID().toString());
    this.grace = grace;
    this.preference = preference;
    this.won = won;
    this.lost = lost;
  }

  void start(Watch seatWatch) {
    connectionWatch = session.onConnectionChange(this::onConnectionChange);
    // The watch closes both with the pool.
    seatWatch.add(announcer);
    seatWatch.add(contender);
  }

  /** Vacates the seat in the background, so that it happens even if we are disconnected now. */
  @Override
  public void close() {
    closed = true;
    connectionWatch.close();
    announcer.close();
    contender.nudge();
  }

  private void contend() {
    if (closed) {
      documents.transact(null, this::vacateSeat);
      contender.close();
    } else {
      record(documents.transact(null, this::takeSeatIfFree));
    }
  }

  private Outcome takeSeatIfFree(Transaction transaction) {
    Document<Term> term = readTerm();
    Stat seat = session.stat(seatPath());
    if (seat != null) {
      waitEndNanos = null;
      check = null;
    }
    boolean ledLast = ours.equals(term.value());
    if (session.owns(seat)) {
      // If it is not this candidacy's, then an earlier one has resigned, and is about to vacate it.
      return ledLast ? Outcome.KEPT : Outcome.LOST;
    }
    // A node runs one daemon, so a seat in our node's name is left from an earlier session.
    boolean ourNodes = term.value() != null && term.value().node() == ours.node();
    boolean mayComeBack = !ourNodes && term.value() != null;
    if (seat != null ? !ourNodes : !ledLast && !isOurTurn(mayComeBack ? grace : Duration.ZERO)) {
      return Outcome.LOST;
    }
    transaction.put(term, ours);
    if (seat != null) {
      transaction.add(session.delete(seatPath(), -1));
    }
    transaction.add(session.createEphemeral(seatPath()));
    if (ledLast && reign != NOT_LEADING) {
      return Outcome.KEPT;
    }
    Document<DriverAddress> driver =
        documents.read(ZnodePaths.of(ZnodePaths.DRIVERS, pod), DriverAddress.class);
    driver
        .optional()
        .filter(DriverAddress::belongsToNode)
        .ifPresent(old -> transaction.remove(driver));
    return Outcome.WON;
  }

  /**
   * Whether we may take a vacant seat. If not yet, this looks again later.
   *
   * @param leadersGrace for a leader whose seat went with its session, and who may come back
   */
  private boolean isOurTurn(Duration leadersGrace) {
    if (waitEndNanos == null) {
      Duration wait = leadersGrace.plus(preference.delay());
      waitEndNanos = System.nanoTime() + wait.toNanos();
      after(wait, contender::nudge);
    }
    if (check == null && System.nanoTime() - waitEndNanos >= 0) {
      check = preference.check().get();
      check.whenComplete((ignored, failure) -> contender.nudge());
    }
    return check != null && check.isDone();
  }

  private static void after(Duration delay, Runnable task) {
    CompletableFuture.delayedExecutor(delay.toNanos(), TimeUnit.NANOSECONDS, Runnable::run)
        .execute(task);
  }

  private Void vacateSeat(Transaction transaction) {
    Document<Term> term = readTerm();
    if (ours.equals(term.value()) && session.stat(seatPath()) != null) {
      transaction.remove(term);
      transaction.add(session.delete(seatPath(), -1));
    }
    return null;
  }

  private synchronized void record(Outcome outcome) {
    if (outcome == Outcome.LOST) {
      reign = NOT_LEADING;
    } else if (outcome == Outcome.WON || reign == NOT_LEADING) {
      reign = ++reigns;
    }
    announcer.nudge();
  }

  private void announce() {
    long current = reign;
    if (announcedReign != NOT_LEADING && announcedReign != current) {
      lost.run();
      announcedReign = NOT_LEADING;
    }
    if (announcedReign != current) {
      won.run();
      announcedReign = current;
    }
  }

  private synchronized void onConnectionChange() {
    if (session.isConnected()) {
      connections++;
    } else {
      long lastConnection = connections;
      after(GIVE_UP_AFTER, () -> giveUpUnlessConnectedSince(lastConnection));
    }
  }

  private synchronized void giveUpUnlessConnectedSince(long lastConnection) {
    if (connections == lastConnection && !session.isConnected()) {
      record(Outcome.LOST);
    }
  }

  private Document<Term> readTerm() {
    return documents.read(ZnodePaths.of(ZnodePaths.TERMS, pod), Term.class);
  }

  private String seatPath() {
    return ZnodePaths.of(ZnodePaths.LEADERS, pod);
  }
}
