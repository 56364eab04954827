package carpool.link.udp;

import carpool.link.Transmission;
import java.nio.ByteBuffer;
import java.util.List;

/** A transmission whose frames start with consecutive numbers. */
record Numbered(List<Integer> receivers, int priority, int first, int frameCount, int frameBytes)
    implements Transmission {
  static int numberOf(byte[] payload) {
    return ByteBuffer.wrap(payload).getInt();
  }

  @Override
  public byte[] frame(int index) {
    return ByteBuffer.allocate(frameBytes).putInt(first + index).array();
  }
}
