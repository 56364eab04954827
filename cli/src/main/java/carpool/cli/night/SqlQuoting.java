package carpool.cli.night;

import carpool.cli.night.Parameters.Value;
import carpool.cli.night.SqlOutline.Place;
import carpool.cli.night.StringUses.Use;
import carpool.metadata.jobs.Escapes;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Writes a value into SQL. Inside a string it may be anything, and is escaped. If that string is
 * itself a command or SQL, the value is first quoted for its place there. Anywhere else it must be
 * a number, a list of numbers, or one name, which cannot add to the statement.
 */
final class SqlQuoting implements Parameters.Quoting {
  private static final Pattern NUMBERS = Pattern.compile("%s(?:, *%1$s)*+".formatted(Value.NUMBER));
  private static final Pattern NAME = Pattern.compile("\\w+(?:\\.\\w+)*|\\d{4}-\\d\\d-\\d\\d");

  /** Text that ends no string, quoted name or comment. */
  private static final Pattern HARMLESS = Pattern.compile("[\\p{L}\\p{N}_ .:=@%+-]*");

  /** Takes the value's place while the text around it is read. */
  private static final String STAND_IN = "_";

  private static final String ESCAPE = "(?s)\\\\(u\\p{XDigit}{4}|.)";
  private static final Pattern OTHER_ESCAPE = Pattern.compile("\\\\[\\dU]");
  private static final Pattern SETS_A_VARIABLE = Pattern.compile("(?i)\\s*(?:SET|DECLARE)\\b");

  private final Map<String, String> settings;

  /**
   * @param settings those that the job is submitted with
   */
  SqlQuoting(Map<String, String> settings) {
    this.settings = settings;
  }

  @Override
  public String quote(Value value, String before, String after) {
    return quote(value, before, after, ParserSettings.after(before, settings));
  }

  /**
   * For a value that reaches the SQL through the variable {@code key}, in a place that is unknown.
   */
  static void requireSafeAsVariable(Value value, String key) {
    if (!isSafeAnywhere(value)) {
      throw value.refusal(
          "it would reach the SQL unquoted, through %s. Write '${%s}' in the SQL itself."
              .formatted(key, value.name()));
    }
  }

  /** Whether the SQL holds a whole {@code SET} of that variable, be it in dynamic SQL. */
  static boolean hasSet(String sql, String name) {
    if (!sql.contains(name)) {
      return false;
    }
    String code = SqlOutline.of(sql).code();
    String set = "\\s*(?i:SET)\\s+`?(?:hivevar:)?" + Pattern.quote(name) + "`?\\s*=";
    var plain = Pattern.compile("(?:^|;)" + set).matcher(code).results();
    var dynamic =
        Pattern.compile("(?i:EXECUTE\\s+IMMEDIATE)\\s+['\"]" + set)
            .matcher(sql)
            .results()
            .filter(found -> Character.isLetter(code.charAt(found.start())));
    return Stream.concat(plain, dynamic).anyMatch(found -> code.indexOf(';', found.end()) >= 0);
  }

  static boolean endsInComment(String sql) {
    return SqlOutline.of(sql).end() == Place.COMMENT;
  }

  private static String quote(Value value, String before, String after, ParserSettings parser) {
    SqlOutline outline = SqlOutline.of(before);
    return switch (outline.end()) {
      case CODE -> inCode(value, before);
      case COMMENT -> HARMLESS.matcher(value.text()).matches() ? value.text() : "...";
      case AFTER_BACKSLASH -> throw value.refusal("a backslash before it would change it.");
      case STRING, RAW_STRING, QUOTED_NAME -> inQuotes(value, before, after, outline, parser);
    };
  }

