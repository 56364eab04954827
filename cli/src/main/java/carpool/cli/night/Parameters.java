package carpool.cli.night;

import carpool.pool.UserError;
import java.time.LocalDate;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What {@code ${name}} stands for in a night file and its SQL. {@code $${name}} is left as text.
 */
final class Parameters {
  private static final Pattern REFERENCE = Pattern.compile("(\\$?)\\$\\{([^}]*)}");

  private final Map<String, String> values = new TreeMap<>();

  /**
   * @param declared by the file; they may refer to {@code today} and {@code yesterday}
   * @param given on the command line; they prevail
   */
  Parameters(Map<String, String> declared, Map<String, String> given, LocalDate today) {
    values.put("today", today.toString());
    values.put("yesterday", today.minusDays(1).toString());
    given.forEach(values::replace);
    Map<String, String> filled = new TreeMap<>();
    declared.forEach((name, value) -> filled.put(name, fill(value)));
    values.putAll(filled);
    given.forEach(
        (name, value) -> {
          if (values.replace(name, value) == null) {
            throw new UserError(
                "cannot --set " + name + ". Its parameters are " + values.keySet() + ".");
          }
        });
  }

  /** Null for null. */
  String fill(String text) {
    return text == null
        ? null
        : REFERENCE
            .matcher(text)
            .replaceAll(
                found ->
                    Matcher.quoteReplacement(
                        found.group(1).isEmpty()
                            ? valueOf(found.group(2))
                            : found.group().substring(1)));
  }

  private String valueOf(String name) {
    if (!values.containsKey(name)) {
      throw new UserError(
          "there is no parameter '%s'. Add it under [parameters], or write $${%1$s} for that text."
              .formatted(name));
    }
    return values.get(name);
  }
}
