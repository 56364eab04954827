package carpool.spark.columnar;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.util.Arrays;

/**
 * The last step of every encoding: a run of bytes whose length the reader knows. A <em>plane</em>
 * is the same byte of many values; <em>text</em> is whole values end to end.
 *
 * <pre>
 * run = RAW bytes | ZSTD length:varint frame | bits:u8 least:u8 packed     with bits in 0..7
 * </pre>
 *
 * A run that is too short to gain anything is its bytes alone. Source and target arrays need {@link
 * Buffers#SLACK}.
 */
final class ByteCodec implements AutoCloseable {
  private static final int RAW = 8;
  private static final int ZSTD = 9;

  private static final int MIN_TAGGED_BYTES = 8;
  private static final int MIN_COMPRESSED_TEXT_BYTES = 96;

  /** Each byte repeats the multiplier's lowest. */
  private static final long EVERY_BYTE = 0x0101010101010101L;

  private final PlaneSample sample = new PlaneSample();
  private byte[] compressed = new byte[0];

  // Native contexts, made on first use: many tasks only ever see tiny blocks.
  private ZstdCompressCtx planeCompressor;
  private ZstdCompressCtx textCompressor;
  private ZstdDecompressCtx decompressor;

  void writeText(byte[] text, int length, Output out) {
    if (length >= MIN_COMPRESSED_TEXT_BYTES) {
      if (textCompressor == null) {
        textCompressor = newCompressor();
      }
      if (tryCompress(textCompressor, text, length, length, out)) {
        return;
      }
    }
    writeRaw(text, length, out);
  }

  /** Every byte of the plane must lie in {@code least..greatest}, as unsigned. */
  void writePlane(byte[] plane, int length, int least, int greatest, Output out) {
    if (length < MIN_TAGGED_BYTES) {
      writeRaw(plane, length, out);
      return;
    }
    int bits = Buffers.bits(greatest - least);
    int packedBytes = packedBytes(length, bits);
    if (sample.isWorthCompressing(plane, length, least, greatest, packedBytes)) {
      if (planeCompressor == null) {
        // Short matches in a plane are chance, and cost more than the literals they replace.
        planeCompressor = newCompressor().setMinMatch(7);
      }
      if (tryCompress(planeCompressor, plane, length, packedBytes, out)) {
        return;
      }
    }
    if (bits == Byte.SIZE) {
      writeRaw(plane, length, out);
    } else {
      out.u8(bits);
      out.u8(least);
      pack(plane, length, least, bits, out);
    }
  }

  void read(Input in, byte[] target, int length) {
    int tag = length < MIN_TAGGED_BYTES ? RAW : in.u8();
    if (tag == RAW) {
      System.arraycopy(in.bytes(), in.take(length), target, 0, length);
    } else if (tag == ZSTD) {
      decompress(in, target, length);
    } else {
      Input.require(tag < Byte.SIZE, "an unknown kind of run");
      int least = in.u8();
      unpack(in, target, length, least, tag);
    }
  }

  @Override
  public void close() {
    if (planeCompressor != null) {
      planeCompressor.close();
    }
    if (textCompressor != null) {
      textCompressor.close();
    }
    if (decompressor != null) {
      decompressor.close();
    }
  }

  private static ZstdCompressCtx newCompressor() {
    return new ZstdCompressCtx().setLevel(1).setMagicless(true).setContentSize(false);
  }

  private static void writeRaw(byte[] source, int length, Output out) {
    if (length >= MIN_TAGGED_BYTES) {
      out.u8(RAW);
    }
    out.raw(source, length);
  }

  private boolean tryCompress(
      ZstdCompressCtx compressor, byte[] source, int length, int bytesToBeat, Output out) {
    int bound = Math.toIntExact(Zstd.compressBound(length));
    compressed = Buffers.atLeast(compressed, bound);
    int size = compressor.compressByteArray(compressed, 0, bound, source, 0, length);
    // A slight gain is not worth decompressing at every read.
    if (size + 2 >= bytesToBeat - bytesToBeat / 32) {
      return false;
    }
    out.u8(ZSTD);
    out.varint(size);
    out.raw(compressed, size);
    return true;
  }

  private void decompress(Input in, byte[] target, int length) {
    long size = in.varint();
    int start = in.take(size);
    if (decompressor == null) {
      decompressor = new ZstdDecompressCtx().setMagicless(true);
    }
    int produced;
    try {
      produced = decompressor.decompressByteArray(target, 0, length, in.bytes(), start, (int) size);
    } catch (ZstdException e) {
      produced = -1;
    }
    Input.require(produced == length, "a run does not decompress");
  }

  private static int packedBytes(int length, int bits) {
    return (int) (((long) length * bits + 7) >>> 3);
  }

  /** Eight values at a time, by closing the gaps between neighbours, then pairs, then fours. */
  private static void pack(byte[] plane, int length, int least, int bits, Output out) {
    if (bits == 0) {
      return;
    }
    // The last word is filled up, so that what the buffer held before leaves no trace.
    Arrays.fill(plane, length, length + 7, (byte) least);
    int size = packedBytes(length, bits);
    byte[] target = out.reserve(size);
    long base = least * EVERY_BYTE;
    for (int i = 0, at = out.size(); i < length; i += 8, at += bits) {
      long w = Buffers.word(plane, i) - base;
      w = w & 0x00ff00ff00ff00ffL | (w & 0xff00ff00ff00ff00L) >>> (8 - bits);
      w = w & 0x0000ffff0000ffffL | (w & 0xffff0000ffff0000L) >>> (16 - 2 * bits);
      w = w & 0x00000000ffffffffL | (w & 0xffffffff00000000L) >>> (32 - 4 * bits);
      Buffers.putWord(target, at, w);
    }
    out.advance(size);
  }

  private static void unpack(Input in, byte[] plane, int length, int least, int bits) {
    byte[] source = in.bytes();
    int at = in.take(packedBytes(length, bits));
    long base = least * EVERY_BYTE;
    long fours = (1L << 4 * bits) - 1;
    long pairs = ((1L << 2 * bits) - 1) * 0x0000000100000001L;
    long ones = ((1L << bits) - 1) * 0x0001000100010001L;
    for (int i = 0; i < length; i += 8, at += bits) {
      long w = Buffers.word(source, at);
      w = w & fours | (w >>> 4 * bits & fours) << 32;
      w = w & pairs | (w >>> 2 * bits & pairs) << 16;
      w = w & ones | (w >>> bits & ones) << 8;
      Buffers.putWord(plane, i, w + base);
    }
  }
}