  private static String inQuotes(
      Value value, String before, String after, SqlOutline outline, ParserSettings parser) {
    var uses = new StringUses(before + STAND_IN + after);
    if (value.text().contains(";") && uses.isInASetting(outline.openedAt())) {
      throw value.refusal("Spark takes no semicolon in the value of a SET. Use DECLARE.");
    }
    Use use = uses.of(outline.openedAt());
    String text =
        switch (use) {
          case DATA, VERBATIM -> value.text();
          case COMMAND, SQL, REMOTE_SQL -> inProgram(value, before, after, outline, use, parser);
          case UNKNOWN -> inUnknownPlace(value);
        };
    if (outline.end() != Place.STRING) {
      if (!HARMLESS.matcher(text).matches()) {
        throw value.refusal(
            "it lands in a quoted name or a raw string, where it cannot be escaped.");
      }
      return text;
    }
    String escaped = Escapes.inSqlString(text);
    if (after.startsWith("{")) {
      // Together they would name a variable.
      escaped = escaped.replaceFirst("\\$\\z", "\\\\u0024");
    }
    if (!escaped.equals(text)) {
      requireEscapesUndone(value, before.charAt(outline.openedAt()), use, parser);
    }
    return escaped;
  }

  private static void requireEscapesUndone(
      Value value, char quote, Use use, ParserSettings parser) {
    String problem = "it has a quote, a backslash or a brace, which cannot be escaped ";
    if (use == Use.VERBATIM || parser == ParserSettings.UNKNOWN) {
      throw value.refusal(problem + "in that statement.");
    }
    if (parser.mayKeepEscapes() || quote == '"' && parser.mayQuoteNames()) {
      String key = parser.mayKeepEscapes() ? ParserSettings.ESCAPES : ParserSettings.NAMES;
      throw value.refusal(problem + "where " + key + " may be on.");
    }
  }

  /** Quotes it for its place in the command or the SQL that the string holds. */
  private static String inProgram(
      Value value,
      String before,
      String after,
      SqlOutline outline,
      Use use,
      ParserSettings parser) {
    String quote = "" + before.charAt(outline.openedAt());
    int end = SqlOutline.of(before + STAND_IN + after).code().indexOf(quote, before.length());
    if (end < 0) {
      return inUnknownPlace(value);
    }
    String head = before.substring(outline.openedAt() + 1);
    String tail = after.substring(0, end - before.length() - STAND_IN.length());
    if (outline.end() == Place.STRING) {
      if (isAmbiguous(head, quote, parser) || isAmbiguous(tail, quote, parser)) {
        return inUnknownPlace(value);
      }
      head = unescaped(head, quote);
      tail = unescaped(tail, quote);
    }
    if (use == Use.COMMAND) {
      return new ShellQuoting().quote(value, head, tail);
    }
    // The statements that read such a variable are outside this string.
    return SETS_A_VARIABLE.matcher(SqlOutline.of(head).code()).lookingAt()
        ? inUnknownPlace(value)
        : quote(value, head, tail, use == Use.SQL ? parser : ParserSettings.UNKNOWN);
  }

  private static boolean isAmbiguous(String written, String quote, ParserSettings parser) {
    boolean hasDoubledQuote = written.replaceAll(ESCAPE, "").contains(quote);
    return parser.mayKeepEscapes() && (written.contains("\\") || hasDoubledQuote)
        || parser.mayDropDoubledQuotes() && hasDoubledQuote
        || OTHER_ESCAPE.matcher(written.replace("\\\\", "")).find();
  }

  private static String unescaped(String written, String quote) {
    return Pattern.compile(ESCAPE + "|" + quote + quote)
        .matcher(written)
        .replaceAll(
            found ->
                Matcher.quoteReplacement(
                    found.group(1) == null ? quote : meaningOf(found.group(1))));
  }

  private static String meaningOf(String escape) {
    return switch (escape) {
      case "n" -> "\n";
      case "r" -> "\r";
      case "t" -> "\t";
      case "%", "_" -> "\\" + escape;
      default ->
          escape.length() == 5
              ? Character.toString(Integer.parseInt(escape.substring(1), 16))
              : escape;
    };
  }

  private static String inUnknownPlace(Value value) {
    if (!isSafeAnywhere(value)) {
      throw value.refusal(
          "its string becomes a name, or part of other SQL or of a command, so it may be only a name or"
              + " numbers. Write '${%s}' where it is used, or bind it with EXECUTE IMMEDIATE ... USING."
                  .formatted(value.name()));
    }
    return value.text();
  }

  private static boolean isSafeAnywhere(Value value) {
    boolean isName = !value.standsForNumber() && NAME.matcher(value.text()).matches();
    return isName || NUMBERS.matcher(value.text()).matches();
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
}
