package carpool.spark.aggregate;

import java.io.Serializable;

/**
 * Where a value lies in a record of longs.
 *
 * @param word the long that holds it, counted from the start of the record
 * @param shift 0 or 32: the lowest bit of a value that takes half a word
 * @param nullMask the bit of {@code nullWord} that is set for a null, or 0 if it is never null
 */
public record Field(Kind kind, int word, int shift, int nullWord, long nullMask)
    implements Serializable {

  /** Keys are ordered as signed numbers, or by their unsigned bytes. */
  public enum Kind {
    INT,
    LONG,
    /** Half a word, with a handle that a {@link ByteStore} gave out. */
    BYTES
  }

  boolean isNull(long[] records, int at) {
    return (records[at + nullWord] & nullMask) != 0;
  }

  void setNull(long[] records, int at) {
    records[at + nullWord] |= nullMask;
  }

  long get(long[] records, int at) {
    long bits = records[at + word];
    return kind == Kind.LONG ? bits : (int) (bits >>> shift);
  }

  /** Leaves the null flag as it is. */
  void set(long[] records, int at, long value) {
    long mask = kind == Kind.LONG ? -1 : 0xffffffffL << shift;
    records[at + word] = records[at + word] & ~mask | value << shift & mask;
  }
}
