package carpool.cli.text;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Rows in aligned columns. A heading that starts with {@code >} aligns its column to the right. */
public final class TextTable {
  private final List<String> headings;
  private final List<List<String>> rows = new ArrayList<>();

  public TextTable(String... headings) {
    this.headings = List.of(headings);
    rows.add(this.headings.stream().map(heading -> heading.replaceFirst("^>", "")).toList());
  }

  /** Adds a row, which must have one cell for each heading. */
  public TextTable row(Object... cells) {
    rows.add(Arrays.stream(cells).map(String::valueOf).toList());
    return this;
  }

  /** A copy without the column that has this heading. */
  public TextTable without(String heading) {
    int column = headings.indexOf(heading);
    var narrower = new TextTable(except(headings, column));
    rows.stream().skip(1).forEach(row -> narrower.row((Object[]) except(row, column)));
    return narrower;
  }

  private static String[] except(List<String> cells, int column) {
    List<String> others = new ArrayList<>(cells);
    others.remove(column);
    return others.toArray(String[]::new);
  }

  @Override
  public String toString() {
    var format = new StringBuilder();
    for (int column = 0; column < headings.size(); column++) {
      format.append(headings.get(column).startsWith(">") ? "%" : "%-");
      format.append(width(column)).append("s  ");
    }
    var text = new StringBuilder();
    for (List<String> row : rows) {
      text.append(format.toString().formatted(row.toArray()).stripTrailing()).append('\n');
    }
    return text.toString();
  }

  private int width(int column) {
    return rows.stream().mapToInt(row -> row.get(column).length()).reduce(1, Math::max);
  }
}
