package carpool.cli.night;

import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The settings that change how Spark reads a string, at one place in a script. Each is true unless
 * its setting is known to be off there.
 *
 * @param mayKeepEscapes a backslash may stay in the string
 * @param mayQuoteNames double quotes may enclose a name
 * @param mayDropDoubledQuotes two quotes in a row may stand for nothing, and not for one
 */
record ParserSettings(boolean mayKeepEscapes, boolean mayQuoteNames, boolean mayDropDoubledQuotes) {
  static final String ESCAPES = "spark.sql.parser.escapedStringLiterals";
  static final String NAMES = "spark.sql.ansi.doubleQuotedIdentifiers";
  private static final String DOUBLED = "spark.sql.legacy.consecutiveStringLiterals.enabled";

  /** For SQL that another database reads. */
  static final ParserSettings UNKNOWN = new ParserSettings(true, true, true);

  private static final Pattern TURNED_OFF = Pattern.compile("(?i)`?\\s*=\\s*false\\s*;");

  /**
   * @param settings those that the job is submitted with
   */
  static ParserSettings after(String sql, Map<String, String> settings) {
    return new ParserSettings(
        mayBeOn(ESCAPES, sql, settings),
        mayBeOn(NAMES, sql, settings),
        mayBeOn(DOUBLED, sql, settings));
  }

  static boolean areNamedIn(String sql) {
    return Stream.of(ESCAPES, NAMES, DOUBLED).anyMatch(sql::contains);
  }

  private static boolean mayBeOn(String key, String sql, Map<String, String> settings) {
    if (!settings.getOrDefault(key, "false").strip().equalsIgnoreCase("false")) {
      return true;
    }
    int last = sql.lastIndexOf(key);
    if (last < 0) {
      return false;
    }
    String code = SqlOutline.of(sql).code();
    return !code.startsWith(key, last)
        || !TURNED_OFF.matcher(code).region(last + key.length(), code.length()).lookingAt();
  }
}
