package carpool.metadata.jobs;

import java.io.Serializable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Takes a job's passwords out of a message or a log. A value counts as a password if its name says
 * so, as that of {@code DB_PASSWORD=x}, {@code --api-key x} or {@code jdbc:...?password=x} does, or
 * if it follows the user's name in a URL. It is then hidden wherever it appears, also if it has
 * been escaped, or cut short by "...".
 *
 * @param secrets the longest first, because one may contain another
 */
public record Redactor(List<String> secrets) implements Serializable {
  /** As Spark writes it. */
  public static final String REDACTED = "*********(redacted)";

  /** Hiding a shorter value everywhere would garble the text, and so reveal it. */
  private static final int MIN_SECRET_CHARS = 4;

  /** Spark's setting by which a user names further secret settings. */
  private static final String USERS_NAMES = "spark.redaction.regex";

  private static final String NAME =
      "(?i:secret|password|passwd|passphrase|(?<![a-z])pass|pwd|token|credentials?"
          + "|azure[._-]sas(?![a-z])"
          + "|(?:access|account|api|private|secret)[._-]?key)(?![a-z])";
  private static final String VALUE = "(?:'([^']*)'|\"([^\"]*)\"|([^\\s;&'\"]+))";
  private static final Pattern SECRET_NAME = Pattern.compile(NAME);
  private static final Pattern OPTION = Pattern.compile("-[\\w.-]+");
  private static final Pattern ASSIGNMENT = Pattern.compile("(?s)([\\w.-]+)=(.*)");
  private static final Pattern OPTION_IN_COMMAND =
      Pattern.compile("(?<!\\S)-[\\w.-]*" + NAME + "\\s+" + VALUE);
  private static final List<Pattern> WITHIN_TEXT =
      List.of(
          Pattern.compile(NAME + "=" + VALUE),
          // The signature of Azure's shared access, or of a signed URL of S3 or Google.
          Pattern.compile("(?i)(?:^|[?&]|x-amz-|x-goog-)sig(?:nature)?=" + VALUE),
          Pattern.compile("://[^/\\s:@]*:([^/\\s]+)@"),
          Pattern.compile("(?i)authorization: *\\w+ +" + VALUE));

  /** As in SQL's {@code OPTIONS (password 'x')}, and in the text of a Spark Connect request. */
  private static final Pattern QUOTED_OPTION =
      Pattern.compile(NAME + "['\"`\\\\]*+\\s*+(?:value:|[=:])?\\s*+\\\\?['\"]([^'\"\\\\]+)");

  /** As in {@code fs.azure.account.key.acme=x}, and in the plan of a {@code SET}. */
  private static final Pattern SETTING_IN_A_PLAN =
      Pattern.compile(NAME + "[\\w.-]*+(?:=|, ?Some\\(| -> )([^\\s,;&'\")\\]]+)");

  public static final Redactor NONE = new Redactor(List.of());

  /**
   * Carpool's escapes, those of Spark's messages, and the one that JSON shares with most others.
   */
  private static final List<UnaryOperator<String>> ESCAPES =
      List.of(
          Escapes::inSqlString,
          Escapes::inSingleQuotes,
          text -> text.replace("`", "``"),
          text -> text.replace("\\", "\\\\").replace("'", "\\'"),
          text -> text.replace("\\", "\\\\").replace("\"", "\\\""));

  /** As for a word of a command, in a string, in the string of an {@code EXECUTE IMMEDIATE}. */
  private static final int MAX_NESTED_ESCAPES = 3;

  private static final String CUT = "...";

  public Redactor {
    secrets =
        secrets.stream()
            .filter(value -> value.length() >= MIN_SECRET_CHARS && !value.matches("(?i)true|false"))
            .distinct()
            .sorted(Comparator.comparing(String::length).reversed())
            .toList();
  }

  /** For the passwords in a job's settings, arguments, variables and commands. */
  public static Redactor of(Job job) {
    List<String> found = new ArrayList<>();
    Map<String, String> named = new HashMap<>(job.settings());
    job.settings().forEach((name, value) -> addNamed(name, value, found));
    // A record that is abridged has no text.
    if (job.isProgram() && !job.text().isEmpty()) {
      ApplicationSpec spec = ApplicationSpec.of(job);
      addArguments(spec.arguments(), found);
      spec.environment().forEach((name, value) -> addNamed(name, value, found));
      named.putAll(spec.environment());
    } else if (job.kind().equals(Job.STREAM) && !job.text().isEmpty()) {
      StreamSpec spec = StreamSpec.of(job);
      Stream.of(spec.mapper(), spec.combiner(), spec.reducer())
          .filter(Objects::nonNull)
          .forEach(command -> found.addAll(ofCommand(command, spec.environment()).secrets));
    }
    addChosen(named.remove(USERS_NAMES), named, found);
    return new Redactor(withEscapedForms(new Redactor(found).secrets));
  }

