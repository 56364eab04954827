package carpool.node;

import carpool.pool.Membership;
import carpool.pool.NodeSpec;
import carpool.pool.Subscription;
import java.util.concurrent.atomic.AtomicLong;

/** Stands in the election that ZooKeeper holds. Any thread may ask for the term. */
final class PodCandidacy implements Candidacy {
  private final Membership membership;
  private final NodeSpec self;
  private final AtomicLong victories = new AtomicLong();
  private volatile AtomicLong term = new AtomicLong(NONE);
  private Subscription election;

  PodCandidacy(Membership membership, NodeSpec self) {
    this.membership = membership;
    this.self = self;
  }

  @Override
  public void stand() {
    // Each election has a term of its own, so late news of an old one changes nothing.
    AtomicLong current = new AtomicLong(NONE);
    term = current;
    election =
        membership.elect(
            self.pod(),
            self.id(),
            () -> current.set(victories.incrementAndGet()),
            () -> current.set(NONE));
  }

  @Override
  public long term() {
    return term.get();
  }

  @Override
  public void resign() {
    term = new AtomicLong(NONE);
    election.close();
  }
}
