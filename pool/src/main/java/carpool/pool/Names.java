package carpool.pool;

import java.util.Locale;
import java.util.regex.Pattern;

/** What tables and jobs may be called. A valid name is safe as one part of any path. */
public final class Names {
  private static final Pattern TABLE = Pattern.compile("[A-Za-z_][A-Za-z0-9_]{0,127}");
  private static final Pattern JOB = Pattern.compile("[A-Za-z0-9_][A-Za-z0-9_.+=@-]{0,127}");

  private Names() {}

  /**
   * The name under which a table is kept: in lower case, because SQL ignores case.
   *
   * @throws UserError if no table can have this name
   */
  public static String table(String name) {
    if (!TABLE.matcher(name).matches()) {
      throw new UserError(
          "'"
              + name
              + "' cannot name a table: use up to 128 letters, digits and underscores,"
              + " and do not start with a digit");
    }
    return name.toLowerCase(Locale.ROOT);
  }

  /**
   * Returns the name as it is.
   *
   * @throws UserError if no job can have this name
   */
  public static String job(String name) {
    if (!JOB.matcher(name).matches()) {
      throw new UserError(
          "'"
              + name
              + "' cannot name a job: use up to 128 letters, digits and _ . + = @ -,"
              + " and start with a letter, a digit or an underscore");
    }
    return name;
  }

  public static boolean isTable(String name) {
    return TABLE.matcher(name).matches();
  }
}
