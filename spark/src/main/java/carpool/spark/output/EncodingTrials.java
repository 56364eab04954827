package carpool.spark.output;

import java.util.ArrayList;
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

  private static final int SAMPLE_VALUES = 2048;

  /** Fewer values are written plain: trials would cost more than they could save. */
  private static final int MIN_VALUES = 16;

  /** A dictionary page's header, and its mention in the footer. */
  private static final int DICTIONARY_OVERHEAD_BYTES = 24;

  private final PageBuffer page = new PageBuffer();
  private final PageEncoder encoder = new PageEncoder(page);
  private final PageCompressor compressor;

  EncodingTrials(PageCompressor compressor) {
    this.compressor = compressor;
  }

  Choice choose(Values values) {
    Choice best = Choice.of(Encoding.PLAIN);
    if (values.count() < MIN_VALUES || values.typeName() == PrimitiveTypeName.BOOLEAN) {
      return best;
    }
    List<Choice> rivals = new ArrayList<>();
    deltaEncodings(values).forEach(encoding -> rivals.add(Choice.of(encoding)));
    long dictionaryBytes = 0;
    Optional<Dictionary> dictionary = Dictionary.of(values);
    if (dictionary.isPresent()) {
      dictionary.get().atEachWidth().forEach(variant -> rivals.add(Choice.of(variant)));
      dictionaryBytes = DICTIONARY_OVERHEAD_BYTES + bytes(best, dictionary.get().entries());
    }
    long bestBytes = estimate(best, values);
    for (Choice rival : rivals) {
      long bytes = estimate(rival, values) + (rival.dictionary.isPresent() ? dictionaryBytes : 0);
      if (bytes < bestBytes) {
        best = rival;
        bestBytes = bytes;
      }
    }
    return best;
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
    int sampled = Math.min(values.count(), SAMPLE_VALUES);
    int from = values.from() + (values.count() - sampled) / 2;
    return bytes(choice, values.slice(from, from + sampled)) * values.count() / sampled;
  }

  private long bytes(Choice choice, Values values) {
    page.clear();
    choice.encode(values, encoder);
    return compressor.compress(page, values.typeName());
  }
}
