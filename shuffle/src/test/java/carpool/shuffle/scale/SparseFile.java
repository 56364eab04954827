package carpool.shuffle.scale;

import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;

/** Bytes that are nearly all zero. Only the few small cells that have any other are kept. */
public final class SparseFile {
  private static final int CELL_BYTES = 64;
  private static final byte[] ZEROS = new byte[1 << 20];

  /** By position. */
  private final TreeMap<Long, byte[]> cells = new TreeMap<>();

  private long size;

  public long size() {
    return size;
  }

  public void appendZeros(long count) {
    size += count;
  }

  public void append(byte[] bytes) {
    write(size, bytes, 0, bytes.length);
  }

  void write(long position, byte[] bytes, int offset, int length) {
    for (Map.Entry<Long, byte[]> cell : cellsIn(position, length).entrySet()) {
      int from = (int) Math.max(0, position - cell.getKey());
      int to = (int) Math.min(CELL_BYTES, position + length - cell.getKey());
      Arrays.fill(cell.getValue(), from, to, (byte) 0);
    }
    for (int done = 0; done < length; ) {
      int count = Math.min(length - done, ZEROS.length);
      int zeros = Arrays.mismatch(bytes, offset + done, offset + done + count, ZEROS, 0, count);
      if (zeros < 0) {
        done += count;
      } else {
        done += zeros;
        int from = (int) ((position + done) % CELL_BYTES);
        int kept = Math.min(CELL_BYTES - from, length - done);
        byte[] cell = cells.computeIfAbsent(position + done - from, key -> new byte[CELL_BYTES]);
        System.arraycopy(bytes, offset + done, cell, from, kept);
        done += kept;
      }
    }
    size = Math.max(size, position + length);
  }

  /** XORs a range of it into the target. Beyond its end it is all zeros. */
  public void xorInto(long position, byte[] target, int offset, int length) {
    for (Map.Entry<Long, byte[]> cell : cellsIn(position, length).entrySet()) {
      long end = Math.min(cell.getKey() + CELL_BYTES, position + length);
      for (long at = Math.max(position, cell.getKey()); at < end; at++) {
        target[offset + (int) (at - position)] ^= cell.getValue()[(int) (at - cell.getKey())];
      }
    }
  }

  private Map<Long, byte[]> cellsIn(long position, int length) {
    return cells.subMap(position - position % CELL_BYTES, position + length);
  }
}
