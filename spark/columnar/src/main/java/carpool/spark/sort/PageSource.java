package carpool.spark.sort;

/** Pages in some order, read once. */
@FunctionalInterface
public interface PageSource {
  PageSource EMPTY = () -> null;

  /** The next page, which has at least one row. After the last, it returns null ever after. */
  Page next();
}
