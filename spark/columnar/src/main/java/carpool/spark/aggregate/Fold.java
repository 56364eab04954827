package carpool.spark.aggregate;

/** The aggregate functions' work on the buffers. Generated code implements it. */
public interface Fold {
  /** Gives the groups from {@code first} to the table's last their initial values. */
  void start(GroupTable table, int first);

  /** Folds each row into the buffers of its group, in the order of the rows. */
  void update(GroupTable table, RowBatch batch);
}
