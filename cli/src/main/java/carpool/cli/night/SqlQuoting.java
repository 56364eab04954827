package carpool.cli.night;

import carpool.cli.night.Parameters.Value;
import java.util.regex.Pattern;

/**
 * Writes a value into SQL. Inside a string it may be anything, and is escaped. Anywhere else it
 * must be a number, a list of numbers, or one name, which cannot add to the statement.
 */
final class SqlQuoting implements Parameters.Quoting {
  private static final Pattern NUMBERS = Pattern.compile("%s(?:, *%1$s)*+".formatted(Value.NUMBER));
  private static final Pattern NAME = Pattern.compile("\\w+(?:\\.\\w+)*|\\d{4}-\\d\\d-\\d\\d");

  /** Text that ends no string, quoted name or comment. */
  private static final Pattern HARMLESS = Pattern.compile("[\\p{L}\\p{N}_ .:=@%+-]*");

  private enum Place {
    CODE,
    STRING,
    COMMENT,
    /** A raw string or a quoted name, or just after a backslash. */
    WITHOUT_ESCAPES
  }

  @Override
  public String quote(Value value, String before, String after) {
    String text = value.text();
    return switch (placeAfter(before)) {
      case STRING ->
          text.replace("\\", "\\\\")
              .replace("'", "\\'")
              .replace("\"", "\\\"")
              // Or it could name one of the job's own variables, which are filled in later.
              .replace("{", "\\u007B");
      case COMMENT -> HARMLESS.matcher(text).matches() ? text : "...";
      case WITHOUT_ESCAPES -> {
        if (!HARMLESS.matcher(text).matches() || text.isEmpty() && before.endsWith("\\")) {
          throw value.refusal(
              "it lands in a quoted name or a raw string, where it cannot be escaped.");
        }
        yield text;
      }
      case CODE -> inCode(value, before);
    };
  }

  /**
   * For a value that reaches the SQL through the variable {@code key}, in a place that is unknown.
   */
  static void requireSafeAsVariable(Value value, String key) {
    boolean isName = !value.standsForNumber() && NAME.matcher(value.text()).matches();
    if (!isName && !NUMBERS.matcher(value.text()).matches()) {
      throw value.refusal(
          "it would reach the SQL unquoted, through %s. Write '${%s}' in the SQL itself."
              .formatted(key, value.name()));
    }
  }

  /** Whether the SQL holds a whole {@code SET} statement for that variable. */
  static boolean hasSet(String sql, String name) {
    String start = "(?:^\\uFEFF?|;)(?:\\s|--[^\\n]*|/\\*.*?\\*/)*+";
    return Pattern.compile(
            "(?s)" + start + "(?i:SET)\\s+(?:hivevar:)?" + Pattern.quote(name) + "\\s*=(?=.*;)")
        .matcher(sql)
        .results()
        .anyMatch(set -> placeAfter(sql.substring(0, set.end())) == Place.CODE);
  }

  static boolean endsInComment(String sql) {
    return placeAfter(sql) == Place.COMMENT;
  }

  private static String inCode(Value value, String before) {
    String text = value.text();
    if (NUMBERS.matcher(text).matches()) {
      // Two minus signs would begin a comment.
      return before.endsWith("-") && text.startsWith("-") ? " " + text : text;
    }
    if (value.standsForNumber()) {
      throw value.refusal("the SQL uses it as a number.");
    }
    if (!NAME.matcher(text).matches()) {
      throw value.refusal(
          "outside quotes, SQL takes only numbers or a name. For a string, write '${%s}'."
              .formatted(value.name()));
    }
    return text;
  }

  /** Follows the rules of Spark's lexer, which the command line does not have. */
  private static Place placeAfter(String sql) {
    int at = 0;
    while (at < sql.length()) {
      char next = sql.charAt(at);
      boolean isQuote = next == '\'' || next == '"';
      if (isQuote && !isRawPrefix(sql, at - 1)) {
        at = endOfString(sql, at);
        if (at >= sql.length()) {
          return at == sql.length() ? Place.STRING : Place.WITHOUT_ESCAPES;
        }
      } else if (isQuote || next == '`') {
        at = sql.indexOf(next, at + 1);
      } else if (sql.startsWith("--", at)) {
        at = endOfLineComment(sql, at);
      } else if (sql.startsWith("/*", at) && !sql.startsWith("/*+", at)) {
        at = endOfBracketedComment(sql, at);
      }
      if (at < 0) {
        return isQuote || next == '`' ? Place.WITHOUT_ESCAPES : Place.COMMENT;
      }
      at++;
    }
    return Place.CODE;
  }

  private static boolean isRawPrefix(String sql, int at) {
    return at >= 0
        && Character.toUpperCase(sql.charAt(at)) == 'R'
        && (at == 0 || !Character.isLetterOrDigit(sql.charAt(at - 1)) && sql.charAt(at - 1) != '_');
  }

  /** The closing quote's place, or the text's length, or one more if it ends within an escape. */
  private static int endOfString(String sql, int start) {
    int at = start + 1;
    while (at < sql.length() && sql.charAt(at) != sql.charAt(start)) {
      at += sql.charAt(at) == '\\' ? 2 : 1;
    }
    return at;
  }

  /** The place of its last character, or -1. A backslash carries it on to the next line. */
  private static int endOfLineComment(String sql, int start) {
    for (int at = start; at < sql.length(); at++) {
      if (sql.charAt(at) == '\r' || sql.charAt(at) == '\n' && sql.charAt(at - 1) != '\\') {
        return at;
      }
    }
    return -1;
  }

  /** The place of its last character, or -1. These comments nest. */
  private static int endOfBracketedComment(String sql, int start) {
    int depth = 0;
    for (int at = start; at < sql.length(); at++) {
      if (sql.startsWith("/*", at) && !sql.startsWith("/*+", at)) {
        depth++;
        at++;
      } else if (sql.startsWith("*/", at)) {
        at++;
        if (--depth == 0) {
          return at;
        }
      }
    }
    return -1;
  }
}
