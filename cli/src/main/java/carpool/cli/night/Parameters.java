package carpool.cli.night;

import carpool.metadata.common.UserError;
import carpool.metadata.jobs.ApplicationSpec;
import carpool.metadata.jobs.Job;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What {@code ${name}} stands for in a night file and its SQL. {@code $${name}} is left as text.
 *
 * <p>The file's own values are its author's, and are pasted as they are. A value from {@code --set}
 * may come from anywhere, so it is quoted for the place where it lands, or refused. It is then
 * always data, and never changes what the SQL or the command does.
 */
final class Parameters {
  private static final Pattern REFERENCE = Pattern.compile("(\\$?)\\$\\{([^}]*)}");
  private static final List<String> DATES = List.of("today", "yesterday");

  /** How a value from {@code --set} is written into one kind of text. */
  interface Quoting {
    /**
     * @param before the text up to the value, with its parameters filled in
     * @param after the text from the value on
     * @throws UserError if the value cannot be written safely there
     */
    String quote(Value value, String before, String after);
  }

  /**
   * @param own the file's own value, which this one replaces
   */
  record Value(String name, String text, String own) {
    static final String NUMBER = "-?\\d+(?:\\.\\d+)?(?:[eE]-?\\d+)?";

    boolean standsForNumber() {
      return own.matches(NUMBER);
    }

    UserError refusal(String reason) {
      return new UserError(
          "cannot --set %s to that value: %s If it is meant to be code, add verbatim = [\"%1$s\"] to the night file."
              .formatted(name, reason));
    }
  }

  private final Map<String, String> values = new TreeMap<>();
  private boolean isOfNightFile = true;
  private final Map<String, Value> untrusted = new TreeMap<>();
  private final Map<String, String> chosen = new TreeMap<>();

  /**
   * @param declared by the file; they may refer to {@code today} and {@code yesterday}
   * @param verbatim those that the file lets {@code --set} paste as they are
   * @param given on the command line; they prevail
   */
  Parameters(
      Map<String, String> declared,
      List<String> verbatim,
      Map<String, String> given,
      LocalDate today) {
    values.put("today", today.toString());
    values.put("yesterday", today.minusDays(1).toString());
    for (String name : DATES) {
      if (given.containsKey(name)) {
        values.put(name, requireDate(name, given.get(name)));
      }
    }
    Map<String, String> filled = new TreeMap<>();
    declared.forEach((name, value) -> filled.put(name, fill(value)));
    values.putAll(filled);
    chosen.putAll(filled);
    chosen.putAll(given);
    verbatim.forEach(this::valueOf);
    given.forEach(
        (name, value) -> {
          String own = values.replace(name, value);
          if (own == null) {
            throw new UserError(
                "cannot --set " + name + ". Its parameters are " + values.keySet() + ".");
          }
          if (!verbatim.contains(name) && !value.equals(own)) {
            untrusted.put(name, new Value(name, value, own));
          }
        });
  }

  /** For SQL files that run without a night file, which would declare the parameters. */
  static Parameters ofCommandLine(Map<String, String> given) {
    return ofCommandLine(given, List.of());
  }

  static Parameters ofCommandLine(Map<String, String> given, List<String> verbatim) {
    Map<String, String> declared = new TreeMap<>(given);
    declared.replaceAll((name, value) -> "");
    var parameters = new Parameters(declared, verbatim, given, LocalDate.now());
    parameters.isOfNightFile = false;
    parameters.values.keySet().retainAll(given.keySet());
    return parameters;
  }

  /** The values that the file or the command line sets, without the calendar's own. */
  Map<String, String> chosen() {
    return Map.copyOf(chosen);
  }

  /** For text that nothing interprets, such as a name or a program's argument. Null for null. */
  String fill(String text) {
    return fill(text, (value, before, after) -> value.text());
  }

  /**
   * @param settings those that the job is submitted with
   */
  String fillSql(String sql, Map<String, String> settings) {
    return fill(sql, new SqlQuoting(settings), this::parameterInSql);
  }

  /**
   * The parameter that a reference in SQL names, or null if Spark fills it in: it is one of Spark's
   * settings, or a variable that the script has SET by then.
   */
  private String parameterInSql(String reference, String before) {
    String name = reference.replaceFirst("^(hivevar|hiveconf):", "");
    if (SqlQuoting.hasSet(before, name)) {
      return null;
    }
    if (values.containsKey(name)) {
      return name;
    }
    return name.matches("spark(\\.|:|conf:).*") || SqlQuoting.endsInComment(before) ? null : name;
  }

  String fillCommand(String command) {
    return fill(command, new ShellQuoting());
  }

  /** For the path of something that is run or shipped, which must stay in its folder. */
  String fillPath(String path) {
    return fill(
        path,
        (value, before, after) -> {
          if (List.of(value.text().split("/")).contains("..")) {
            throw value.refusal("it is part of a path, which it may not leave by '..'.");
          }
          if (before.isEmpty()
              && (value.text() + after).startsWith("/")
              && !value.own().startsWith("/")) {
            throw value.refusal("it begins a relative path, which it may not make absolute.");
          }
          return value.text();
        });
  }

  /**
   * A job's settings are also variables of its SQL, which the driver pastes in without quoting. So
   * one that the SQL names may carry only such a value as could stand anywhere in SQL.
   */
  void requireSafeAsVariables(Job job) {
    boolean isSql =
        job.kind().equals(Job.SQL)
            || job.isProgram() && ApplicationSpec.of(job).form() == ApplicationSpec.Form.SQL;
    job.settings()
        .forEach(
            (key, setting) -> {
              if (isSql && job.text().contains(key + "}")) {
                untrusted.values().stream()
                    .filter(value -> !value.text().isEmpty() && setting.contains(value.text()))
                    .forEach(value -> SqlQuoting.requireSafeAsVariable(value, key));
              }
            });
  }

  private String fill(String text, Quoting quoting) {
    return fill(text, quoting, (reference, before) -> reference);
  }

  /**
   * @param naming gives the parameter for a reference and the text before it, or null to leave it
   */
  private String fill(String text, Quoting quoting, BinaryOperator<String> naming) {
    if (text == null) {
      return null;
    }
    var filled = new StringBuilder();
    Matcher found = REFERENCE.matcher(text);
    int at = 0;
    while (found.find()) {
      filled.append(text, at, found.start());
      at = found.end();
      String name = naming.apply(found.group(2), filled.toString());
      if (!found.group(1).isEmpty()) {
        filled.append(found.group().substring(1));
      } else if (name == null) {
        filled.append(found.group());
      } else if (untrusted.containsKey(name)) {
        filled.append(quoting.quote(untrusted.get(name), filled.toString(), text.substring(at)));
      } else {
        filled.append(valueOf(name));
      }
    }
    return filled.append(text.substring(at)).toString();
  }

  private String valueOf(String name) {
    if (!values.containsKey(name)) {
      throw new UserError(
          "there is no parameter '%s'. %s, or write $${%1$s} for that text."
              .formatted(name, isOfNightFile ? "Add it under [parameters]" : "Give it with --set"));
    }
    return values.get(name);
  }

  private static String requireDate(String name, String value) {
    try {
      return LocalDate.parse(value).toString();
    } catch (DateTimeParseException e) {
      throw new UserError("--set " + name + " takes a date, such as 2027-01-03.");
    }
  }
}
