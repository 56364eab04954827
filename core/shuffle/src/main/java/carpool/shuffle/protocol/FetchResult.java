package carpool.shuffle.protocol;

import carpool.link.WireReader;
import carpool.link.WireWriter;
import java.util.List;

/**
 * How a collection went.
 *
 * @param pulls bundles that were pulled, in whole or in part
 * @param repairs those of them that frames or an earlier pull should have brought
 * @param lost inputs of which no source gave an intact bundle
 * @param silent sources that could not be reached
 */
public record FetchResult(
    long wireBytes, long pulls, long repairs, List<Integer> lost, List<Integer> silent) {
  public byte[] encode() {
    return new WireWriter()
        .varint(wireBytes)
        .varint(pulls)
        .varint(repairs)
        .ints(lost)
        .ints(silent)
        .toBytes();
  }

  public static FetchResult decode(byte[] bytes) {
    WireReader in = new WireReader(bytes);
    return new FetchResult(in.varint(), in.varint(), in.varint(), in.ints(), in.ints());
  }
}
