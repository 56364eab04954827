package carpool.coding;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Objects;

/** The one operation that both encodes and decodes. */
public final class Xor {
  // Eight bytes at a time, at any alignment.
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  private Xor() {}

  /** XORs a range of {@code source} into a range of {@code target}. They must not overlap. */
  public static void into(
      byte[] target, int targetOffset, byte[] source, int sourceOffset, int length) {
    Objects.checkFromIndexSize(targetOffset, length, target.length);
    Objects.checkFromIndexSize(sourceOffset, length, source.length);
    int done = 0;
    for (; done <= length - Long.BYTES; done += Long.BYTES) {
      long mine = (long) LONGS.get(target, targetOffset + done);
      long theirs = (long) LONGS.get(source, sourceOffset + done);
      LONGS.set(target, targetOffset + done, mine ^ theirs);
    }
    for (; done < length; done++) {
      target[targetOffset + done] ^= source[sourceOffset + done];
    }
  }
}
