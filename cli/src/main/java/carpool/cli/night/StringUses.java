package carpool.cli.night;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Finds what a script does with one of its strings. Spark hands some to a shell, and parses others
 * as SQL, also after they have passed through variables, functions or views. It cannot follow one
 * through a table.
 */
final class StringUses {
  enum Use {
    DATA,
    /** Spark takes it as it is written, and undoes no escape. */
    VERBATIM,
    /** It is the whole command of a {@code TRANSFORM}, {@code MAP} or {@code REDUCE}. */
    COMMAND,
    /** It is the whole statement of an {@code EXECUTE IMMEDIATE}. */
    SQL,
    /** It is a JDBC source's query, whose database has rules of its own for strings. */
    REMOTE_SQL,
    /** It may become any part of a statement or a command. */
    UNKNOWN
  }

  private static final String STRING = "(?:'_*+'|\"_*+\")";
  private static final String STRING_OR_VARIABLE = "(?:r?" + STRING + "|\\$\\{[^}]*+})";
  private static final Pattern ONE_STRING = pattern(STRING + "(?!\\s*+" + STRING_OR_VARIABLE + ")");
  private static final Pattern WHOLE_STATEMENT = pattern(STRING + "\\s*(?:INTO\\b|USING\\b|;|$)");

  private static final Pattern DYNAMIC = pattern("\\bEXECUTE\\s+IMMEDIATE\\b(.*)");
  private static final Pattern BINDING = pattern("\\b(?:INTO|USING)\\b");
  private static final Pattern LITERAL_STATEMENT =
      pattern("\\s*r?" + STRING + "\\s*(?:INTO|USING)\\b");
  private static final Pattern PASSES_A_VALUE_ON =
      pattern(
          "IDENTIFIER|\\b(?:DECLARE|VAR|VARIABLE|FUNCTION|VIEW|CACHE|OPTIONS)\\b|\\bUSING\\s*[?:]");
  private static final Pattern IN_COMMAND =
      pattern("\\bUSING\\s*((?:" + STRING_OR_VARIABLE + "\\s*)*+)r?$");

  /** After {@code USING}, a name is the source of a {@code MERGE}. A command is a string. */
  private static final Pattern NAME = pattern("\\w");

  private static final Pattern NAME_CLAUSE = pattern("\\bIDENTIFIER\\s*\\(");
  private static final Pattern INTO =
      pattern("\\bEXECUTE\\s+IMMEDIATE\\b.*?\\bINTO\\b(.*?)(?:\\bUSING\\b|$)");
  private static final Pattern OPTIONS = pattern("\\b(?:OPTIONS|WITH)\\s*\\(");
  private static final Pattern QUERY_OPTION =
      pattern("\\b(?:query|dbtable|prepareQuery|sessionInitStatement)['\"`]?\\s*=?\\s*r?$");
  private static final Pattern RESOURCE = pattern("\\s*(?:ADD|LIST)\\s");
  private static final Pattern SETTING =
      pattern("\\s*SET\\s+(?!(?:VAR|VARIABLE|TIME|CATALOG)\\s+[^=\\s])`?(?:hivevar:)?([^=\\s`]*)");
  private static final Pattern DECLARATION =
      pattern(
          "\\s*(?:DECLARE\\s+(?:OR\\s+REPLACE\\s+)?(?:VAR(?:IABLE)?\\s+)?"
              + "|CACHE\\s+(?:LAZY\\s+)?TABLE\\s+"
              + "|CREATE\\s[\\w\\s]*?\\b(?:FUNCTION|VIEW)\\s+(?:IF\\s+NOT\\s+EXISTS\\s+)?)"
              + "((?:[\\w.`]+\\s*,\\s*)*+[\\w.`]+)");
  private static final Pattern ASSIGNMENT = pattern("\\s*SET\\s+VAR(?:IABLE)?\\b");
  private static final Pattern TARGET = pattern("(\\w+)`?\\s*[=,)]");

  private final String sql;
  private final String code;

  /** The script with all but the insides of its strings blanked. */
  private final String strings;

  private final Map<Integer, Use> found = new HashMap<>();

  StringUses(String sql) {
    this.sql = sql;
    this.code = SqlOutline.of(sql).code();
    var quoted = new StringBuilder();
    for (int at = 0; at < code.length(); at++) {
      quoted.append(code.charAt(at) == '_' ? sql.charAt(at) : ' ');
    }
    strings = quoted.toString();
  }

  /**
   * @param at where a string or a quoted name opens, or where a variable that holds one is read
   */
  Use of(int at) {
    if (!found.containsKey(at)) {
      Use direct = directUse(at);
      Use later = laterUse(at);
      found.put(at, later == Use.DATA ? direct : direct == Use.DATA ? later : Use.UNKNOWN);
    }
    return found.get(at);
  }

  boolean isInASetting(int at) {
    return SETTING.matcher(headOfStatement(at)).lookingAt();
  }

