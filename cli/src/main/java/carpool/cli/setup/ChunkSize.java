package carpool.cli.setup;

import carpool.coding.LargeTables;
import carpool.metadata.common.UserError;

/** The value of {@code load --chunk-size}. */
public record ChunkSize(long bytes) {
  /** Each of a loader's threads builds one, and several more are on their way to the nodes. */
  private static final int CHUNKS_IN_A_LOADER = 36;

  public ChunkSize {
    if (bytes < LargeTables.MIN_CHUNK_BYTES || bytes > LargeTables.MAX_CHUNK_BYTES) {
      throw new UserError(
          "use a size from %dm to %dm."
              .formatted(LargeTables.MIN_CHUNK_BYTES >> 20, LargeTables.MAX_CHUNK_BYTES >> 20));
    }
  }

  public static ChunkSize parse(String text) {
    return new ChunkSize(NodeSize.parseBytes(text));
  }

  /** What a loader is given for its chunks, beyond the usual. With less it uses fewer threads. */
  public long loaderHeapBytes() {
    return Math.min(CHUNKS_IN_A_LOADER * bytes, StandardNodes.hostMemoryBytes() / 2);
  }
}
