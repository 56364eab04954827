package carpool.metadata.common;

/** ZooKeeper has an empty catalog, an old one or another pool's, and nothing may act on it. */
public final class WrongCatalogException extends UserError {
  /**
   * @param problem what is wrong with the catalog, as the rest of a sentence about it
   */
  public WrongCatalogException(String problem) {
    super(
        ("the catalog in ZooKeeper %s. No file was deleted. Bring the pool's own catalog back:"
                + " mount or restore the keepers' disks, or name the right servers in pool.json."
                + " If it is lost for good, `carpool up --accept-catalog` goes on with this one,"
                + " and deletes the files that it does not list.")
            .formatted(problem));
  }

  public static WrongCatalogException olderThanSeenBy(String node) {
    return new WrongCatalogException("is older than the one that node " + node + " last saw");
  }
}
