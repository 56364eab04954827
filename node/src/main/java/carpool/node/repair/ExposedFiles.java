package carpool.node.repair;

import carpool.metadata.BlobReference;
import carpool.metadata.Pool;
import carpool.node.store.Placement;
import java.util.List;

/**
 * The stored files whose listed holders could all be lost with one failure domain.
 *
 * @param owners the tables and jobs that they belong to
 */
public record ExposedFiles(int count, List<String> owners) {
  public static ExposedFiles of(Pool pool) {
    Placement placement = new Placement(pool.specStore().fresh());
    List<BlobReference> exposed =
        pool.holdings().all().stream()
            .filter(holding -> holding.file().bytes() > 0)
            .filter(holding -> !placement.isSafe(holding.file().holders()))
            .toList();
    return new ExposedFiles(
        exposed.size(), exposed.stream().map(BlobReference::owner).distinct().toList());
  }
}
