package carpool.dashboard;

import carpool.link.Calls;
import carpool.link.Meter;
import carpool.link.WireReader;
import carpool.link.WireWriter;
import java.util.concurrent.CompletableFuture;

/**
 * What a node says of itself when it is asked.
 *
 * @param memoryBytes resident, in its daemon and the daemon's children
 * @param missingCopies blobs that it should hold and lacks
 * @param link all that it has sent in frames, pulled and copied
 */
public record Vitals(long diskBytes, long memoryBytes, int missingCopies, LinkUse link) {
  /** The first byte of the request, by which a daemon tells its services apart. */
  public static final int SERVICE = 11;

  /**
   * Answers with these vitals, and with the log's totals at the ticks that the request names.
   *
   * @throws MalformedException if it is not such a request
   */
  public byte[] answer(byte[] request, LinkLog log) {
    WireReader in = new WireReader(request);
    in.u8();
    Ticks ticks = Ticks.read(in);
    in.end();
    WireWriter out = new WireWriter().varint(diskBytes).varint(memoryBytes).varint(missingCopies);
    link.write(out);
    for (int tick = 0; tick < ticks.count(); tick++) {
      log.at(ticks.millis(tick)).write(out);
    }
    return out.toBytes();
  }

  /** Asks a node, and brings our copy of its log up to date with only the ticks that it lacks. */
  static CompletableFuture<Vitals> ask(Calls calls, int node, Ticks ticks, LinkLog copy) {
    Ticks lacking = ticks.after(copy.latestMillis());
    WireWriter request = new WireWriter().u8(SERVICE);
    lacking.write(request);
    return calls
        .call(node, request.toBytes(), new Meter())
        .thenApply(answer -> read(new WireReader(answer), lacking, copy));
  }

  private static Vitals read(WireReader in, Ticks ticks, LinkLog copy) {
    Vitals vitals = new Vitals(in.varint(), in.varint(), in.varint32(), LinkUse.read(in));
    for (int tick = 0; tick < ticks.count(); tick++) {
      copy.add(ticks.millis(tick), LinkUse.read(in));
    }
    return vitals;
  }
}