  /** For the passwords in a shell command and its variables. */
  public static Redactor ofCommand(String command, Map<String, String> environment) {
    List<String> found = new ArrayList<>();
    addMatches(OPTION_IN_COMMAND, command, found);
    WITHIN_TEXT.forEach(pattern -> addMatches(pattern, command, found));
    found.removeIf(value -> value.matches("\\$\\{?\\w+}?")); // Only the name of a variable.
    environment.forEach((name, value) -> addNamed(name, value, found));
    return new Redactor(found);
  }

  public static boolean looksSecret(String name) {
    return SECRET_NAME.matcher(name).find();
  }

  /** Null for null. */
  public String redact(String text) {
    return text == null ? null : withoutCutSecrets(withoutWholeSecrets(text));
  }

  /**
   * Also hides what the text itself shows to be a password, such as one that a program's code has
   * put in a URL.
   */
  public String redactAny(String text) {
    String known = redact(text);
    List<String> found = new ArrayList<>();
    WITHIN_TEXT.forEach(pattern -> addMatches(pattern, known, found));
    addMatches(QUOTED_OPTION, known, found);
    addMatches(SETTING_IN_A_PLAN, known, found);
    found.removeIf(value -> value.startsWith("****"));
    return new Redactor(found).withoutWholeSecrets(known);
  }

  private String withoutWholeSecrets(String text) {
    if (secrets.stream().noneMatch(text::contains)) {
      return text;
    }
    // An earlier replacement stands for itself, so that a second pass changes nothing.
    String any =
        Stream.concat(Stream.of(REDACTED), secrets.stream().filter(text::contains))
            .map(Pattern::quote)
            .collect(Collectors.joining("|"));
    return text.replaceAll(any, REDACTED);
  }

  /** Spark's errors quote only some characters of the SQL on either side of a mistake. */
  private String withoutCutSecrets(String text) {
    if (secrets.isEmpty() || !text.contains(CUT)) {
      return text;
    }
    var hidden = new BitSet();
    for (int cut = text.indexOf(CUT); cut >= 0; cut = text.indexOf(CUT, cut + 1)) {
      int after = cut + CUT.length();
      for (String secret : secrets) {
        for (int chars = MIN_SECRET_CHARS; chars < secret.length(); chars++) {
          if (text.regionMatches(cut - chars, secret, 0, chars)) {
            hidden.set(cut - chars, cut);
          }
          if (text.regionMatches(after, secret, secret.length() - chars, chars)) {
            hidden.set(after, after + chars);
          }
        }
      }
    }
    var shown = new StringBuilder();
    int at = 0;
    for (int start = hidden.nextSetBit(0); start >= 0; start = hidden.nextSetBit(at)) {
      shown.append(text, at, start).append(REDACTED);
      at = hidden.nextClearBit(start);
    }
    return shown.append(text, at, text.length()).toString();
  }

  private static List<String> withEscapedForms(List<String> secrets) {
    Set<String> forms = new LinkedHashSet<>(secrets);
    for (int depth = 0; depth < MAX_NESTED_ESCAPES; depth++) {
      for (String form : List.copyOf(forms)) {
        ESCAPES.forEach(escape -> forms.add(escape.apply(form)));
      }
    }
    return List.copyOf(forms);
  }

  private static void addArguments(List<String> arguments, Collection<String> found) {
    String before = "";
    for (String argument : arguments) {
      var assignment = ASSIGNMENT.matcher(argument);
      if (assignment.matches()) {
        addNamed(assignment.group(1), assignment.group(2), found);
      }
      addNamed(OPTION.matcher(before).matches() ? before : "", argument, found);
      before = argument;
    }
  }

  private static void addChosen(String regex, Map<String, String> named, Collection<String> found) {
    try {
      Pattern chosen = Pattern.compile(Objects.requireNonNullElse(regex, "(?!)"));
      named.entrySet().stream()
          .filter(it -> chosen.matcher(it.getKey()).find())
          .forEach(it -> it.getValue().lines().forEach(found::add));
    } catch (PatternSyntaxException e) {
      // Spark refuses it, and that refusal must still be shown.
    }
  }

  private static void addNamed(String name, String value, Collection<String> found) {
    if (looksSecret(name)) {
      // Logs are written a line at a time, and a key in PEM has many.
      value.lines().forEach(found::add);
    }
    WITHIN_TEXT.forEach(pattern -> addMatches(pattern, value, found));
  }

  private static void addMatches(Pattern pattern, String text, Collection<String> found) {
    for (var match : pattern.matcher(text).results().toList()) {
      for (int group = 1; group <= match.groupCount(); group++) {
        if (match.group(group) != null) {
          found.add(match.group(group));
        }
      }
    }
  }
}
