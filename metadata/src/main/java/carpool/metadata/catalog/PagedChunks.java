package carpool.metadata.catalog;

import carpool.link.Digest;
import carpool.link.MalformedException;
import carpool.metadata.common.Page;
import carpool.metadata.spec.StoredFile;
import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.RandomAccess;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A long list of a load's chunks, read in place from the {@link Page}s that ZooKeeper keeps. Every
 * daemon holds every table, and a chunk with four holders takes 36 bytes here. Immutable.
 *
 * <p>An <em>entry page</em> has the number of its first row, and then each chunk's digest, bytes
 * and the row after its last. A <em>holder page</em> has a width, and then that many node ids for
 * each chunk. They are apart because only holders ever change. See journal/large-catalogs.md.
 */
final class PagedChunks extends AbstractList<StoredFile> implements RandomAccess {
  /** An entry page then stays below {@link Staging#PART_BYTES}. */
  private static final int CHUNKS_PER_PAGE = 4096;

  /** Fewer are not worth nodes of their own in ZooKeeper. */
  private static final int MIN_CHUNKS = 512;

  /** A chunk with more is stored in many pods, and {@link PackedSegment} lists those in less. */
  private static final int MAX_HOLDERS = 16;

  private static final char NO_HOLDER = Character.MAX_VALUE;
  private static final int BYTES_OFFSET = Digest.BYTES;
  private static final int END_ROW_OFFSET = BYTES_OFFSET + Integer.BYTES;
  private static final int ENTRY_BYTES = END_ROW_OFFSET + Long.BYTES;

  /** Up to {@link #CHUNKS_PER_PAGE} consecutive chunks. */
  record Run(Page entries, Page holders) {
    Run {
      int entryBytes = entries.buffer().capacity() - Long.BYTES;
      int holderBytes = holders.buffer().capacity() - Character.BYTES;
      long slots = holderBytes < 0 ? -1 : (long) holders.buffer().getChar(0) * countIn(entries);
      if (entryBytes <= 0
          || entryBytes % ENTRY_BYTES != 0
          || holderBytes != slots * Character.BYTES) {
        throw new MalformedException("these are not pages of chunks");
      }
    }
  }

  private final List<Run> runs;
  private final int size;

  PagedChunks(List<Run> runs) {
    this.runs = List.copyOf(runs);
    size = runs.stream().mapToInt(run -> countIn(run.entries)).sum();
    for (int run = 0; run < runs.size(); run++) {
      if (countIn(runs.get(run).entries) != Math.min(CHUNKS_PER_PAGE, size - firstOf(run))) {
        throw new MalformedException("a page has the wrong number of chunks");
      }
    }
  }

  /** Empty if there are few chunks, or some of them do not fit the format. */
  static Optional<PagedChunks> of(List<StoredFile> chunks) {
    if (chunks instanceof PagedChunks paged) {
      return Optional.of(paged);
    }
    if (chunks.size() < MIN_CHUNKS) {
      return Optional.empty();
    }
    List<Run> runs = new ArrayList<>();
    long row = 0;
    for (int first = 0; first < chunks.size(); first += CHUNKS_PER_PAGE) {
      var some = chunks.subList(first, Math.min(chunks.size(), first + CHUNKS_PER_PAGE));
      ByteBuffer entries = ByteBuffer.allocate(Long.BYTES + some.size() * ENTRY_BYTES).putLong(row);
      for (StoredFile chunk : some) {
        if (!chunk.name().equals(Segment.chunkName(row)) || chunk.bytes() > Integer.MAX_VALUE) {
          return Optional.empty();
        }
        row += chunk.rows();
        entries.putLong(chunk.digest().high()).putLong(chunk.digest().low());
        entries.putInt((int) chunk.bytes()).putLong(row);
      }
      Optional<Page> holders = holderPage(some.stream().map(StoredFile::holders).toList());
      if (holders.isEmpty()) {
        return Optional.empty();
      }
      runs.add(new Run(new Page(entries.array()), holders.get()));
    }
    return Optional.of(new PagedChunks(runs));
  }

