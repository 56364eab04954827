package carpool.node.daemon;

import carpool.link.CallHandler;
import carpool.link.Calls;
import carpool.link.Meter;
import carpool.link.RefusedException;
import carpool.link.UnreachableException;
import carpool.link.WireReader;
import carpool.link.WireWriter;
import carpool.metadata.Pool;
import carpool.metadata.common.Json;
import carpool.metadata.spec.PoolSpec;
import carpool.node.store.Answers;
import java.util.concurrent.CompletableFuture;

/**
 * Spreads a change of the keepers without ZooKeeper. A keeper that missed the change would
 * otherwise wait to hear of it from a quorum that cannot form without it. So a keeper that does not
 * serve compares its description of the pool with those of the other keepers' daemons, and the
 * newer one replaces the older. Every description was once committed in ZooKeeper, so this decides
 * nothing.
 *
 * <p>A request and its answer both have the number of keeper changes that the sender knows of, and
 * then its description, or no bytes if the receiver is not known to lack it.
 */
final class ZooKeeperGossip implements CallHandler {
  static final int SERVICE = 12;
  static final long PERIOD_MILLIS = 1_000;

  private final int self;
  private final Pool pool;
  private final Calls calls;

  ZooKeeperGossip(int self, Pool pool, Calls calls) {
    this.self = self;
    this.pool = pool;
    this.calls = calls;
  }

  @Override
  public CompletableFuture<byte[]> handle(byte[] request) {
    WireReader in = new WireReader(request);
    in.u8();
    int theirs = read(in);
    return CompletableFuture.completedFuture(write(new WireWriter(), theirs));
  }

  /** Blocks until each of the other keepers has answered or been given up. */
  void compareWithOtherKeepers() {
    for (int keeper : pool.spec().keepers()) {
      try {
        if (keeper != self) {
          int theirs = call(keeper, Integer.MAX_VALUE);
          if (theirs < pool.spec().changes().ofKeepers()) {
            call(keeper, theirs);
          }
        }
      } catch (RefusedException | UnreachableException e) {
        // It is down or starting, and is asked again for as long as there is no quorum.
      }
    }
  }

  private int call(int keeper, int theirChanges) {
    byte[] request = write(new WireWriter().u8(SERVICE), theirChanges);
    return read(new WireReader(Answers.await(calls.call(keeper, request, new Meter()))));
  }

  private byte[] write(WireWriter out, int theirChanges) {
    PoolSpec ours = pool.spec();
    int changes = ours.changes().ofKeepers();
    byte[] news = changes > theirChanges ? Json.toBytes(ours) : new byte[0];
    return out.varint(changes).bytes(news).toBytes();
  }

  /** Returns the number of keeper changes that the sender knows of. */
  private int read(WireReader in) {
    int changes = in.varint32();
    byte[] news = in.bytes();
    in.end();
    if (news.length > 0) {
      pool.specStore().learn(Json.fromBytes(news, PoolSpec.class));
    }
    return changes;
  }
}
