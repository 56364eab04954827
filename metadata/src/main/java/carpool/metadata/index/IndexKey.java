package carpool.metadata.index;

import carpool.metadata.common.Names;
import carpool.metadata.common.UserError;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** An index as users name it: {@code scans(truck, day)}. */
public record IndexKey(String table, List<String> columns) {
  private static final Pattern FORM = Pattern.compile("\\s*([^(\\s]+)\\s*\\((.*)\\)\\s*");

  public IndexKey {
    columns = List.copyOf(columns);
  }

  public static IndexKey of(TableIndex index) {
    return new IndexKey(index.table(), index.key());
  }

  /** Reads what {@link #toString} writes. */
  public static IndexKey parse(String text) {
    Matcher parts = FORM.matcher(text);
    if (!parts.matches()) {
      throw new UserError(
          "'%s' names no index: write a table and its key, such as scans(parcel)".formatted(text));
    }
    return new IndexKey(Names.table(parts.group(1)), columnsIn(parts.group(2)));
  }

  /** From names that are separated by commas. */
  public static List<String> columnsIn(String text) {
    List<String> names = Stream.of(text.split(",", -1)).map(String::strip).toList();
    if (names.contains("")) {
      throw new UserError(
          "'%s' is no key: name a column, or several with commas between them".formatted(text));
    }
    return names;
  }

  /** The case of the columns' names does not matter. */
  public boolean names(TableIndex index) {
    return table.equals(index.table())
        && columns.size() == index.key().size()
        && IntStream.range(0, columns.size())
            .allMatch(at -> columns.get(at).equalsIgnoreCase(index.key().get(at)));
  }

  @Override
  public String toString() {
    return "%s(%s)".formatted(table, String.join(", ", columns));
  }
}
