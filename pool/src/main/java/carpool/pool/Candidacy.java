package carpool.pool;

import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.zookeeper.data.Stat;

/**
 * One node's candidacy for leader of a pod. The leader holds an ephemeral node, the seat, and
 * whoever finds the seat empty takes it.
 *
 * <p>Curator's recipes give up leadership with the session, and a client gives up its session when
 * ZooKeeper is slow to elect a leader of its own, though nobody else could be elected meanwhile.
 * Restarting a driver is costly, so here the leader moves its seat to its new session, and has lost
 * only when another has taken it.
 */
final class Candidacy implements Subscription {
  /** Out of touch for so long, a leader assumes that it was replaced. */
  private static final Duration GIVE_UP_AFTER = Duration.ofSeconds(30);

  /** Who took the seat last. Every taking rewrites this, so that two cannot both succeed. */
  record Term(int node, String candidate) {}

  private final Session session;
  private final Documents documents;
  private final int pod;
  private final Term ours;
  private final Runnable won;
  private final Runnable lost;
  private final Nudge announcer = new Nudge("pool-election", this::announce);
  private final AtomicLong connectionChanges = new AtomicLong();
  private Subscription watching;
  private volatile boolean closed;

  /** The version of the term document while we lead, else -1. */
  private volatile int termVersion = -1;

  /** Counts the times that we began to lead, so that a brief loss is still announced. */
  private final AtomicLong reigns = new AtomicLong();

  private long announcedReign;

  Candidacy(Session session, Documents documents, int pod, int node, Runnable won, Runnable lost) {
    this.session = session;
    this.documents = documents;
    this.pod = pod;
    this.ours = new Term(node, UUID.randomUUID().toString());
    this.won = won;
    this.lost = lost;
  }

  void start(Watch seatWatch) {
    session.onConnectionChange(this::giveUpIfOutOfTouch);
    watching = seatWatch.subscribe(this::contend);
  }

  @Override
  public void close() {
    closed = true;
    watching.close();
    announcer.close();
    vacate();
  }

  private void contend() {
    Outcome outcome = documents.transact(null, this::takeSeatIfFree);
    if (outcome.termVersion() >= 0 && (outcome.anew() || termVersion < 0)) {
      reigns.incrementAndGet();
    }
    termVersion = outcome.termVersion();
    if (closed) {
      vacate();
    }
    announcer.nudge();
  }

  /**
   * @param anew whether another led before this term
   */
  private record Outcome(int termVersion, boolean anew) {}

  private Outcome takeSeatIfFree(Transaction transaction) {
    Document<Term> term = documents.read(Paths.of(Paths.TERMS, pod), Term.class);
    Stat seat = session.stat(seatPath());
    boolean ledLast = ours.equals(term.value());
    if (ledLast && seat != null && seat.getEphemeralOwner() == session.id()) {
      return new Outcome(term.version(), false);
    }
    // A node runs one daemon, so a seat in our node's name is that of a session that is over.
    boolean ourNodes = term.value() != null && term.value().node() == ours.node();
    if (closed || (seat != null && !ourNodes)) {
      return new Outcome(-1, false);
    }
    if (seat != null) {
      transaction.add(session.delete(seatPath(), -1));
    }
    transaction.add(session.createEphemeral(seatPath()));
    if (!ledLast || termVersion < 0) {
      transaction.remove(documents.read(Paths.of(Paths.DRIVERS, pod), DriverAddress.class));
    }
    return new Outcome(transaction.put(term, ours), !ledLast);
  }

  private void announce() {
    long reign = termVersion >= 0 ? reigns.get() : 0;
    if (announcedReign != 0 && announcedReign != reign) {
      announcedReign = 0;
      lost.run();
    }
    if (announcedReign != reign) {
      announcedReign = reign;
      won.run();
    }
  }

  private void giveUpIfOutOfTouch() {
    if (session.isConnected()) {
      connectionChanges.incrementAndGet();
      return;
    }
    long reconnections = connectionChanges.get();
    CompletableFuture.delayedExecutor(
            GIVE_UP_AFTER.toMillis(), TimeUnit.MILLISECONDS, Runnable::run)
        .execute(
            () -> {
              if (connectionChanges.get() == reconnections && !session.isConnected()) {
                termVersion = -1;
                announcer.nudge();
              }
            });
  }

  private void vacate() {
    int version = termVersion;
    if (version >= 0) {
      session.tryWrite(
          List.of(
              session.check(Paths.of(Paths.TERMS, pod), version), session.delete(seatPath(), -1)));
    }
  }

  private String seatPath() {
    return Paths.of(Paths.LEADERS, pod);
  }
}
