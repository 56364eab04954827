package carpool.shuffle.protocol;

import carpool.link.MalformedException;
import carpool.link.WireReader;
import carpool.link.WireWriter;
import java.util.Arrays;
import java.util.BitSet;

/**
 * A map output's piece sizes, which every replica sends to the driver. Under a hash they are all
 * alike, and are sent as the bits by which they exceed the smallest. Under ranges most are zero, so
 * a bit for each says which are there at all.
 */
final class PackedSizes {
  private static final int MAX_BITS = 48;

  private PackedSizes() {}

  static WireWriter write(WireWriter out, long[] sizes) {
    long least = Arrays.stream(sizes).filter(size -> size > 0).min().orElse(0);
    long most = Arrays.stream(sizes).max().orElse(0);
    int width = Long.SIZE - Long.numberOfLeadingZeros(most - least);
    long[] words = Bits.words((long) sizes.length * (1 + width));
    int at = 0;
    for (long size : sizes) {
      Bits.put(words, at++, 1, size > 0 ? 1 : 0);
      if (size > 0) {
        Bits.put(words, at, width, size - least);
        at += width;
      }
    }
    byte[] packed =
        Arrays.copyOf(BitSet.valueOf(words).toByteArray(), (at + Byte.SIZE - 1) / Byte.SIZE);
    return out.varint(sizes.length).varint(least).u8(width).bytes(packed);
  }

  static long[] read(WireReader in) {
    int count = in.varint32();
    long least = in.varint();
    int width = in.u8();
    byte[] packed = in.bytes();
    if (count > packed.length * (long) Byte.SIZE || width > MAX_BITS || least >>> MAX_BITS > 0) {
      throw new MalformedException("a map output's sizes are impossible");
    }
    long[] words = BitSet.valueOf(packed).toLongArray();
    long[] sizes = new long[count];
    int at = 0;
    for (int i = 0; i < count; i++) {
      if (Bits.get(words, at++, 1) != 0) {
        sizes[i] = least + Bits.get(words, at, width);
        at += width;
      }
    }
    return sizes;
  }
}
