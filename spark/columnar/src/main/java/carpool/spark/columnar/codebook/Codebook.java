package carpool.spark.columnar.codebook;

import carpool.link.Digest;
import carpool.link.MalformedException;
import carpool.link.WireReader;
import carpool.spark.columnar.codebook.ColumnValues.Kind;
import com.github.luben.zstd.Zstd;
import java.io.Serializable;
import java.lang.ref.SoftReference;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;

/**
 * How every column of one stage's rows is written. A {@link CodebookTrainer} makes it, and a {@link
 * SectionCodec} uses it. Immutable.
 *
 * <p>A block names its codebook by {@link #id}, and a process can read the block for as long as it
 * holds that codebook. A serialized codebook is only that id too. It resolves to the one that the
 * process holds, or else to one that it fetches.
 */
public final class Codebook implements Serializable {
  /** The most bytes of strings that a column of one section may have. */
  public static final int MAX_TEXT_BYTES = 1 << 20;

  /** In place of the column that gives another its contexts. */
  static final int NO_COLUMN = -1;

  private static final long serialVersionUID = 1;
  private static final int ZSTD_LEVEL = 9;
  private static final Map<Long, SoftReference<Codebook>> HELD = new HashMap<>();
  private static final Object FETCHING = new Object();
  private static volatile LongFunction<byte[]> source = id -> withId(id).toBytes();

  private record Name(long id) implements Serializable {
    private Object readResolve() {
      Codebook held = find(id);
      return held != null ? held : fetch(id);
    }
  }

  private final transient byte[] compressed;
  private final transient Digest digest;
  private final transient List<Column> columns;
  private final transient long ordinaryBitsPerRow;

  /**
   * @param contextColumn the earlier column whose leading symbols are this one's contexts
   */
  record Column(Kind kind, ColumnCode code, int contextColumn) {
    static Column read(WireReader in) {
      Kind kind = Kind.values()[in.u8()];
      ColumnCode code = kind == Kind.STRING ? new StringCode(in) : new NumberCode(in);
      return new Column(kind, code, in.varint32() + NO_COLUMN);
    }
  }

  private Codebook(byte[] compressed, Digest digest) {
    this.compressed = compressed;
    this.digest = digest;
    int length = Math.toIntExact(Zstd.getFrameContentSize(compressed));
    WireReader in = new WireReader(Zstd.decompress(compressed, length));
    ordinaryBitsPerRow = in.varint();
    columns = in.list(Column::read);
    in.end();
  }

  static Codebook of(byte[] written) {
    return resolve(Zstd.compress(written, ZSTD_LEVEL));
  }

  /**
   * @throws MalformedException if this process has no codebook with that id
   */
  public static synchronized Codebook withId(long id) {
    Codebook held = find(id);
    if (held == null) {
      throw new MalformedException("a block needs a codebook that its task was not given");
    }
    return held;
  }

  /** Says where this process gets the {@link #toBytes} of a codebook that it lacks, by its id. */
  public static void fetchWith(LongFunction<byte[]> bytesById) {
    source = bytesById;
  }

  /** A node's tasks start together, and only the first of them asks. */
  private static Codebook fetch(long id) {
    synchronized (FETCHING) {
      Codebook held = find(id);
      return held != null ? held : resolve(source.apply(id));
    }
  }

  public byte[] toBytes() {
    return compressed.clone();
  }

  public long id() {
    return digest.low();
  }

  /** What it takes to send the codebook. */
  public int bytes() {
    return compressed.length;
  }

  /** What so many of the sample's rows took in ordinary blocks. */
  public long ordinaryBytes(int rows) {
    return ordinaryBitsPerRow * rows / Byte.SIZE;
  }

  /** The name of a stage's data when it is written with this codebook. */
  public Digest qualify(Digest name) {
    return Digest.hasher().putDigest(name).putDigest(digest).finish();
  }

  public List<Kind> kinds() {
    return columns.stream().map(Column::kind).toList();
  }

  List<Column> columns() {
    return columns;
  }

  private static synchronized Codebook resolve(byte[] compressed) {
    Digest digest = Digest.of(compressed);
    Codebook held = find(digest.low());
    if (held == null) {
      held = new Codebook(compressed, digest);
      HELD.values().removeIf(reference -> reference.refersTo(null));
      HELD.put(held.id(), new SoftReference<>(held));
    } else if (!held.digest.equals(digest)) {
      throw new IllegalStateException("two codebooks have the id " + held.id());
    }
    return held;
  }

  private static synchronized Codebook find(long id) {
    SoftReference<Codebook> reference = HELD.get(id);
    return reference == null ? null : reference.get();
  }

  private Object writeReplace() {
    return new Name(id());
  }
}