  private Use directUse(int at) {
    String head = headOfStatement(at);
    var dynamic = DYNAMIC.matcher(head);
    if (dynamic.find()) {
      boolean isWhole = dynamic.group(1).matches("\\s*[rR]?") && startsAt(WHOLE_STATEMENT, at);
      boolean isBound = BINDING.matcher(dynamic.group(1)).find();
      int statement = at - dynamic.group(1).length();
      return isWhole ? Use.SQL : isBound && bindsOnlyData(statement, at) ? Use.DATA : Use.UNKNOWN;
    }
    var command = IN_COMMAND.matcher(head);
    if (command.find() && !startsAt(NAME, at)) {
      return command.group(1).isEmpty() && startsAt(ONE_STRING, at) ? Use.COMMAND : Use.UNKNOWN;
    }
    if (OPTIONS.matcher(head).find()
        && QUERY_OPTION.matcher(sql).region(at - head.length(), at).find()) {
      return Use.REMOTE_SQL;
    }
    // A name may be that of a file, as text.`/etc/passwd` is.
    if (NAME_CLAUSE.matcher(head).results().anyMatch(clause -> staysOpen(head, clause.end()))) {
      return Use.UNKNOWN;
    }
    return RESOURCE.matcher(head).lookingAt() ? Use.VERBATIM : Use.DATA;
  }

  /** A statement that is not written out in its place may be made of any earlier string. */
  private boolean bindsOnlyData(int statement, int value) {
    var literal = LITERAL_STATEMENT.matcher(code).region(statement, value);
    int start = literal.lookingAt() ? statement : 0;
    return !PASSES_A_VALUE_ON.matcher(strings).region(start, value).find();
  }

  /** Whether the bracket before {@code start} is not closed. */
  private static boolean staysOpen(String code, int start) {
    int depth = 1;
    for (int at = start; at < code.length() && depth > 0; at++) {
      depth += code.charAt(at) == '(' ? 1 : code.charAt(at) == ')' ? -1 : 0;
    }
    return depth > 0;
  }

  /** If the statement puts the string in a variable, this follows the variable. */
  private Use laterUse(int at) {
    String head = headOfStatement(at);
    var setting = SETTING.matcher(head);
    if (setting.lookingAt()) {
      return useOfSetting(setting.group(1), at);
    }
    var into = INTO.matcher(head + code.substring(at).split(";", 2)[0]);
    boolean staysData =
        variablesAssignedIn(into.find() ? "SET VAR " + into.group(1) + "=" : head)
            .allMatch(name -> isReadOnlyAsData(name, at));
    return staysData ? Use.DATA : Use.UNKNOWN;
  }

  /** A dynamic statement can read the name too, and any string may be a part of one. */
  private boolean isReadOnlyAsData(String name, int at) {
    String word = "\\b" + Pattern.quote(name) + "\\b";
    List<Integer> inCode = placesAfterStatement(at, code, word);
    List<Integer> inStrings =
        DYNAMIC.matcher(code).find() ? placesAfterStatement(at, strings, word) : List.of();
    return inCode.stream().allMatch(read -> of(read) == Use.DATA)
        && (inStrings.isEmpty() || !PASSES_A_VALUE_ON.matcher(strings).find())
        && inStrings.stream().allMatch(this::isPassedOnOnlyAsData);
  }

  private boolean isPassedOnOnlyAsData(int inString) {
    if (!found.containsKey(inString)) {
      found.put(inString, laterUse(inString));
    }
    return found.get(inString) == Use.DATA;
  }

  /** Spark pastes a setting's value with its quotes, but without those of a quoted name. */
  private Use useOfSetting(String key, int at) {
    if (!key.matches("[\\w.:-]+")) {
      return Use.UNKNOWN;
    }
    List<Integer> reads =
        placesAfterStatement(at, sql, "\\$\\{(?:\\w+:)?" + Pattern.quote(key) + "}").stream()
            .filter(read -> code.charAt(read) != ' ')
            .toList();
    if (reads.isEmpty()) {
      return key.contains(".") ? Use.VERBATIM : Use.DATA;
    }
    boolean staysString =
        code.charAt(at) != '`'
            && reads.stream().allMatch(read -> code.charAt(read) == '$' && of(read) == Use.DATA);
    if (!staysString) {
      return Use.UNKNOWN;
    }
    return ParserSettings.areNamedIn(sql.substring(at)) ? Use.VERBATIM : Use.DATA;
  }

  private static Stream<String> variablesAssignedIn(String head) {
    var declaration = DECLARATION.matcher(head);
    String targets =
        declaration.lookingAt()
            ? declaration.group(1) + "="
            : ASSIGNMENT.matcher(head).lookingAt() ? head : "";
    return TARGET.matcher(targets).results().map(target -> target.group(1));
  }

  private List<Integer> placesAfterStatement(int at, String text, String regex) {
    int end = code.indexOf(';', at);
    return end < 0
        ? List.of()
        : pattern(regex)
            .matcher(text)
            .region(end, text.length())
            .results()
            .map(MatchResult::start)
            .toList();
  }

  private String headOfStatement(int at) {
    return code.substring(code.lastIndexOf(';', at) + 1, at);
  }

  private boolean startsAt(Pattern pattern, int at) {
    return pattern.matcher(code).region(at, code.length()).lookingAt();
  }

  private static Pattern pattern(String regex) {
    return Pattern.compile(regex, Pattern.CASE_INSENSITIVE | Pattern.DOTALL);
  }
}
