package carpool.metadata.client;

import carpool.metadata.common.Envelope;
import carpool.metadata.common.ZnodePaths;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.data.Stat;

/**
 * The parts of one transaction's large documents. They are written first, under new names that
 * nobody reads, and the transaction then only swaps envelopes.
 *
 * <p>A marker exists from the first part until the transaction, which deletes it. Discarding the
 * parts deletes it too, so exactly one of the two succeeds, whoever tries and whenever.
 */
public final class Staging {
  /** Far below ZooKeeper's 1 MB, so that on a congested link heartbeats don't wait behind it. */
  public static final int PART_BYTES = 128 << 10;

  private final Session session;
  private final Writer writer;
  private final String id;
  private final List<byte[]> parts = new ArrayList<>();

  Staging(Session session, Writer writer) {
    this(session, writer, Long.toUnsignedString(UUID.randomUUID().getLeastSignificantBits(), 36));
  }

  private Staging(Session session, Writer writer, String id) {
    this.session = session;
    this.writer = writer;
    this.id = id;
  }

  /** Discards the parts of clients that died while staging. */
  static void sweep(Session session, Writer writer, long unusedSinceMillis) {
    for (Map.Entry<String, Stat> marker :
        session.stats(session.children(ZnodePaths.STAGED)).entrySet()) {
      if (marker.getValue() != null && marker.getValue().getMtime() < unusedSinceMillis) {
        new Staging(session, writer, ZnodePaths.nameOf(marker.getKey())).discard();
      }
    }
  }

  Envelope add(byte[] packed) {
    List<String> names = new ArrayList<>();
    for (int start = 0; start < packed.length; start += PART_BYTES) {
      names.add(
          addPart(Arrays.copyOfRange(packed, start, Math.min(packed.length, start + PART_BYTES))));
    }
    return new Envelope(Session.EMPTY, names);
  }

  /** Returns its name. It must not be much larger than {@link #PART_BYTES}. */
  String addPart(byte[] part) {
    parts.add(part);
    return partName(parts.size() - 1);
  }

  /** Writes the parts and then the transaction, with the contract of {@link Writer#write}. */
  boolean commit(Fence fence, List<Op> transaction) {
    if (parts.isEmpty()) {
      return writer.write(fence, transaction);
    }
    List<Op> ops = new ArrayList<>(transaction);
    ops.add(session.delete(marker(), -1));
    boolean committed = writeParts(fence) && writer.write(fence, ops);
    if (!committed) {
      discard();
    }
    return committed;
  }

  private boolean writeParts(Fence fence) {
    int next = 0;
    while (next < parts.size()) {
      List<Op> ops = new ArrayList<>();
      ops.add(
          next == 0
              ? session.create(marker(), Session.EMPTY)
              : session.set(marker(), Session.EMPTY, -1));
      for (int bytes = 0; next < parts.size() && bytes < PART_BYTES; next++) {
        ops.add(session.create(ZnodePaths.of(ZnodePaths.PARTS, partName(next)), parts.get(next)));
        bytes += parts.get(next).length + Transaction.OP_OVERHEAD_BYTES;
      }
      if (!writer.write(fence, ops)) {
        return false;
      }
    }
    return true;
  }

  private void discard() {
    Stat marker = session.stat(marker());
    if (marker != null) {
      List<Op> ops = new ArrayList<>(List.of(session.delete(marker(), marker.getVersion())));
      session.children(ZnodePaths.PARTS).stream()
          .filter(path -> ZnodePaths.nameOf(path).startsWith(id + "-"))
          .forEach(path -> ops.add(session.delete(path, -1)));
      writer.write(null, ops);
    }
  }

  private String marker() {
    return ZnodePaths.of(ZnodePaths.STAGED, id);
  }

  private String partName(int index) {
    return id + "-" + index;
  }
}
