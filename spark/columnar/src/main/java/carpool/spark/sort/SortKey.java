package carpool.spark.sort;

import java.io.Serializable;

/** A column to sort by. */
public record SortKey(int ordinal, boolean ascending, boolean nullsFirst) implements Serializable {}
