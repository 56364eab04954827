package carpool.metadata.jobs;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The writes of a program, in the order in which they began. Equal writes share one entry. The log
 * is part of the job's record, so it lists only the first {@link #MAX_ENTRIES}.
 *
 * @param truncated whether there were more writes than it lists
 */
public record WriteLog(List<Entry> entries, boolean truncated) {
  public static final WriteLog EMPTY = new WriteLog(List.of(), false);

  static final int MAX_ENTRIES = 50;

  private static final Write UNRECORDED = new Write("any write", "that the accepted catalog lacks");

  /**
   * One change to something outside the job's own output.
   *
   * @param operation such as "append to table" or "delete"
   * @param target a table's name, a path, or the name of a data source
   */
  public record Write(String operation, String target) {
    private static final int MAX_TARGET_CHARS = 400;

    public Write {
      if (target.length() > MAX_TARGET_CHARS) {
        target = target.substring(0, MAX_TARGET_CHARS - 3) + "...";
      }
    }
  }

  /**
   * @param confirmed how many times the write is known to have finished
   * @param unconfirmed how many times it began and is not known to have finished. Each of these may
   *     have taken effect wholly, in part or not at all.
   */
  public record Entry(Write write, int confirmed, int unconfirmed) {}

  public WriteLog {
    entries = List.copyOf(entries);
  }

  @JsonIgnore
  public boolean isEmpty() {
    return entries.isEmpty() && !truncated;
  }

  /** For a log from a backup: the program may have gone on, or run again, since that was made. */
  public WriteLog withUnrecordedWrites() {
    List<Entry> longer = new ArrayList<>(entries);
    longer.add(new Entry(UNRECORDED, 0, 1));
    return mayBeIncomplete() ? this : new WriteLog(longer, truncated);
  }

  public boolean mayBeIncomplete() {
    return indexOf(UNRECORDED) >= 0;
  }

  public WriteLog begin(Write write) {
    if (indexOf(write) >= 0) {
      return adjust(write, 0, 1);
    }
    if (truncated || entries.size() >= MAX_ENTRIES) {
      return new WriteLog(entries, true);
    }
    List<Entry> longer = new ArrayList<>(entries);
    longer.add(new Entry(write, 0, 1));
    return new WriteLog(longer, false);
  }

  /** Records that a write that began has finished. */
  public WriteLog confirm(Write write) {
    return adjust(write, 1, -1);
  }

  /** Takes back a write that began, but is known to have changed nothing. */
  public WriteLog withdraw(Write write) {
    return adjust(write, 0, -1);
  }

  /** An indented line for each write, for people to read. */
  public String describe() {
    List<String> lines = new ArrayList<>();
    for (Entry entry : entries) {
      if (entry.confirmed() > 0) {
        lines.add(line("confirmed", entry.write(), entry.confirmed()));
      }
      if (entry.unconfirmed() > 0) {
        lines.add(line("begun, not confirmed", entry.write(), entry.unconfirmed()));
      }
    }
    if (truncated) {
      lines.add("and later writes to other targets, too many to list");
    }
    return lines.stream().map(line -> "  " + line).collect(Collectors.joining("\n"));
  }

  private static String line(String state, Write write, int times) {
    String repeats = times > 1 ? " (%d times)".formatted(times) : "";
    return "%s: %s %s%s".formatted(state, write.operation(), write.target(), repeats);
  }

  private int indexOf(Write write) {
    return entries.stream().map(Entry::write).toList().indexOf(write);
  }

  private WriteLog adjust(Write write, int confirmed, int unconfirmed) {
    int index = indexOf(write);
    if (index < 0) {
      return this;
    }
    List<Entry> changed = new ArrayList<>(entries);
    Entry old = changed.remove(index);
    var entry = new Entry(write, old.confirmed() + confirmed, old.unconfirmed() + unconfirmed);
    if (entry.confirmed() + entry.unconfirmed() > 0) {
      changed.add(index, entry);
    }
    return new WriteLog(changed, truncated);
  }
}
