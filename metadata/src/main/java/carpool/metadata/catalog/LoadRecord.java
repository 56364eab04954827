package carpool.metadata.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Map;

/**
 * What the loader knew of a segment's rows before it cut them into chunks.
 *
 * @param estimatedBytes of one stored copy. Jobs are planned by it, because the true size varies
 *     with the chunks, and so with r and the pool.
 * @param source null if a program wrote the rows, or they came from too many files to list
 * @param shards null unless it was loaded in shards
 * @param hasDigests false if an earlier release loaded it, which knew files by their times
 * @param hasTooManyFiles whether that is why {@code source} is null
 * @param originId the id that the segment had before it lost partitions, or null if it has lost
 *     none
 * @param columnBytes null if the columns were not measured
 * @param outsideRows null unless a program saved the rows: see {@link OutsideRows#in}
 * @param readOptions those of {@link SourceFiles#options} if there is no {@code source}, or null
 */
public record LoadRecord(
    long estimatedBytes,
    SourceFiles source,
    ShardFiles shards,
    boolean hasDigests,
    boolean hasTooManyFiles,
    String originId,
    @JsonInclude(JsonInclude.Include.NON_NULL) ColumnBytes columnBytes,
    @JsonInclude(JsonInclude.Include.NON_NULL) OutsideRows outsideRows,
    @JsonInclude(JsonInclude.Include.NON_NULL) Map<String, String> readOptions) {
  public LoadRecord(
      long estimatedBytes, SourceFiles source, ShardFiles shards, boolean hasDigests) {
    this(estimatedBytes, source, shards, hasDigests, false, null, null, null, null);
  }

  public LoadRecord(long estimatedBytes, SourceFiles source, ShardFiles shards) {
    this(estimatedBytes, source, shards, true);
  }

  public LoadRecord(long estimatedBytes, SourceFiles source) {
    this(estimatedBytes, source, null);
  }

  public LoadRecord withColumnBytes(ColumnBytes measured) {
    return new LoadRecord(
        estimatedBytes,
        source,
        shards,
        hasDigests,
        hasTooManyFiles,
        originId,
        measured,
        outsideRows,
        readOptions);
  }

  public LoadRecord withOutsideRows(OutsideRows saved) {
    return new LoadRecord(
        estimatedBytes,
        source,
        shards,
        hasDigests,
        hasTooManyFiles,
        originId,
        columnBytes,
        saved,
        readOptions);
  }

  /** It records them only if it lists no files, whose record has them otherwise. */
  public LoadRecord withReadOptions(Map<String, String> options) {
    return new LoadRecord(
        estimatedBytes,
        source,
        shards,
        hasDigests,
        hasTooManyFiles,
        originId,
        columnBytes,
        outsideRows,
        source == null ? options : null);
  }

  /** Those with which Spark's reader read the files, or null if they are not known. */
  public Map<String, String> knownOptions() {
    return source == null ? readOptions : source.options();
  }
}
