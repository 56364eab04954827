package carpool.exchange;

import carpool.link.Digest;
import carpool.link.WireReader;
import carpool.link.WireWriter;
import java.util.List;

/** What a node has of a stage: the outputs that it mapped and the bundles that it verified. */
public record Holdings(List<MapReport> outputs, List<Received> received) {
  public record Received(int input, Digest root, List<Integer> partitions) {}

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
