package carpool.exchange;

import carpool.link.Digest;
import carpool.link.WireReader;
import carpool.link.WireWriter;
import java.util.List;
import java.util.Set;

/** What a node has of a stage: the outputs that it mapped and the bundles that it received. */
public record Holdings(List<MapReport> outputs, List<Received> received) {
  /** Its root is {@link #UNVERIFIED} if frames have brought most of it, but nobody collected it. */
  public record Received(int input, Digest root, List<Integer> partitions) {
    static final Digest UNVERIFIED = new Digest(0, 0);

    /** Would collecting this bundle cost less than sending it again? */
    public boolean covers(Digest acceptedRoot, List<Integer> wanted) {
      return root.equals(UNVERIFIED)
          ? partitions.equals(wanted)
          : root.equals(acceptedRoot) && Set.copyOf(partitions).containsAll(wanted);
    }
  }

  byte[] encode() {
    return new WireWriter()
        .list(outputs, (out, report) -> report.write(out))
        .list(received, (out, r) -> out.varint(r.input).digest(r.root).ints(r.partitions))
        .toBytes();
  }

  public static Holdings decode(byte[] bytes) {
    WireReader in = new WireReader(bytes);
    return new Holdings(
        in.list(MapReport::read), in.list(r -> new Received(r.varint32(), r.digest(), r.ints())));
  }
}
