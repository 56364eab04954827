package carpool.metadata.catalog;

import carpool.metadata.client.Documents;
import carpool.metadata.client.Session;
import carpool.metadata.client.Transaction;
import carpool.metadata.common.UserError;
import carpool.metadata.common.ZnodePaths;
import carpool.metadata.jobs.FencingToken;
import java.util.Optional;
import java.util.UUID;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.data.Stat;

/**
 * Tells the nodes that a load may yet commit the blobs that it stores. It ends with its holder's
 * session, and a commit that names it succeeds only while it lasts.
 */
public final class Lease implements AutoCloseable {
  /** A commit was refused, and changed nothing, because its lease had ended. */
  public static final class Lost extends UserError {
    private Lost() {
      super("this command was out of touch with the pool for too long: run it again");
    }
  }

  private final Session session;
  private final String path;

  Lease(Session session, Documents documents) {
    this.session = session;
    path = ZnodePaths.of(ZnodePaths.LEASES, UUID.randomUUID().toString());
    create(documents, session.createEphemeral(path));
  }

  /** One that does not end with the session. Its name says which try holds it. */
  Lease(Session session, Documents documents, FencingToken holder) {
    this.session = session;
    String name =
        "%s %d %s %s".formatted(UUID.randomUUID(), holder.pod(), holder.tryId(), holder.job());
    path = ZnodePaths.of(ZnodePaths.LEASES, name);
    try {
      create(documents, session.create(path, Session.EMPTY));
    } catch (RuntimeException mayHaveBeenMade) {
      close();
      throw mayHaveBeenMade;
    }
  }

  static Optional<FencingToken> tryThatHolds(String path) {
    String[] words = ZnodePaths.nameOf(path).split(" ", 4);
    return words.length < 4
        ? Optional.empty()
        : Optional.of(new FencingToken(Integer.parseInt(words[1]), words[3], words[2]));
  }

  private static void create(Documents documents, Op creation) {
    documents.transact(
        null,
        transaction -> {
          transaction.add(creation);
          return null;
        });
  }

  /** Linearizable. Once false, it stays so. */
  public boolean isHeld() {
    session.barrier();
    return session.stat(path) != null;
  }

  /** When it was taken, by ZooKeeper's clock, or 0 if it has been lost. */
  public long takenAtMillis() {
    Stat stat = session.stat(path);
    return stat == null ? 0 : stat.getCtime();
  }

  /** Does not wait. It must not fail either: a drain waits for every lease. */
  @Override
  public void close() {
    session.deleteEventually(path);
  }

  /** Makes the transaction depend on this lease. */
  public void guard(Transaction transaction) {
    if (session.stat(path) == null) {
      throw new Lost();
    }
    transaction.add(session.check(path, -1));
  }
}
