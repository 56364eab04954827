package carpool.cli;

import static java.util.stream.Collectors.joining;

import carpool.metadata.common.Variable;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;

/** The text of docs/settings.md, made from the declarations that the program itself reads. */
final class SettingsPage {
  private static final ObjectMapper JACKSON = new ObjectMapper();

  private final StringBuilder page = new StringBuilder();

  private SettingsPage() {}

  static String text() throws ClassNotFoundException {
    var settings = new SettingsPage();
    settings.paragraph("# Settings");
    settings.paragraph(
        "`tools/settings` writes this page from the code: [variables](#environment-variables),"
            + " [the pool file](#the-pool-file), [the night file](#the-night-file) and"
            + " [commands](#commands).");
    settings.variables();
    settings.files();
    settings.commands(Main.commandLine().getCommandSpec());
    return settings.page.toString().strip() + "\n";
  }

  private void variables() {
    paragraph("## Environment variables");
    paragraph(
        "A pool's processes have the environment of the `up` or `node` that started them."
            + " A node that `restart`, `add`, `replace` or `rotate-secret` starts on this host keeps the pool's variables,"
            + " apart from those that the command's own environment sets. Set one to an empty value to get its default back.");
    table("Variable", Arrays.stream(Variable.values()).map(v -> row(v.name(), v.meaning())));
  }

  /** The records are named, because they are private to their packages. */
  private void files() throws ClassNotFoundException {
    paragraph("## The pool file");
    paragraph("See [pools.md](pools.md) and [planning.md](planning.md).");
    table("Key", keys("", Class.forName("carpool.cli.setup.PoolFile$Contents")));
    paragraph("## The night file");
    paragraph("See [nights.md](nights.md).");
    table(
        "Key",
        Stream.concat(
            keys("", Class.forName("carpool.cli.night.NightFile$Contents")),
            keys("jobs.NAME.", Class.forName("carpool.cli.night.JobEntry"))));
  }

  private static Stream<String> keys(String prefix, Class<?> record) {
    List<BeanPropertyDefinition> keys =
        JACKSON
            .getDeserializationConfig()
            .introspect(JACKSON.constructType(record))
            .findProperties();
    return keys.stream().flatMap(key -> key(prefix + key.getName(), key));
  }

  private static Stream<String> key(String path, BeanPropertyDefinition key) {
    String meaning =
        Objects.requireNonNull(
            key.getMetadata().getDescription(), path + " needs a @JsonPropertyDescription");
    JavaType type = key.getPrimaryType();
    Class<?> inner = (type.isContainerType() ? type.getContentType() : type).getRawClass();
    String step =
        type.isTypeOrSubTypeOf(Map.class) ? ".NAME." : type.isContainerType() ? "[]." : ".";
    return Stream.concat(
        Stream.of(row(path, meaning)),
        inner.isRecord() ? keys(path + step, inner) : Stream.empty());
  }

  private void commands(CommandSpec root) {
    paragraph("## Commands");
    arguments(root);
    for (CommandLine subcommand : root.subcommands().values()) {
      CommandSpec command = subcommand.getCommandSpec();
      paragraph("### " + command.name());
      paragraph(prose(command.usageMessage().description()));
      arguments(command);
      String examples = String.join("\n", command.usageMessage().footer()).formatted();
      paragraph("```sh\n" + examples.stripIndent() + "\n```");
    }
  }

  private void arguments(CommandSpec command) {
    List<ArgSpec> own =
        Stream.<ArgSpec>concat(command.positionalParameters().stream(), command.options().stream())
            .filter(argument -> !argument.inherited() && !argument.hidden())
            .toList();
    if (!own.isEmpty()) {
      table("Argument", own.stream().map(arg -> row(usage(arg), prose(arg.description()))));
    }
  }

  private static String usage(ArgSpec argument) {
    if (argument instanceof OptionSpec option) {
      return String.join(", ", option.names())
          + (option.arity().max() > 0 ? " " + option.paramLabel() : "");
    }
    return argument.paramLabel() + (argument.isMultiValue() ? "..." : "");
  }

  /** Help is plain text with printf's escapes. */
  private static String prose(String[] lines) {
    return String.join(" ", lines).formatted().replaceAll("\\s+", " ").replace("<", "\\<");
  }

  private static String row(String name, String meaning) {
    return Stream.of("`" + name + "`", meaning)
        .map(cell -> cell.replace("|", "\\|"))
        .collect(joining(" | ", "| ", " |"));
  }

  private void table(String heading, Stream<String> rows) {
    paragraph("| " + heading + " | |\n|---|---|\n" + rows.collect(joining("\n")));
  }

  private void paragraph(String text) {
    page.append(text).append("\n\n");
  }
}
