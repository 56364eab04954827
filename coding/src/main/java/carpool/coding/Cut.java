package carpool.coding;

import java.util.List;

/** One chunk to be: the table's next {@code rows} rows, and the sorted nodes that store them. */
public record Cut(long rows, List<Integer> holders) {}
