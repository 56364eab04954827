package carpool.shuffle.protocol;

import carpool.link.WireReader;
import carpool.link.WireWriter;
import java.util.List;

/**
 * One peer's result in a {@link Request.SpeedTest}.
 *
 * @param bytes how many went to the peer and came back
 * @param millis until the last of them was back, or until the test was stopped
 */
public record Speed(int peer, int bytes, long millis) {
  public double bytesPerMilli() {
    return bytes / (millis + 1.0);
  }

  public static byte[] encode(List<Speed> speeds) {
    return new WireWriter()
        .list(speeds, (out, each) -> out.varint(each.peer).varint(each.bytes).varint(each.millis))
        .toBytes();
  }

  public static List<Speed> decode(byte[] answer) {
    return new WireReader(answer).list(in -> new Speed(in.varint32(), in.varint32(), in.varint()));
  }
}