  List<Run> runs() {
    return runs;
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public StoredFile get(int index) {
    Objects.checkIndex(index, size);
    ByteBuffer entries = runOf(index).entries.buffer();
    int at = entryOffset(index);
    long firstRow = entries.getLong(at - Long.BYTES);
    long rows = entries.getLong(at + END_ROW_OFFSET) - firstRow;
    int bytes = entries.getInt(at + BYTES_OFFSET);
    return new StoredFile(
        Segment.chunkName(firstRow), digestAt(index), bytes, rows, holdersAt(index));
  }

  /** Makes no objects for the other chunks. */
  Stream<StoredFile> heldBy(int node) {
    return where(index -> isHolder(index, node));
  }

  Stream<StoredFile> withDigest(Predicate<Digest> isWanted) {
    return where(index -> isWanted.test(digestAt(index)));
  }

  /** Works a page at a time. Empty if some of the new holders do not fit the format. */
  Optional<List<StoredFile>> withHolders(Function<StoredFile, List<Integer>> change) {
    List<Run> changed = new ArrayList<>();
    for (Run run : runs) {
      int first = firstOf(changed.size());
      Optional<Page> holders =
          holderPage(subList(first, first + countIn(run.entries)).stream().map(change).toList());
      if (holders.isEmpty()) {
        return Optional.empty();
      }
      boolean isSame = holders.get().digest().equals(run.holders.digest());
      changed.add(isSame ? run : new Run(run.entries, holders.get()));
    }
    return Optional.of(new PagedChunks(changed));
  }

  private static Optional<Page> holderPage(List<List<Integer>> holders) {
    int width = holders.stream().mapToInt(List::size).max().orElse(0);
    if (width > MAX_HOLDERS) {
      return Optional.empty();
    }
    ByteBuffer page = ByteBuffer.allocate((1 + holders.size() * width) * Character.BYTES);
    page.putChar((char) width);
    for (List<Integer> ofChunk : holders) {
      List<Integer> sorted = new ArrayList<>(ofChunk);
      sorted.sort(null);
      for (int node : sorted) {
        if (node < 0 || node >= NO_HOLDER) {
          return Optional.empty();
        }
        page.putChar((char) node);
      }
      for (int slot = sorted.size(); slot < width; slot++) {
        page.putChar(NO_HOLDER);
      }
    }
    return Optional.of(new Page(page.array()));
  }

  private Stream<StoredFile> where(IntPredicate isWanted) {
    return IntStream.range(0, size).filter(isWanted).mapToObj(this::get);
  }

  private Digest digestAt(int index) {
    ByteBuffer entries = runOf(index).entries.buffer();
    int at = entryOffset(index);
    return new Digest(entries.getLong(at), entries.getLong(at + Long.BYTES));
  }

  private List<Integer> holdersAt(int index) {
    List<Integer> holders = new ArrayList<>();
    for (ByteBuffer slots = slotsAt(index); slots.hasRemaining(); ) {
      int node = slots.getChar();
      if (node != NO_HOLDER) {
        holders.add(node);
      }
    }
    return holders;
  }

  private boolean isHolder(int index, int node) {
    for (ByteBuffer slots = slotsAt(index); slots.hasRemaining(); ) {
      if (slots.getChar() == node) {
        return node != NO_HOLDER;
      }
    }
    return false;
  }

  private ByteBuffer slotsAt(int index) {
    ByteBuffer page = runOf(index).holders.buffer();
    int slotBytes = page.getChar(0) * Character.BYTES;
    int at = Character.BYTES + index % CHUNKS_PER_PAGE * slotBytes;
    return page.position(at).limit(at + slotBytes);
  }

  private Run runOf(int index) {
    return runs.get(index / CHUNKS_PER_PAGE);
  }

  private static int entryOffset(int index) {
    return Long.BYTES + index % CHUNKS_PER_PAGE * ENTRY_BYTES;
  }

  private static int firstOf(int run) {
    return run * CHUNKS_PER_PAGE;
  }

  private static int countIn(Page entries) {
    return (entries.buffer().capacity() - Long.BYTES) / ENTRY_BYTES;
  }
}
