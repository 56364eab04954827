package carpool.system.sqltests.stock;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One of Spark's test files. Comments at the start of a line may import another file's statements
 * (--IMPORT), give settings (--SET), or list alternative settings (--CONFIG_DIM1, --CONFIG_DIM2).
 */
final class QueryFile {
  /**
   * Ends each statement of a generated job, whose comments may have lines that end in a semicolon.
   */
  static final String SEPARATOR = "\n;\n";

  private static final Pattern END = Pattern.compile("(?m)(?<!\\\\);[ \\t]*(--.*)?$");
  private static final Pattern ONE_STATEMENT =
      Pattern.compile("(?s)--QUERY-DELIMITER-START(.*?)--QUERY-DELIMITER-END");
  private static final Pattern DIRECTIVE =
      Pattern.compile("(?m)^--(IMPORT|SET|CONFIG_DIM\\d+) (.*)$");

  private final List<String> statements = new ArrayList<>();
  private final Map<String, List<String>> dimensions = new TreeMap<>();

  QueryFile(Path inputs, String name) throws IOException {
    String text = Files.readString(inputs.resolve(name));
    var settings = new ArrayList<String>();
    if (name.startsWith("postgreSQL/") || name.contains("/postgreSQL/")) {
      settings.add("SET spark.sql.legacy.interval.enabled=true");
    } else if (name.startsWith("nonansi/")) {
      settings.add("SET spark.sql.ansi.enabled=false");
    } else if (name.startsWith("timestampNTZ/")) {
      settings.add("SET spark.sql.timestampType=TIMESTAMP_NTZ");
    }
    for (Matcher directive = DIRECTIVE.matcher(text); directive.find(); ) {
      String value = directive.group(2).trim();
      switch (directive.group(1)) {
        case "IMPORT" -> addStatements(Files.readString(inputs.resolve(value)));
        case "SET" -> settings.addAll(asStatements(value));
        default ->
            dimensions.computeIfAbsent(directive.group(1), any -> new ArrayList<>()).add(value);
      }
    }
    addStatements(text);
    statements.addAll(0, settings);
  }

  List<String> statements() {
    return statements;
  }

  /** Spark runs each query under every combination of the alternatives. Here they take turns. */
  List<String> alternativeSettings(int turn) {
    var chosen = new ArrayList<String>();
    for (List<String> alternatives : dimensions.values()) {
      chosen.addAll(asStatements(alternatives.get(turn % alternatives.size())));
      turn /= alternatives.size();
    }
    return chosen;
  }

  static List<String> splitJob(String script) {
    return script.endsWith(SEPARATOR) ? List.of(script.split(SEPARATOR)) : split(script);
  }

  /** A statement ends with a semicolon at the end of a line. */
  private static List<String> split(String text) {
    return Arrays.stream(END.split(withoutCommentLines(text)))
        .map(String::strip)
        .filter(statement -> !statement.isEmpty())
        .toList();
  }

  private void addStatements(String text) {
    int done = 0;
    for (Matcher block = ONE_STATEMENT.matcher(text); block.find(); done = block.end()) {
      statements.addAll(split(text.substring(done, block.start())));
      statements.add(withoutCommentLines(block.group(1)).strip().replaceFirst(";$", ""));
    }
    statements.addAll(split(text.substring(done)));
  }

  private static String withoutCommentLines(String text) {
    return text.replaceAll("(?m)^[ \\t]*--.*$", "");
  }

  private static List<String> asStatements(String settings) {
    return Arrays.stream(settings.split(",")).map(setting -> "SET " + setting.trim()).toList();
  }
}
