package carpool.cli.setup;

import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.deser.DeserializationProblemHandler;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Keeps the text of a TOML file's numbers and dates, which the parser would rewrite: {@code 1.10}
 * as {@code 1.1}, for example. They are parsed as strings, and become numbers only for a setting
 * that takes one.
 */
final class TomlLiterals extends DeserializationProblemHandler {
  private static final Pattern TOKEN =
      Pattern.compile(
          String.join(
              "|",
              "\"\"\"(?:[^\"\\\\]++|\\\\.|\"(?!\"\"))*+\"{3,5}",
              "'''(?:[^']++|'(?!''))*+'{3,5}",
              "\"(?:[^\"\\\\]++|\\\\.)*+\"",
              "'[^']*+'",
              "(?<comment>#[^\\n]*+)",
              "(?<bare>(?:\\d{4}-\\d\\d-\\d\\d (?=\\d\\d:))?[\\w.:+-]++)",
              "[=,\\[\\]{}]"),
          Pattern.DOTALL);

  private static final Map<String, Integer> RADIXES = Map.of("0x", 16, "0o", 8, "0b", 2);

  /**
   * The same document, which must be valid, with every number and date in quotes. The underscores
   * in {@code 1_000} are left out, since SQL, Spark's settings and most commands would misread
   * them.
   */
  static String quoted(String toml) {
    Deque<Boolean> isArray = new ArrayDeque<>(); // For each bracket that is open.
    boolean followsEquals = false;
    var result = new StringBuilder();
    Matcher tokens = TOKEN.matcher(toml);
    while (tokens.find()) {
      String token = tokens.group();
      boolean isValue = followsEquals || Boolean.TRUE.equals(isArray.peek());
      if (token.equals("[") || token.equals("{")) {
        isArray.push(isValue && token.equals("["));
      } else if (token.equals("]") || token.equals("}")) {
        isArray.pop();
      } else if (isValue && tokens.group("bare") != null && !token.matches("true|false")) {
        tokens.appendReplacement(result, "'" + token.replace("_", "") + "'");
      }
      followsEquals = tokens.group("comment") == null ? token.equals("=") : followsEquals;
    }
    return tokens.appendTail(result).toString();
  }

  /** Reads the forms that only TOML gives a number, such as {@code 0x10}. */
  @Override
  public Object handleWeirdStringValue(
      DeserializationContext context, Class<?> type, String digits, String problem) {
    try {
      Integer radix = RADIXES.get(digits.substring(0, Math.min(2, digits.length())));
      BigDecimal number =
          radix == null
              ? new BigDecimal(digits)
              : BigDecimal.valueOf(Long.parseLong(digits.substring(2), radix));
      if (type == int.class || type == Integer.class) {
        return number.intValueExact();
      } else if (type == long.class || type == Long.class) {
        return number.longValueExact();
      }
      return type == double.class || type == Double.class ? number.doubleValue() : NOT_HANDLED;
    } catch (NumberFormatException | ArithmeticException e) {
      return NOT_HANDLED;
    }
  }
}
