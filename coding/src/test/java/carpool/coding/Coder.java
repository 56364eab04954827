package carpool.coding;

import java.util.Arrays;
import java.util.function.IntFunction;

/** The plainest use of a {@link Split}: one group, whole stretches, everything in memory. */
final class Coder {
  private final long[] unitBytes;
  private final Split split;

  Coder(long[] unitBytes) {
    this.unitBytes = unitBytes;
    split = Split.fit(unitBytes);
  }

  /** What {@code sender} multicasts. It is never asked for its own unit. */
  byte[] encode(int sender, IntFunction<byte[]> unitOf) {
    byte[] stretch = new byte[(int) (split.end(sender) - split.start(sender))];
    for (int receiver = 0; receiver < unitBytes.length; receiver++) {
      if (receiver != sender) {
        xorUnit(stretch, sender, receiver, unitOf.apply(receiver));
      }
    }
    return stretch;
  }

  /** Recovers {@code receiver}'s unit from what the members sent and the others' units. */
  byte[] decode(int receiver, byte[][] sent, IntFunction<byte[]> unitOf) {
    byte[] padded = new byte[(int) split.length()];
    for (int sender = 0; sender < sent.length; sender++) {
      if (sender == receiver || sent[sender].length == 0) {
        continue;
      }
      byte[] stretch = sent[sender].clone();
      for (int other = 0; other < sent.length; other++) {
        if (other != sender && other != receiver) {
          xorUnit(stretch, sender, other, unitOf.apply(other));
        }
      }
      int offset = (int) split.unitOffset(receiver, split.start(sender));
      System.arraycopy(stretch, 0, padded, offset, stretch.length);
    }
    return Arrays.copyOf(padded, (int) unitBytes[receiver]);
  }

  private void xorUnit(byte[] stretch, int sender, int receiver, byte[] unit) {
    if (stretch.length > 0) {
      int offset = (int) Math.min(unit.length, split.unitOffset(receiver, split.start(sender)));
      Xor.into(stretch, 0, unit, offset, Math.min(stretch.length, unit.length - offset));
    }
  }
}
