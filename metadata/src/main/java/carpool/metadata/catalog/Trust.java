package carpool.metadata.catalog;

import java.util.Locale;

/**
 * Something that a user has promised about a table's source, where the files cannot show it. The
 * table remembers it, so that {@code carpool load} asks only once. See journal/trusted-sources.md.
 */
public enum Trust {
  /** The source deletes its oldest days, and their rows do not come back under another day. */
  ROLLING,
  /** The source clears away or overwrites files, and a new file holds only new rows. */
  NEW_ROWS,
  /** A file is complete by the time that it has its name. */
  WHOLE_FILES;

  /** As {@code --trust} takes it. */
  public String word() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
