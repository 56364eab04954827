package carpool.spark.output;

import carpool.spark.columnar.Spans;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;

/** Finds the encoding that compresses a sample of a column best. */
final class EncodingTrials {
  /** The dictionary is there exactly if the encoding is RLE_DICTIONARY. */
  record Choice(Encoding encoding, Optional<Dictionary> dictionary) {
    static Choice of(Encoding encoding) {
      return new Choice(encoding, Optional.empty());
    }

    static Choice of(Dictionary dictionary) {
      return new Choice(Encoding.RLE_DICTIONARY, Optional.of(dictionary));
    }

    void encode(Values values, PageEncoder encoder) {
      dictionary.ifPresentOrElse(
          found -> encoder.ids(found, values), () -> encoder.values(encoding, values));
    }
  }

  record CompressedPage(byte[] bytes, int uncompressedBytes) {}

  private static final int SAMPLE_VALUES = 2048;

  /** However long they are, so that the sample shows what neighbours have in common. */
  private static final int MIN_SAMPLE_VALUES = 4;

  /** Fewer values are written plain: trials would cost more than they could save. */
  private static final int MIN_VALUES = 16;

  /** A dictionary page's header, and its mention in the footer. */
  private static final int DICTIONARY_OVERHEAD_BYTES = 24;

  private final PageBuffer page = new PageBuffer();
  private final PageEncoder encoder = new PageEncoder(page);
  private final PageCompressor compressor;
  private final int maxSampleBytes;
  private final DictionaryBuilder dictionaries = new DictionaryBuilder();

  /** Null until it is needed. */
  private CompressedPage dictionaryPage;

  EncodingTrials(PageCompressor compressor, int maxSampleBytes) {
    this.compressor = compressor;
    this.maxSampleBytes = maxSampleBytes;
  }

  /** The choice lasts until the next. */
  Choice choose(Values values) {
    Choice best = Choice.of(Encoding.PLAIN);
    if (values.count() < MIN_VALUES || values.typeName() == PrimitiveTypeName.BOOLEAN) {
      return best;
    }
    long bestBytes = estimate(best, values);
    for (Encoding encoding : deltaEncodings(values)) {
      long bytes = estimate(Choice.of(encoding), values);
      if (bytes < bestBytes) {
        best = Choice.of(encoding);
        bestBytes = bytes;
      }
    }
    dictionaryPage = null;
    for (Dictionary rival :
        dictionaries.of(values).map(Dictionary::atEachWidth).orElse(List.of())) {
      long bytes = DICTIONARY_OVERHEAD_BYTES + estimate(Choice.of(rival), values);
      if (bytes < bestBytes && bytes + pageOf(rival).bytes.length < bestBytes) {
        best = Choice.of(rival);
        bestBytes = bytes + pageOf(rival).bytes.length;
      }
    }
    return best;
  }

  /** The page of entries of the last column's dictionary, which is compressed only once. */
  CompressedPage pageOf(Dictionary dictionary) {
    if (dictionaryPage == null) {
      int size = (int) bytes(Choice.of(Encoding.PLAIN), dictionary.entries());
      dictionaryPage = new CompressedPage(Arrays.copyOf(compressor.bytes(), size), page.size());
    }
    return dictionaryPage;
  }

  /** BYTE_STREAM_SPLIT would suit doubles, but Spark's vectorised reader does not know it. */
  private static List<Encoding> deltaEncodings(Values values) {
    return switch (values.typeName()) {
      case INT32, INT64 -> List.of(Encoding.DELTA_BINARY_PACKED);
      case BINARY -> List.of(Encoding.DELTA_LENGTH_BYTE_ARRAY, Encoding.DELTA_BYTE_ARRAY);
      default -> List.of();
    };
  }

  /** The sample is consecutive values, since deltas and zstd both live on neighbours. */
  private long estimate(Choice choice, Values values) {
    int most = Math.min(values.count(), SAMPLE_VALUES);
    int from = values.from() + (values.count() - most) / 2;
    Values sample = values.slice(from, from + most);
    if (values.areSpans() && choice.dictionary().isEmpty()) {
      return bytesOfSpans(choice, sample) * values.count() / most;
    }
    return bytes(choice, sample) * values.count() / most;
  }

  /** If the values are long, it compresses only the first ones, and scales by their length. */
  private long bytesOfSpans(Choice choice, Values sample) {
    long allBytes = 0;
    long triedBytes = 0;
    int to = sample.from();
    for (int i = sample.from(); i < sample.to(); i++) {
      allBytes += Spans.length(sample.array()[i]);
      if (triedBytes < maxSampleBytes || i < sample.from() + MIN_SAMPLE_VALUES) {
        triedBytes = allBytes;
        to++;
      }
    }
    long bytes = bytes(choice, sample.slice(sample.from(), to));
    return to == sample.to() ? bytes : bytes * allBytes / triedBytes;
  }

  private long bytes(Choice choice, Values values) {
    page.clear();
    choice.encode(values, encoder);
    return compressor.compress(page, values.typeName());
  }
}
