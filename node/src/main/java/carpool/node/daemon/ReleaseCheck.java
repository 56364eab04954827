package carpool.node.daemon;

import carpool.link.CallHandler;
import carpool.link.Calls;
import carpool.link.Meter;
import carpool.link.RefusedException;
import carpool.link.UnreachableException;
import carpool.link.WireReader;
import carpool.link.WireWriter;
import carpool.metadata.Pool;
import carpool.metadata.client.CatalogFormat;
import carpool.metadata.common.OtherReleaseException;
import carpool.metadata.spec.PoolSpec;
import carpool.node.repair.StoreMaintenance;
import carpool.node.store.Answers;
import carpool.node.store.StoreClient;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps a node from starting beside nodes of another release. Each daemon answers with its {@link
 * CatalogFormat}, and those of releases up to 0.4.0 answer that they have no such service.
 */
record ReleaseCheck(Pool pool, Calls calls) {
  static final int SERVICE = 14;
  static final CallHandler ANSWER =
      request ->
          CompletableFuture.completedFuture(
              new WireWriter().varint(CatalogFormat.CURRENT).toBytes());

  private static final long POLL_MILLIS = 500;

  /**
   * Takes an earlier release's catalog over. A member that does not answer is waited for until
   * ZooKeeper gives it up, and its later sessions are refused.
   *
   * @throws OtherReleaseException if a node of another release is still running
   */
  void upgradeCatalog() throws InterruptedException {
    while (!StoreMaintenance.awaitZooKeeper(this::tryToUpgrade)) {
      Thread.sleep(POLL_MILLIS);
    }
  }

  private boolean tryToUpgrade() {
    if (pool.format().isCurrent()) {
      return true;
    }
    pool.specStore().fresh();
    if (!compareWith(pool.membership().live())) {
      return false;
    }
    pool.specStore().refuseEarlierBuilds();
    pool.format().upgrade();
    return true;
  }

  /**
   * Returns whether all of those nodes answered.
   *
   * @throws OtherReleaseException if one of them runs another release
   */
  boolean compareWith(Collection<Integer> nodes) {
    PoolSpec spec = pool.spec();
    Map<Integer, CompletableFuture<byte[]>> answers = new HashMap<>();
    nodes.stream()
        .filter(spec::has)
        .forEach(node -> answers.put(node, calls.call(node, new byte[] {SERVICE}, new Meter())));
    boolean haveAllAnswered = true;
    for (int node : answers.keySet()) {
      try {
        int theirs = formatIn(answers.get(node));
        if (theirs != CatalogFormat.CURRENT) {
          throw new OtherReleaseException(
              "node %s runs %s release than this machine has"
                  .formatted(
                      spec.node(node).name(),
                      theirs < CatalogFormat.CURRENT ? "an earlier" : "a later"));
        }
      } catch (RefusedException | UnreachableException e) {
        haveAllAnswered = false;
      }
    }
    return haveAllAnswered;
  }

  private static int formatIn(CompletableFuture<byte[]> answer) {
    try {
      return new WireReader(Answers.await(answer)).varint32();
    } catch (RefusedException e) {
      if (e.code() == StoreClient.BAD_REQUEST) {
        return 0;
      }
      throw e;
    }
  }
}
