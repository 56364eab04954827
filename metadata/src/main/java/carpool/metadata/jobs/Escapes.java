package carpool.metadata.jobs;

/**
 * How a parameter's value is written into other text. The command line writes these forms, and the
 * {@link Redactor} looks for a password in each of them.
 */
public final class Escapes {
  private Escapes() {}

  /** For the inside of an SQL string, with either kind of quotes. */
  public static String inSqlString(String text) {
    return text.replace("\\", "\\\\")
        .replace("'", "\\'")
        .replace("\"", "\\\"")
        // Or it could name one of the job's own variables, which are filled in later.
        .replace("{", "\\u007B");
  }

  /** For the inside of a shell's single quotes. */
  public static String inSingleQuotes(String text) {
    return text.replace("'", "'\\''");
  }
}
