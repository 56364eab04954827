package carpool.metadata.jobs;

import java.io.Serializable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Takes a job's passwords out of a message or a log. A value counts as a password if its name says
 * so, as that of {@code DB_PASSWORD=x}, {@code --api-key x} or {@code jdbc:...?password=x} does, or
 * if it follows the user's name in a URL. It is then hidden wherever it appears.
 *
 * @param secrets the longest first, because one may contain another
 */
public record Redactor(List<String> secrets) implements Serializable {
  /** As Spark writes it. */
  public static final String REDACTED = "*********(redacted)";

  /** Hiding a shorter value everywhere would garble the text, and so reveal it. */
  private static final int MIN_SECRET_CHARS = 4;

  private static final String NAME =
      "(?i:secret|password|passwd|passphrase|(?<![a-z])pass|pwd|token|credentials?"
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
          Pattern.compile("://[^/\\s:@]*:([^/\\s]+)@"),
          Pattern.compile("(?i)authorization: *\\w+ +" + VALUE));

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
    job.settings().forEach((name, value) -> addNamed(name, value, found));
    // A record that is abridged has no text.
    if (job.isProgram() && !job.text().isEmpty()) {
      addArguments(ApplicationSpec.of(job).arguments(), found);
    } else if (job.kind().equals(Job.STREAM) && !job.text().isEmpty()) {
      StreamSpec spec = StreamSpec.of(job);
      Stream.of(spec.mapper(), spec.combiner(), spec.reducer())
          .filter(Objects::nonNull)
          .forEach(command -> found.addAll(ofCommand(command, spec.environment()).secrets));
    }
    return new Redactor(found);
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

  /** Null for null. */
  public String redact(String text) {
    if (text == null || secrets.stream().noneMatch(text::contains)) {
      return text;
    }
    // An earlier replacement stands for itself, so that a second pass changes nothing.
    String any =
        Stream.concat(Stream.of(REDACTED), secrets.stream().filter(text::contains))
            .map(Pattern::quote)
            .collect(Collectors.joining("|"));
    return text.replaceAll(any, REDACTED);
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

  private static void addNamed(String name, String value, Collection<String> found) {
    if (SECRET_NAME.matcher(name).find()) {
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
