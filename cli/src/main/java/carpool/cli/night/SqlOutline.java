package carpool.cli.night;

import java.util.Arrays;

/**
 * Tells SQL's code from its strings and comments. It follows the rules of Spark's lexer, which the
 * command line does not have.
 *
 * @param code as long as the SQL, with spaces for its comments and {@code _} for each character of
 *     a string. So a pattern finds only the SQL's own keywords and semicolons in it.
 * @param end what the SQL ends in
 * @param openedAt where the string or the quoted name begins in which it ends
 */
record SqlOutline(String code, Place end, int openedAt) {
  enum Place {
    CODE,
    COMMENT,
    STRING,
    /** In a string, in the middle of an escape. */
    AFTER_BACKSLASH,
    RAW_STRING,
    QUOTED_NAME
  }

  static SqlOutline of(String sql) {
    char[] code = sql.replace('\uFEFF', ' ').toCharArray();
    Place end = Place.CODE;
    int start = 0;
    for (int at = 0; at < sql.length(); at++) {
      Place place = placeOpenedAt(sql, at);
      if (place != Place.CODE) {
        start = at;
        at = endOf(place, sql, start);
        if (at < 0 || at >= sql.length()) {
          end = at > sql.length() ? Place.AFTER_BACKSLASH : place;
          at = sql.length();
        }
        blank(code, place, start, at);
      }
    }
    return new SqlOutline(new String(code), end, start);
  }

  private static Place placeOpenedAt(String sql, int at) {
    char next = sql.charAt(at);
    if (next == '\'' || next == '"') {
      return isRawPrefix(sql, at - 1) ? Place.RAW_STRING : Place.STRING;
    }
    if (sql.startsWith("--", at) || sql.startsWith("/*", at) && !sql.startsWith("/*+", at)) {
      return Place.COMMENT;
    }
    return next == '`' ? Place.QUOTED_NAME : Place.CODE;
  }

  private static int endOf(Place place, String sql, int start) {
    return switch (place) {
      case STRING -> endOfString(sql, start);
      case COMMENT ->
          sql.charAt(start) == '-'
              ? endOfLineComment(sql, start)
              : endOfBracketedComment(sql, start);
      default -> sql.indexOf(sql.charAt(start), start + 1);
    };
  }

  /** A quoted name stays legible, since it may be a variable's. */
  private static void blank(char[] code, Place place, int first, int last) {
    if (place == Place.COMMENT) {
      Arrays.fill(code, first, Math.min(last + 1, code.length), ' ');
      return;
    }
    for (int at = first + 1; at < last; at++) {
      boolean isOfName = Character.isLetterOrDigit(code[at]) || ".:".indexOf(code[at]) >= 0;
      if (place != Place.QUOTED_NAME || !isOfName) {
        code[at] = '_';
      }
    }
  }

  private static boolean isRawPrefix(String sql, int at) {
    return at >= 0
        && Character.toUpperCase(sql.charAt(at)) == 'R'
        && (at == 0 || !Character.isLetterOrDigit(sql.charAt(at - 1)) && sql.charAt(at - 1) != '_');
  }

  /** The closing quote's place, or the text's length, or one more if it ends within an escape. */
  private static int endOfString(String sql, int start) {
    int at = start + 1;
    String doubled = sql.substring(start, at).repeat(2);
    while (at < sql.length()
        && (sql.charAt(at) != sql.charAt(start) || sql.startsWith(doubled, at))) {
      at += sql.charAt(at) == '\\' || sql.startsWith(doubled, at) ? 2 : 1;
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
